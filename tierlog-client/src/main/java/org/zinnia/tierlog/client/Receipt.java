package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/** Verified evidence that an instruction is saved at an index. Immutable and thread-safe. */
public final class Receipt {
  /** What all receipts of one checkpoint share. */
  record Evidence(Hash clusterId, List<OrderCertificate> boundaries, SavedCheckpoint saved) {
    Checkpoint getCheckpoint() {
      return saved.order().checkpoint();
    }
  }

  private final LogEntry entry;
  private final BundleHeader bundle;
  private final Evidence evidence;

  /** Most receipts are never exported, so the instruction's own Merkle path is built on demand. */
  private final Supplier<InstructionProof> proof;

  private final @Nullable ExecutionProof executionProof;

  /** Whether {@link #executionProof} is present and {@link #isLinkedTo linked}. */
  private final boolean isOutcomeProven;

  Receipt(
      LogEntry entry, BundleHeader bundle, Evidence evidence, Supplier<InstructionProof> proof) {
    this(entry, bundle, evidence, proof, null, /* isOutcomeProven= */ false);
  }

  private Receipt(
      LogEntry entry,
      BundleHeader bundle,
      Evidence evidence,
      Supplier<InstructionProof> proof,
      @Nullable ExecutionProof executionProof,
      boolean isOutcomeProven) {
    this.isOutcomeProven = isOutcomeProven;
    this.executionProof = executionProof;
    this.entry = entry;
    this.bundle = bundle;
    this.evidence = evidence;
    this.proof = proof;
  }

  /** Checks {@code proof} against evidence that has been verified. */
  static Receipt verifyProof(InstructionProof proof, Evidence evidence) {
    proof.verify(evidence.getCheckpoint());
    InstructionId id = new InstructionId(proof.getStream(), proof.getSequence());
    return new Receipt(
        new LogEntry(proof.getIndex(), id, proof.instruction()),
        proof.runProof().run().bundle(),
        evidence,
        () -> proof);
  }

  /**
   * Adds a proof that has been verified, whose epoch {@code epochs} has reached. Unless it is
   * {@link #isLinkedTo linked}, it adds only the block's time.
   *
   * @throws InvalidProofException if the two are of different logs, in which the same index may
   *     hold different instructions
   */
  Receipt withExecution(ExecutionProof execution, EpochChain epochs) {
    List<OrderCertificate> orders = new ArrayList<>(execution.listCertificates());
    orders.add(evidence.saved().order());
    InvalidProofException.checkProof(
        orders.stream().map(order -> order.certificate().getView().getTerm()).distinct().count()
                == 1
            || (epochs.getMixedEpoch() < 0 && orders.stream().allMatch(epochs::isOfSameLog)),
        "a recovery plan has discarded the instruction or the outcome at index %d",
        getIndex());
    // The two logs of a plan of release 0.2.0 have one term.
    InvalidProofException.checkProof(
        computeRootAfterBlock().equals(execution.blockProof().current().verifyChain().logRoot()),
        "the instruction and the block at index %d are of different logs",
        getIndex());
    List<OrderCertificate> boundaries =
        epochs.getBoundaries(Math.max(getCheckpoint().epoch(), execution.getEpoch()));
    return new Receipt(
        entry,
        bundle,
        new Evidence(evidence.clusterId(), boundaries, evidence.saved()),
        proof,
        execution,
        isLinkedTo(execution, epochs));
  }

  /**
   * Returns whether the outcome's certificate has a log root that this receipt's proof implies, or
   * certifies the state after this receipt's checkpoint, or the terms of both certificates tell
   * their logs.
   */
  boolean isLinkedTo(ExecutionProof execution, EpochChain epochs) {
    OrderCertificate order = execution.outcomeProof().order();
    Hash logRoot = order.checkpoint().logRoot();
    return Stream.of(evidence.saved().order(), order)
            .noneMatch(certificate -> mayPrecedeTermlessPlan(certificate, epochs))
        || logRoot.equals(getCheckpoint().logRoot())
        || logRoot.equals(computeRootAfterBlock())
        || execution
            .outcomeProof()
            .summary()
            .block()
            .equals(evidence.saved().order().certificate().getCommitted());
  }

  private static boolean mayPrecedeTermlessPlan(OrderCertificate order, EpochChain epochs) {
    // A receipt of a discarded log can be of an epoch that the resumed one has not reached.
    long epoch = Math.min(order.checkpoint().epoch(), epochs.getLatestEpoch().getNumber());
    return order.certificate().getView().getTerm() == 0
        && epochs.getEpoch(epoch).getConfiguration().version() < ProtocolVersion.PLAN_TERMS;
  }

  /** Returns the root that the log had when the instruction's block was its last. */
  Hash computeRootAfterBlock() {
    return getProof().runProof().computeRootAfterBlock();
  }

  /** Returns the outcome, if this receipt {@link TierlogClient#proveOutcome proves} it. */
  public Optional<OutcomeCode> getOutcomeCode() {
    return Optional.ofNullable(executionProof)
        .filter(_ -> isOutcomeProven)
        .map(execution -> execution.getOutcomes().getOutcome(getIndex()));
  }

  /**
   * Returns why the outcome that this receipt's file claims is not proven, and how to renew it. It
   * is empty if the file claims no outcome, or proves it.
   */
  public Optional<String> getUnprovenOutcomeCause() {
    return executionProof == null || isOutcomeProven
        ? Optional.empty()
        : Optional.of(
            "the outcome at index %d may be of another log: a certificate from before protocol version %d does not show whether a recovery plan has discarded it. Once the cluster has that version, a member can get a new receipt with: tierlog read --id %s --wait-outcome --receipt FILE"
                .formatted(getIndex(), ProtocolVersion.PLAN_TERMS, getId()));
  }

  /** Returns whether this receipt proves the outcome of a jar, and not of the built-in ledger. */
  public boolean hasJarOutcome() {
    return isOutcomeProven && executionProof != null && executionProof.schemaProof() != null;
  }

  /**
   * Like {@link #getOutcomeCode}, for the built-in ledger.
   *
   * @throws IllegalArgumentException if {@link #hasJarOutcome}
   */
  public Optional<Outcome> getOutcome() {
    LogReader.checkLedger(!hasJarOutcome());
    return getOutcomeCode().map(outcome -> Outcome.fromCode((byte) outcome.code()));
  }

  /** Returns the block that ordered the instruction, if this receipt has an outcome proof. */
  public Optional<BlockBounds> getBlock() {
    return Optional.ofNullable(executionProof)
        .map(execution -> execution.blockProof().verifyBounds(_ -> true));
  }

  public LogEntry getEntry() {
    return entry;
  }

  public InstructionId getId() {
    return entry.id();
  }

  /** Returns the token of the submission that the log ordered. */
  public RetryToken getRetryToken() {
    return new RetryToken(entry.id(), bundle.writerId(), bundle.applicationId());
  }

  /**
   * Returns the term in which the instruction got its index. A recovery plan reuses indexes, so a
   * post or a void names both. It is 0 before protocol version 4.
   */
  public long getTerm() {
    return Math.max(0, bundle.term());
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

  List<OrderCertificate> getBoundaries() {
    return evidence.boundaries();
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
        evidence.boundaries(),
        executionProof);
  }

  @Override
  public String toString() {
    return "receipt of " + entry.id() + " at index " + entry.index();
  }
}
