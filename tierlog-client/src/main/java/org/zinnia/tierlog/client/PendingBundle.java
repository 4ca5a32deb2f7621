package org.zinnia.tierlog.client;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.RunProof;

/** A signed bundle, and the receipts that its instructions wait for. */
final class PendingBundle {
  /** Stands for the work that a bundle causes on every replica, whatever its size. */
  private static final long SIGNATURE_COST = 8 << 10;

  private final BundleHeader header;
  private final Bundle bundle;
  private final List<CompletableFuture<Receipt>> receipts;
  private final Consumer<PendingBundle> onResolved;

  /** Tracked here, since a caller may complete or cancel its own future. */
  private final BitSet unresolved = new BitSet();

  private boolean hasConflict;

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

  /** Returns the bundle's weight in a send window. */
  long getCost() {
    return bundle.toBytes().getLength() + SIGNATURE_COST;
  }

  int getStream() {
    return header.stream().stream();
  }

  boolean isResolved() {
    return unresolved.isEmpty();
  }

  boolean hasConflict() {
    return hasConflict;
  }

  /** Returns the first identifier from {@code sequence} on that has no result yet. */
  Optional<InstructionId> findUnresolved(long sequence) {
    int position = unresolved.nextSetBit((int) Math.max(0, sequence - header.firstSequence()));
    return position < 0 ? Optional.empty() : Optional.of(createId(position));
  }

  /**
   * Verifies that this very bundle is in the log, once, and gives each instruction of the run its
   * receipt. Returns false if all of them had one.
   */
  boolean resolveRun(RunProof proof, Receipt.Evidence evidence) {
    Run run = proof.run();
    InvalidProofException.checkProof(
        run.bundle().equals(header), "the proof is of %s, expected %s", run.bundle(), header);
    proof.verify(evidence.getCheckpoint());
    boolean isProgress = unresolved.nextSetBit(run.skippedCount()) >= 0;
    ProofSource source = new ProofSource(bundle, proof);
    for (int i = run.skippedCount(); i < header.instructionCount(); i++) {
      int position = i;
      if (markResolved(position)) {
        long index = run.firstIndex() + position - run.skippedCount();
        LogEntry entry = new LogEntry(index, createId(position), bundle.getInstruction(position));
        receipts
            .get(position)
            .complete(
                new Receipt(
                    entry, header.writerId(), evidence, () -> source.createProof(position)));
      }
    }
    return isProgress;
  }

  /**
   * Takes the verified receipt of one of this bundle's identifiers, which another bundle ordered.
   */
  void resolveInstruction(Receipt receipt) {
    int position = (int) (receipt.getId().sequence() - header.firstSequence());
    boolean isConflict =
        receipt.getRetryToken().writerId() != header.writerId()
            || !receipt.getInstruction().equals(bundle.getInstruction(position));
    hasConflict |= isConflict;
    if (!markResolved(position)) {
      return;
    }
    if (isConflict) {
      receipts.get(position).completeExceptionally(new ConflictException(receipt));
    } else {
      receipts.get(position).complete(receipt);
    }
  }

  void fail(Throwable error) {
    receipts.forEach(receipt -> receipt.completeExceptionally(error));
  }

  /** Frees the buffer before the last receipt completes, so that its callback can submit again. */
  private boolean markResolved(int position) {
    if (!unresolved.get(position)) {
      return false;
    }
    unresolved.clear(position);
    if (unresolved.isEmpty()) {
      onResolved.accept(this);
    }
    return true;
  }

  private InstructionId createId(int position) {
    return new InstructionId(header.stream(), header.firstSequence() + position);
  }

  /** Builds the bundle's tree when the first of its receipts is exported. Thread-safe. */
  private static final class ProofSource {
    private final Bundle bundle;
    private final RunProof runProof;
    private @Nullable MerkleTree tree;

    ProofSource(Bundle bundle, RunProof runProof) {
      this.bundle = bundle;
      this.runProof = runProof;
    }

    synchronized InstructionProof createProof(int position) {
      if (tree == null) {
        tree = InstructionProof.createTree(bundle);
      }
      return new InstructionProof(
          bundle.getInstruction(position), tree.proveLeaf(position), runProof);
    }
  }
}
