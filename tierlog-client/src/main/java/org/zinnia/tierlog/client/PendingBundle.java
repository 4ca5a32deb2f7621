package org.zinnia.tierlog.client;

import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.RunProof;

/** A signed bundle, and the receipts that its instructions wait for. */
final class PendingBundle implements SubmitFailover.QueuedBundle {

  /** What a bundle reports to, and asks of, the code that assigned its identifiers. */
  interface Owner {
    /** For a caller that assigns identifiers itself. */
    Owner CALLER = new Owner() {};

    /** Runs once, when the bundle is first sent, or is resolved without that. */
    default void onDequeued() {}

    /** Runs before the future of the instruction at {@code sequence} fails. */
    default void onConflict(long sequence) {}

    /** Runs when the log is proven to hold the bundle's last identifier. */
    default void onOrdered(Receipt last) {}

    /** Runs before the futures fail because the key is retired. */
    default void onKeyRetired(long lastSequence) {}

    /** Runs once, when all instructions have a result. */
    default void onResolved(boolean hasConflict) {}

    /** Returns whether no conflict of the bundle's retry tokens can have been reported. */
    default boolean canSignInLaterTerm() {
      return false;
    }

    /** Returns whether an instruction is too new for a correct replica to have pruned it. */
    default boolean isWithinRetention(int position) {
      return false;
    }
  }

  private final ClusterAccess cluster;
  private final List<ReceiptFuture> receipts;
  private final Owner owner;
  private final long applicationId;
  private BundleHeader header;
  private Bundle bundle;

  /** Unlike the header's term, it is also defined before protocol version 4. */
  private long term;

  private boolean isSignedAgain;

  /** Tracked here, since a caller may complete or cancel its own future. */
  private final BitSet unresolved = new BitSet();

  private boolean hasConflict;
  private boolean isQueued = true;
  private FreshnessLease.@Nullable Reading firstSendTime;

  /** Hashes and signs the instructions, for {@code term}. */
  PendingBundle(
      ClusterAccess cluster,
      RetryToken firstToken,
      long term,
      List<Bytes> instructions,
      List<ReceiptFuture> receipts,
      Owner owner) {
    InstructionId firstId = firstToken.id();
    this.applicationId = firstToken.applicationId();
    this.header =
        Bundle.createHeader(
                new StreamId(firstId.member(), firstId.stream()),
                getHeaderTerm(cluster, term),
                firstId.sequence(),
                firstToken.writerId(),
                instructions)
            .withApplication(applicationId, cluster.getConfiguration());
    this.bundle = cluster.getCredentials().signBundle(header, instructions);
    this.receipts = receipts;
    this.cluster = cluster;
    this.term = term;
    this.owner = owner;
    unresolved.set(0, instructions.size());
  }

  Bundle getBundle() {
    return bundle;
  }

  /** Returns views of the signed bundle's bytes. */
  List<Bytes> listInstructions() {
    return IntStream.range(0, bundle.getInstructionCount())
        .mapToObj(bundle::getInstruction)
        .toList();
  }

  @Override
  public int getByteCount() {
    return bundle.toBytes().getLength();
  }

  @Override
  public int getStream() {
    return header.stream().stream();
  }

  void markDequeued() {
    if (isQueued) {
      isQueued = false;
      owner.onDequeued();
    }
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

  /**
   * Returns whether the client has proof of a term, a protocol version or a change of keys that
   * rejects the bundle.
   */
  boolean isRevoked() {
    return bundle.getKeyIndex() != cluster.getCredentials().keyIndex()
        || header.isRevokedIn(cluster.getLatestTerm())
        || header.term() != getHeaderTerm(cluster, term)
        || header.applicationId()
            != BundleHeader.selectApplicationId(applicationId, cluster.getConfiguration());
  }

  /** Returns whether a replica's result may be that of an earlier signature. */
  boolean isSignedAgain() {
    return isSignedAgain;
  }

  /**
   * Signs a revoked bundle again, or fails its unresolved instructions if that is unsafe. Its
   * identifiers, writer id and bytes stay, so a copy that is already ordered yields the receipts.
   */
  void signAgainOrFail() {
    long latestTerm = cluster.getLatestTerm();
    BundleHeader nextHeader =
        new BundleHeader(
                header.stream(),
                getHeaderTerm(cluster, latestTerm),
                header.firstSequence(),
                header.writerId(),
                header.instructionCount(),
                header.root())
            .withApplication(applicationId, cluster.getConfiguration());
    // A conflict is final within its term, so only a change of term can revive its loser.
    if (nextHeader.isRevokedIn(latestTerm) || (latestTerm != term && !owner.canSignInLaterTerm())) {
      failUnresolved(new RevokedException(latestTerm));
      return;
    }

    header = nextHeader;
    bundle = cluster.getCredentials().signBundle(header, listInstructions());
    term = latestTerm;
    isSignedAgain = true;
  }

  /** Like {@link #failUnresolved}, for a bundle whose key is retired. */
  void failWithRetiredKey(TierlogException error) {
    if (!unresolved.isEmpty()) {
      owner.onKeyRetired(header.firstSequence() + unresolved.length() - 1);
      failUnresolved(error);
    }
  }

  /** Ends the instructions that have no result. They may have been ordered. */
  void failUnresolved(TierlogException error) {
    if (!unresolved.isEmpty()) {
      unresolved.clear();
      markDequeued();
      owner.onResolved(hasConflict);
      fail(error);
    }
  }

  private static long getHeaderTerm(ClusterAccess cluster, long term) {
    return cluster.getConfiguration().version() >= ProtocolVersion.BUNDLE_REVOCATION
        ? term
        : BundleHeader.NO_TERM;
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
    if (isSignedAgain && !proof.run().bundle().equals(header)) {
      // The run may be of the earlier signature, which a look-up resolves.
      return;
    }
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

  /**
   * Ends the instructions below {@code endSequence}, whose identifiers are used, without a receipt
   * or a conflict.
   */
  void failBelowSequence(long endSequence, Throwable error) {
    int count = Math.clamp(endSequence - header.firstSequence(), 0, receipts.size());
    if (!unresolved.isEmpty()) {
      unresolved.clear(0, count);
      if (unresolved.isEmpty()) {
        markDequeued();
        // As after a conflict, the owner must find out anew where the stream continues.
        owner.onResolved(/* hasConflict= */ true);
      }
    }
    receipts.subList(0, count).forEach(receipt -> receipt.deliverError(error));
  }

  /** Returns whether the last and thus newest instruction is too new to be pruned. */
  boolean hasNewInstruction() {
    return owner.isWithinRetention(receipts.size() - 1);
  }

  /**
   * Takes the proof that a correct replica has pruned the identifiers below {@code endSequence}.
   * Each instruction that is too new for that has lost its identifier to another writer.
   */
  void resolvePrunedConflicts(long endSequence) {
    for (int position = unresolved.nextSetBit(0);
        position >= 0 && header.firstSequence() + position < endSequence;
        position = unresolved.nextSetBit(position + 1)) {
      if (owner.isWithinRetention(position)) {
        markResolved(position, /* isConflict= */ true);
        InstructionId id = new InstructionId(header.stream(), header.firstSequence() + position);
        receipts.get(position).deliverError(new ConflictException(id));
      }
    }
  }

  void fail(Throwable error) {
    receipts.forEach(receipt -> receipt.deliverError(error));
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
  private void markResolved(int position, boolean isConflict) {
    if (isConflict) {
      hasConflict = true;
      owner.onConflict(header.firstSequence() + position);
    }
    unresolved.clear(position);
    if (unresolved.isEmpty()) {
      markDequeued();
      owner.onResolved(hasConflict);
    }
  }

  private void completeReceipt(Receipt receipt, boolean isConflict) {
    int position = getPosition(receipt);
    if (!unresolved.get(position)) {
      return;
    }
    if (position == receipts.size() - 1) {
      owner.onOrdered(receipt);
    }
    markResolved(position, isConflict);
    if (isConflict) {
      // A submission that was closed unsent leaves an empty instruction under its own token.
      boolean isOwnToken =
          receipt.getRetryToken().writerId() == header.writerId()
              && !receipt.getInstruction().isEmpty();
      receipts.get(position).deliverError(new ConflictException(receipt, isOwnToken));
    } else {
      receipts.get(position).deliverReceipt(receipt);
    }
  }

  private int getPosition(Receipt receipt) {
    return (int) (receipt.getId().sequence() - header.firstSequence());
  }
}
