package org.zinnia.tierlog.runtime.testkit;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.QueryResult;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * Executes every step twice, and throws {@link NonDeterminismError} unless outcomes, events and
 * digests agree. One runtime runs throughout. The other is restored from the serialized state
 * before each step, with a new application instance on a new thread, as after a restart.
 *
 * <p>That finds state outside the tables, and the use of clocks, randomness and object identities.
 * What is constant within one JVM needs the {@link DeterminismScanner}. Not thread-safe.
 */
public final class ApplicationTester {
  /** An instruction as a member signs it. */
  public record Submission(int member, Bytes payload) {}

  /**
   * The result of one step.
   *
   * @param outcomeCodes one byte for each instruction
   */
  public record StepResult(Bytes outcomeCodes, List<FeedBatch> events, Hash digest) {}

  private final ApplicationFactory factory;
  private final Duration stepTimeout;
  private final int protocolVersion;
  private final List<RuntimeException> exceptions = new ArrayList<>();
  private final ApplicationRuntime runtime;
  private ApplicationConfiguration configuration;
  private StateSnapshot snapshot = StateSnapshot.EMPTY;
  private long timestampMs;
  private long logSize;

  /** Applies {@code configuration} as the genesis. A step fails after {@code stepTimeout}. */
  public ApplicationTester(
      ApplicationFactory factory, ApplicationConfiguration configuration, Duration stepTimeout) {
    this(factory, configuration, stepTimeout, ProtocolVersion.LATEST);
  }

  /** Applies the rules and the state's format of {@code protocolVersion} instead of the latest. */
  public ApplicationTester(
      ApplicationFactory factory,
      ApplicationConfiguration configuration,
      Duration stepTimeout,
      int protocolVersion) {
    this.protocolVersion = protocolVersion;
    this.factory = factory;
    this.stepTimeout = stepTimeout;
    this.configuration = configuration;
    this.runtime =
        new ApplicationRuntime(
            factory,
            configuration,
            protocolVersion,
            snapshot,
            (_, exception) -> exceptions.add(exception));
    applyConfiguration(configuration);
  }

  /** Applies a governance record after the latest block. */
  public StepResult applyConfiguration(ApplicationConfiguration next) {
    StepResult result =
        runTwice(
            "the configuration",
            target -> finishStep(target, new byte[0], target.applyConfiguration(next)));
    configuration = next;
    return result;
  }

  /** Executes a block, whose first instruction gets the index {@link #getLogSize}. */
  public StepResult executeBlock(long blockTimestampMs, List<Submission> submissions) {
    timestampMs = blockTimestampMs;
    StepResult result =
        runTwice(
            "the block",
            target -> {
              target.beginBlock(timestampMs, logSize + submissions.size());
              List<Instruction> instructions = new ArrayList<>();
              List<byte[]> payloads = new ArrayList<>();
              for (Submission submission : submissions) {
                payloads.add(submission.payload().toArray());
                instructions.add(
                    new Instruction(
                        logSize + instructions.size(),
                        submission.member(),
                        ByteBuffer.wrap(payloads.getLast()).asReadOnlyBuffer()));
              }
              byte[] codes = target.executeInstructions(instructions);
              if (!target.equals(runtime)) {
                // A replica may reuse a payload's memory after the call.
                payloads.forEach(payload -> Arrays.fill(payload, (byte) -1));
              }
              return finishStep(target, codes, target.endBlock());
            });
    logSize += submissions.size();
    return result;
  }

  public long getLogSize() {
    return logSize;
  }

  public StateSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the exceptions that have been rolled back so far. */
  public List<RuntimeException> listExceptions() {
    return List.copyOf(exceptions);
  }

  /** Returns all rows that match {@code query}, through their proofs, as a client reads them. */
  public List<Row> listRows(Query query) {
    List<Row> rows = new ArrayList<>();
    for (Query next = query; next != null; ) {
      QueryResult result =
          Decoder.decodeAll(snapshot.proveQuery(next), StateProof::decode)
              .verifyQuery(next, snapshot.getDigest());
      rows.addAll(result.rows());
      next = result.remainder();
    }
    return rows;
  }

  private static StepResult finishStep(
      ApplicationRuntime target, byte[] codes, List<FeedLeaf> events) {
    StateSnapshot result = target.createSnapshot();
    result.release();
    return new StepResult(
        Bytes.wrap(codes), events.stream().map(FeedLeaf::batch).toList(), result.getDigest());
  }

  private StepResult runTwice(String stepName, Function<ApplicationRuntime, StepResult> step) {
    StateSnapshot stored =
        StateSnapshot.loadChunks(snapshot.listChunks().iterator(), snapshot.getDigest());
    StepResult result = runStep(runtime, step);
    StepResult repeated =
        runStep(
            new ApplicationRuntime(factory, configuration, protocolVersion, stored, (_, _) -> {}),
            step);
    if (!result.equals(repeated)) {
      throw new NonDeterminismError(
          "%s at log size %d differs after a restart, in %s"
              .formatted(stepName, logSize, describeDifference(result, repeated)));
    }
    snapshot = runtime.createSnapshot();
    return result;
  }

  private String describeDifference(StepResult first, StepResult second) {
    int offset = Arrays.mismatch(first.outcomeCodes().toArray(), second.outcomeCodes().toArray());
    if (offset >= 0) {
      return "the outcome at index " + (logSize + offset);
    }
    return first.events().equals(second.events()) ? "the rows that it writes" : "its events";
  }

  private StepResult runStep(
      ApplicationRuntime target, Function<ApplicationRuntime, StepResult> step) {
    target.beginBlock(timestampMs, logSize);
    FutureTask<StepResult> task = new FutureTask<>(() -> step.apply(target));
    Thread.ofPlatform().daemon().start(task);
    try {
      return task.get(stepTimeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new AssertionError("execution has stopped at log size " + logSize, e.getCause());
    } catch (TimeoutException e) {
      String reason = "execution at log size " + logSize + " has exceeded " + stepTimeout;
      target.abortExecution(reason);
      throw new AssertionError(reason, e);
    } catch (InterruptedException e) {
      target.abortExecution("the test was interrupted");
      Thread.currentThread().interrupt();
      throw new AssertionError("the test was interrupted", e);
    }
  }
}
