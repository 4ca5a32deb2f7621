package org.zinnia.tierlog.client;

import java.util.List;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Checkpoint;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.proof.InstructionProof;

/** Verified evidence that an instruction is saved at an index. Immutable and thread-safe. */
public final class Receipt {
  /** What all receipts of one checkpoint share. */
  record Evidence(Hash clusterId, List<OrderCertificate> boundaries, SavedCheckpoint saved) {
    Checkpoint getCheckpoint() {
      return saved.order().checkpoint();
    }
  }

  private final LogEntry entry;
  private final long writerId;
  private final Evidence evidence;

  /** Most receipts are never exported, so the instruction's own Merkle path is built on demand. */
  private final Supplier<InstructionProof> proof;

  Receipt(LogEntry entry, long writerId, Evidence evidence, Supplier<InstructionProof> proof) {
    this.entry = entry;
    this.writerId = writerId;
    this.evidence = evidence;
    this.proof = proof;
  }

  /** Checks {@code proof} against evidence that has been verified. */
  static Receipt verifyProof(InstructionProof proof, Evidence evidence) {
    proof.verify(evidence.getCheckpoint());
    InstructionId id = new InstructionId(proof.getStream(), proof.getSequence());
    return new Receipt(
        new LogEntry(proof.getIndex(), id, proof.instruction()),
        proof.runProof().run().bundle().writerId(),
        evidence,
        () -> proof);
  }

  public LogEntry getEntry() {
    return entry;
  }

  public InstructionId getId() {
    return entry.id();
  }

  /** Returns the token of the submission that the log ordered. */
  public RetryToken getRetryToken() {
    return new RetryToken(entry.id(), writerId);
  }

  public long getIndex() {
    return entry.index();
  }

  public Bytes getInstruction() {
    return entry.instruction();
  }

  /**
   * Returns the checkpoint that the proof leads to, which may be later than the instruction's
   * block.
   */
  public Checkpoint getCheckpoint() {
    return evidence.getCheckpoint();
  }

  InstructionProof getProof() {
    return proof.get();
  }

  /** Returns the self-contained form, for a third party. */
  public ReceiptFile toFile() {
    return new ReceiptFile(
        evidence.clusterId(),
        entry.id(),
        entry.index(),
        Hash.compute(entry.instruction()),
        getProof(),
        evidence.saved(),
        evidence.boundaries());
  }

  @Override
  public String toString() {
    return "receipt of " + entry.id() + " at index " + entry.index();
  }
}
