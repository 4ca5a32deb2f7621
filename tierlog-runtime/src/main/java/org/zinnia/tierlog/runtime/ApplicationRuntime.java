package org.zinnia.tierlog.runtime;

import java.lang.reflect.UndeclaredThrowableException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.SchemaTable;
import org.zinnia.tierlog.runtime.state.MerkleState;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * Runs an {@link Application} on a {@link MerkleState}. One thread makes every call except {@link
 * #abortExecution}.
 *
 * <p>A call that throws leaves a partly written state, which other replicas may not have. Every
 * later call therefore throws too, and the caller continues from a snapshot with a new runtime.
 */
public final class ApplicationRuntime {
  private static final int PREFETCH_INSTRUCTION_COUNT = FastPath.MAX_INSTRUCTION_COUNT;

  /** Bounds the search through an exception's causes, which may form a cycle. */
  private static final int MAX_CAUSE_DEPTH = 64;

  /** Receives the exceptions that a rollback has absorbed, for the operator's log. */
  @FunctionalInterface
  public interface ExceptionListener {
    /** {@code index} is {@link FeedEvent#NO_INDEX} for the end-of-block hook. */
    void onException(long index, RuntimeException exception);
  }

  /** Everything that depends on the configuration. */
  private record Instance(
      Application application,
      DeclarationIndex declarations,
      FeedWriter feeds,
      TransactionContext context) {}

  private final ApplicationFactory factory;
  private final ExceptionListener exceptionListener;
  private final MerkleState state;
  private final StateQuota quota;
  private final Prefetcher prefetcher;
  private final AbortSignal abortSignal = new AbortSignal();
  private Instance instance;
  private long timestampMs;
  private long logSize;
  private int protocolVersion;
  private long term;
  private long unnamedTerm;

  /** Stays true after a call that has thrown. */
  private boolean hasUnfinishedCall;

  /**
   * Resumes from {@code snapshot}, without changing it. At the genesis, where it is {@link
   * StateSnapshot#EMPTY}, and after a change of {@code factory}, call {@link #applyConfiguration}
   * next.
   */
  public ApplicationRuntime(
      ApplicationFactory factory,
      ApplicationConfiguration configuration,
      StateSnapshot snapshot,
      ExceptionListener exceptionListener) {
    this(factory, configuration, ProtocolVersion.LATEST, snapshot, exceptionListener);
  }

  /** Applies the rules and the state's format of {@code protocolVersion} instead of the latest. */
  public ApplicationRuntime(
      ApplicationFactory factory,
      ApplicationConfiguration configuration,
      int protocolVersion,
      StateSnapshot snapshot,
      ExceptionListener exceptionListener) {
    this.protocolVersion = protocolVersion;
    this.factory = factory;
    this.exceptionListener = exceptionListener;
    this.state = snapshot.openState(protocolVersion);
    this.quota = new StateQuota(state);
    this.prefetcher = state::addPrefetch;
    this.instance = createInstance(configuration);
  }

  /** Selects the rules of a protocol version other than the latest. */
  public void setProtocolVersion(int version) {
    protocolVersion = version;
  }

  /** Limits the rows that instructions add. It requires {@link ProtocolVersion#ROW_TREES}. */
  public void setQuota(long quotaBytes, int memberCount) {
    quota.setLimit(quotaBytes, memberCount);
  }

  /** Sets the {@link BuiltInContext#getTerm term} of the following instructions. */
  public void setTerm(long term) {
    this.term = term;
  }

  /** Sets the result of {@link BuiltInContext#getUnnamedTerm}. */
  public void setUnnamedTerm(long unnamedTerm) {
    this.unnamedTerm = unnamedTerm;
  }

  private Instance createInstance(ApplicationConfiguration configuration) {
    Application application = factory.createApplication(configuration);
    DeclarationIndex declarations = new DeclarationIndex(application.getSchema());
    FeedWriter feeds = new FeedWriter(configuration.members().size());
    return new Instance(
        application,
        declarations,
        feeds,
        new TransactionContext(state, quota, declarations, feeds, abortSignal));
  }

  /** Puts a configuration into effect at the latest block's time, and returns its events. */
  public List<FeedLeaf> applyConfiguration(ApplicationConfiguration configuration) {
    beginCall();
    instance = createInstance(configuration);
    SchemaTable.checkUpgrade(
        SchemaTable.decodeRows(
            state.listRows(Query.selectAll(SchemaTable.TABLE), Integer.MAX_VALUE)),
        instance.application.getSchema());
    for (Row row : SchemaTable.encodeRows(instance.application.getSchema())) {
      state.replaceValue(SchemaTable.TABLE, row.getKey(), row.getValue());
    }
    instance.context.beginTransaction(timestampMs, FeedEvent.NO_INDEX, /* canRollBack= */ false);
    instance.application.applyConfiguration(instance.context);
    instance.context.commitTransaction();
    quota.storeUsage();
    List<FeedLeaf> batches = instance.feeds.flushBatches(timestampMs, logSize, state);
    endCall();
    return batches;
  }

  /**
   * {@code endIndex} is the size of the log after the block, and the position of its hooks' events.
   */
  public void beginBlock(long blockTimestampMs, long endIndex) {
    logSize = endIndex;
    timestampMs = blockTimestampMs;
  }

  /** Like {@link #executeInstructions}, for consecutive instructions of one member. */
  public byte[] executeRun(long firstIndex, int member, List<Bytes> payloads) {
    byte[] codes = new byte[payloads.size()];
    for (int start = 0; start < codes.length; start += PREFETCH_INSTRUCTION_COUNT) {
      int end = Math.min(codes.length, start + PREFETCH_INSTRUCTION_COUNT);
      int next = start + executeFastPath(firstIndex + start, member, payloads.subList(start, end));
      if (next < end) {
        List<Instruction> instructions = new ArrayList<>(end - next);
        for (ByteBuffer payload : Bytes.createReadOnlyViews(payloads.subList(next, end))) {
          instructions.add(
              new Instruction(firstIndex + next + instructions.size(), member, payload));
        }
        System.arraycopy(executeInstructions(instructions), 0, codes, next, end - next);
      }
    }
    return codes;
  }

  private int executeFastPath(long firstIndex, int member, List<Bytes> payloads) {
    if (!(instance.application instanceof FastPath fastPath)) {
      return 0;
    }
    beginCall();
    int executedCount =
        fastPath.executePrefix(
            firstIndex, member, payloads, new FastPath.Context(state, instance.feeds, timestampMs));
    endCall();
    return executedCount;
  }

  /** Executes each instruction as one transaction, in order, and returns their outcome codes. */
  public byte[] executeInstructions(List<Instruction> instructions) {
    beginCall();
    instance.context.setVersionAndTerms(protocolVersion, term, unnamedTerm);
    byte[] codes = new byte[instructions.size()];
    for (int start = 0; start < codes.length; start += PREFETCH_INSTRUCTION_COUNT) {
      int end = Math.min(codes.length, start + PREFETCH_INSTRUCTION_COUNT);
      for (int index = start; index < end; index++) {
        prefetchRows(instructions.get(index));
      }
      state.loadPrefetches();
      for (int index = start; index < end; index++) {
        codes[index] = (byte) executeInstruction(instructions.get(index)).code();
      }
    }
    endCall();
    return codes;
  }

  private void prefetchRows(Instruction instruction) {
    int length = instruction.payload().limit();
    try {
      instance.application.prefetchRows(instruction, prefetcher);
    } catch (Throwable e) {
      checkRollback(e);
      // A hint cannot affect an outcome, and execution reports the same fault.
    }
    instruction.payload().clear().limit(length).order(ByteOrder.BIG_ENDIAN);
  }

  private OutcomeCode executeInstruction(Instruction instruction) {
    TransactionContext context = instance.context;
    context.beginTransaction(timestampMs, instruction.index(), /* canRollBack= */ true);
    quota.beginInstruction(instruction.member());
    OutcomeCode outcome;
    try {
      outcome = instance.application.executeInstruction(instruction, context);
      instance.declarations.checkOutcome(outcome);
    } catch (Throwable e) {
      reportException(instruction.index(), e);
      outcome = OutcomeCode.APPLICATION_ERROR;
    }
    if (quota.endInstruction() && !outcome.isRejection()) {
      outcome = OutcomeCode.STATE_FULL;
    }
    if (outcome.isRejection()) {
      context.rollBackTransaction();
      notifyRejection(instruction, outcome);
    } else {
      context.commitTransaction();
    }
    return outcome;
  }

  private void notifyRejection(Instruction instruction, OutcomeCode outcome) {
    try {
      instance.application.onRejection(instruction, outcome, instance.context);
      instance.context.commitOnlyEvents();
    } catch (Throwable e) {
      reportException(instruction.index(), e);
      instance.context.rollBackTransaction();
    }
  }

  /** Runs the end-of-block hook as one transaction, and returns the events of the block. */
  public List<FeedLeaf> endBlock() {
    beginCall();
    TransactionContext context = instance.context;
    context.beginTransaction(timestampMs, FeedEvent.NO_INDEX, /* canRollBack= */ true);
    try {
      instance.application.endBlock(context);
      context.commitTransaction();
    } catch (Throwable e) {
      reportException(FeedEvent.NO_INDEX, e);
      context.rollBackTransaction();
    }
    quota.storeUsage();
    List<FeedLeaf> batches = instance.feeds.flushBatches(timestampMs, logSize, state);
    endCall();
    return batches;
  }

  /** Captures the state between two blocks. */
  public StateSnapshot createSnapshot() {
    beginCall();
    StateSnapshot snapshot = state.createSnapshot();
    endCall();
    return snapshot;
  }

  /** Captures the state for a runtime that replaces this one. Every later call throws. */
  public StateSnapshot createFinalSnapshot() {
    beginCall();
    return state.createFinalSnapshot();
  }

  /**
   * Makes the current call throw {@link ExecutionAbortedError} at its next access to the state, or
   * when it returns. Any thread may call it, such as a watchdog on a timeout. A loop that never
   * accesses the state cannot be ended in Java, so the caller must be able to abandon the thread.
   */
  public void abortExecution(String reason) {
    abortSignal.raise(reason);
  }

  /** Reflection and futures wrap an {@link Error}, which must stop execution all the same. */
  private void reportException(long index, Throwable exception) {
    checkRollback(exception);
    Throwable cause = exception;
    for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
      if (cause instanceof Error error) {
        throw error;
      }
      cause = cause.getCause();
    }
    exceptionListener.onException(
        index,
        exception instanceof RuntimeException unchecked
            ? unchecked
            : new UndeclaredThrowableException(exception));
  }

  /** Kotlin, Scala and Lombok let a checked exception out of a method that declares none. */
  private void checkRollback(Throwable exception) {
    if (exception instanceof Error error) {
      throw error;
    }
    if (protocolVersion < ProtocolVersion.CHECKED_EXCEPTIONS
        && !(exception instanceof RuntimeException)) {
      throw new UndeclaredThrowableException(exception);
    }
  }

  private void beginCall() {
    abortSignal.throwIfRaised();
    if (hasUnfinishedCall) {
      throw new IllegalStateException("execution has stopped, because an earlier call failed");
    }
    hasUnfinishedCall = true;
  }

  private void endCall() {
    abortSignal.throwIfRaised();
    hasUnfinishedCall = false;
  }
}
