package org.zinnia.tierlog.client;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.RunProof;

/** A signed bundle, and the receipts that its instructions wait for. */
final class PendingBundle implements SubmitFailover.QueuedBundle {

  private final BundleHeader header;
  private final Bundle bundle;
  private final List<CompletableFuture<Receipt>> receipts;
  private final Consumer<PendingBundle> onResolved;

  /** Tracked here, since a caller may complete or cancel its own future. */
  private final BitSet unresolved = new BitSet();

  private boolean hasConflict;
  private FreshnessLease.@Nullable Reading firstSendTime;

  /** Hashes and signs the instructions. {@code onResolved} runs once all of them have a result. */
  PendingBundle(
      Credentials credentials,
      RetryToken firstToken,
      List<Bytes> instructions,
      List<CompletableFuture<Receipt>> receipts,
      Consumer<PendingBundle> onResolved) {
    InstructionId firstId = firstToken.id();
    this.header =
        Bundle.createHeader(
            new StreamId(firstId.member(), firstId.stream()),
            firstId.sequence(),
            firstToken.writerId(),
            instructions);
    this.bundle = credentials.signBundle(header, instructions);
    this.receipts = receipts;
    this.onResolved = onResolved;
    unresolved.set(0, instructions.size());
  }

  Bundle getBundle() {
    return bundle;
  }

  @Override
  public int getByteCount() {
    return bundle.toBytes().getLength();
  }

  @Override
  public int getStream() {
    return header.stream().stream();
  }

  /** Marks a bundle that no block from before {@code firstSendTime} can hold. */
  void setFirstSendTime(FreshnessLease.Reading firstSendTime) {
    this.firstSendTime = firstSendTime;
  }

  /** The receipt of a new bundle proves as much as a nonce that was drawn at its first sending. */
  boolean needsLease(FreshnessLease.Reading now) {
    return firstSendTime == null || !now.isCoveredBy(firstSendTime);
  }

  boolean isResolved() {
    return unresolved.isEmpty();
  }

  boolean isRevokedIn(long term) {
    return header.isRevokedIn(term);
  }

  boolean hasConflict() {
    return hasConflict;
  }

  int getUnresolvedCount() {
    return unresolved.cardinality();
  }

  /** Lists up to {@code maxCount} identifiers without a result, at least {@code stride} apart. */
  List<InstructionId> listUnresolved(int stride, int maxCount) {
    return IntStream.iterate(
            unresolved.nextSetBit(0),
            position -> position >= 0,
            position -> unresolved.nextSetBit(position + stride))
        .limit(maxCount)
        .mapToObj(position -> new InstructionId(header.stream(), header.firstSequence() + position))
        .toList();
  }

  /**
   * Verifies that this very bundle is in the log, and gives each instruction of the run its
   * receipt.
   */
  void resolveOwnRun(RunProof proof, Receipt.Evidence evidence) {
    OrderedRun ordered = new OrderedRun(bundle, header, proof, evidence);
    forEachUnresolved(
        ordered.getRun(), sequence -> completeReceipt(ordered.createReceipt(sequence), false));
  }

  /** Takes a run of the same stream, from another bundle. */
  void resolveOtherRun(OrderedRun ordered) {
    forEachUnresolved(
        ordered.getRun(), sequence -> resolveInstruction(ordered.createReceipt(sequence)));
  }

  /**
   * Takes the verified receipt of one of this bundle's identifiers, which another bundle ordered.
   */
  void resolveInstruction(Receipt receipt) {
    completeReceipt(
        receipt,
        receipt.getRetryToken().writerId() != header.writerId()
            || !receipt.getInstruction().equals(bundle.getInstruction(getPosition(receipt))));
  }

  void fail(Throwable error) {
    receipts.forEach(receipt -> receipt.completeExceptionally(error));
  }

  private void forEachUnresolved(Run run, LongConsumer action) {
    long endSequence = Math.min(run.bundle().getEndSequence(), header.getEndSequence());
    for (long sequence = Math.max(run.getFirstSequence(), header.firstSequence());
        sequence < endSequence;
        sequence++) {
      if (unresolved.get((int) (sequence - header.firstSequence()))) {
        action.accept(sequence);
      }
    }
  }

  /** Frees the buffer before the last receipt completes, so that its callback can submit again. */
  private void completeReceipt(Receipt receipt, boolean isConflict) {
    int position = getPosition(receipt);
    if (!unresolved.get(position)) {
      return;
    }
    hasConflict |= isConflict;
    unresolved.clear(position);
    if (unresolved.isEmpty()) {
      onResolved.accept(this);
    }
    if (isConflict) {
      // A submission that was closed unsent leaves an empty instruction under its own token.
      boolean isOwnToken =
          receipt.getRetryToken().writerId() == header.writerId()
              && !receipt.getInstruction().isEmpty();
      receipts.get(position).completeExceptionally(new ConflictException(receipt, isOwnToken));
    } else {
      receipts.get(position).complete(receipt);
    }
  }

  private int getPosition(Receipt receipt) {
    return (int) (receipt.getId().sequence() - header.firstSequence());
  }
}
