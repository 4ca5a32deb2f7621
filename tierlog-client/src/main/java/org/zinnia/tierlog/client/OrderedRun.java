package org.zinnia.tierlog.client;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.RunProof;

/** A bundle whose run is proven once, and the source of all that run's receipts. Thread-safe. */
final class OrderedRun {
  private final Bundle bundle;
  private final RunProof proof;
  private final Receipt.Evidence evidence;

  /** Built when the first receipt is exported. */
  private @Nullable MerkleTree tree;

  /**
   * Verifies that the log holds {@code bundle}, whose header the caller has computed.
   *
   * @throws InvalidProofException if it does not
   */
  OrderedRun(Bundle bundle, BundleHeader header, RunProof proof, Receipt.Evidence evidence) {
    BundleHeader proven = proof.run().bundle();
    InvalidProofException.checkProof(
        proven.equals(header), "the proof is of %s, expected %s", proven, header);
    proof.verify(evidence.getCheckpoint());
    this.bundle = bundle;
    this.proof = proof;
    this.evidence = evidence;
  }

  Run getRun() {
    return proof.run();
  }

  /** Returns the receipt of a sequence of the run. */
  Receipt createReceipt(long sequence) {
    Run run = proof.run();
    int position = (int) (sequence - bundle.getFirstSequence());
    LogEntry entry =
        new LogEntry(
            run.firstIndex() + sequence - run.getFirstSequence(),
            new InstructionId(bundle.getStream(), sequence),
            bundle.getInstruction(position));
    return new Receipt(entry, run.bundle(), evidence, () -> createProof(position));
  }

  private synchronized InstructionProof createProof(int position) {
    if (tree == null) {
      tree = InstructionProof.createTree(bundle);
    }
    return new InstructionProof(bundle.getInstruction(position), tree.proveLeaf(position), proof);
  }
}
