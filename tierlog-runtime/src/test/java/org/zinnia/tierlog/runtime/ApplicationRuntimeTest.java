package org.zinnia.tierlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.runtime.ScriptedApplication.ACCEPTED;
import static org.zinnia.tierlog.runtime.ScriptedApplication.CONFIGURATION;
import static org.zinnia.tierlog.runtime.ScriptedApplication.NOTICE;
import static org.zinnia.tierlog.runtime.ScriptedApplication.NUMBERS;
import static org.zinnia.tierlog.runtime.ScriptedApplication.REJECTED;
import static org.zinnia.tierlog.runtime.ScriptedApplication.createSubmissions;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.SchemaTable;
import org.zinnia.tierlog.runtime.state.StateSnapshot;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

class ApplicationRuntimeTest {
  enum Failure {
    REJECTION,
    EXCEPTION,
    NULL_OUTCOME,
    UNDECLARED_OUTCOME,
    UNDECLARED_EVENT,
    EVENT_FOR_UNKNOWN_MEMBER,
    PLATFORM_TABLE,
    SHORT_KEY,
    OVERSIZED_VALUE
  }

  private static OutcomeCode causeFailure(Failure failure, BlockContext context) {
    State state = context.getState();
    switch (failure) {
      case REJECTION -> {
        return REJECTED;
      }
      case NULL_OUTCOME -> {
        return null;
      }
      case UNDECLARED_OUTCOME -> {
        return OutcomeCode.createSuccess(REJECTED.code(), REJECTED.name());
      }
      case EXCEPTION -> throw new ArithmeticException();
      case UNDECLARED_EVENT -> context.emitEvent(0, new EventType(1, "other"), new byte[0]);
      case EVENT_FOR_UNKNOWN_MEMBER -> context.emitEvent(3, NOTICE, new byte[0]);
      case PLATFORM_TABLE -> state.removeValue(SchemaTable.TABLE, new byte[2]);
      case SHORT_KEY -> state.putValue(NUMBERS, new byte[7], new byte[0]);
      case OVERSIZED_VALUE ->
          state.putValue(NUMBERS, LongCodec.encodeKey(-1), new byte[State.MAX_VALUE_BYTES + 1]);
    }
    return ACCEPTED;
  }

  private static ApplicationRuntime createRuntime(Application application) {
    return new ApplicationRuntime(
        _ -> application, CONFIGURATION, StateSnapshot.EMPTY, (_, _) -> {});
  }

  private static byte[] executeOne(ApplicationRuntime runtime) {
    return runtime.executeInstructions(List.of(new Instruction(0, 0, ByteBuffer.allocate(1))));
  }

  @ParameterizedTest
  @EnumSource(Failure.class)
  void aFailedInstructionLeavesNoWriteAndNoEvent(Failure failure) {
    ScriptedApplication application =
        new ScriptedApplication(
            (instruction, context) -> {
              int value = instruction.payload().get();
              if (value == 0) {
                return ACCEPTED;
              }
              State state = context.getState();
              state.putLong(NUMBERS, 0, state.getLong(NUMBERS, 0, 0) + value);
              state.putLong(NUMBERS, 0, state.getLong(NUMBERS, 0, 0) << 24);
              byte[] reusedKey = LongCodec.encodeKey(1000L * value);
              state.putValue(NUMBERS, reusedKey, new byte[value]);
              Arrays.fill(reusedKey, (byte) 9);
              state.removeValue(NUMBERS, LongCodec.encodeKey(1000L * (value - 1) + value % 2));
              context.emitEvent(value % 2, NOTICE, new byte[600]);
              context.emitEvent(1, NOTICE, new byte[1]);
              return value == 2 ? causeFailure(failure, context) : ACCEPTED;
            });
    ApplicationTester tester = application.createTester();

    var result = tester.executeBlock(1, createSubmissions(1, 2, 3));

    var expected = application.createTester().executeBlock(1, createSubmissions(1, 0, 3));
    OutcomeCode outcome = failure == Failure.REJECTION ? REJECTED : OutcomeCode.APPLICATION_ERROR;
    assertThat(result.outcomeCodes().toArray()).containsExactly(0, outcome.code(), 0);
    assertThat(result.events()).isEqualTo(expected.events());
    assertThat(result.digest()).isEqualTo(expected.digest());
    assertThat(tester.listExceptions()).hasSize(failure == Failure.REJECTION ? 0 : 1);
  }

  @Test
  void aThrowingHookIsRolledBackWithoutTheInstructionsOfItsBlock() {
    ApplicationTester tester =
        new ScriptedApplication(
                (instruction, context) -> {
                  context.getState().putLong(NUMBERS, instruction.index(), 1);
                  return ACCEPTED;
                },
                context -> {
                  context.getState().putLong(NUMBERS, context.getTimestampMs(), 1);
                  context.emitEvent(0, NOTICE, new byte[0]);
                  Checks.checkRange("timestampMs", context.getTimestampMs(), 200, 200);
                })
            .createTester();

    assertThat(tester.executeBlock(100, createSubmissions(0)).events()).isEmpty();
    assertThat(tester.executeBlock(200, List.of()).events().getFirst().decodeEvents())
        .containsExactly(new FeedEvent(FeedEvent.NO_INDEX, NOTICE.id(), Bytes.EMPTY));

    assertThat(tester.listRows(Query.selectAll(NUMBERS)))
        .map(row -> LongCodec.decodeKey(row.getKey()))
        .containsExactly(0L, 200L);
    assertThat(tester.listExceptions()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErrorStopsExecutionAndLeavesNoSnapshot(boolean isWrapped) {
    ApplicationRuntime runtime =
        createRuntime(
            new ScriptedApplication(
                (_, context) -> {
                  context.getState().putLong(NUMBERS, 0, 1);
                  if (isWrapped) {
                    throw new CompletionException(new OutOfMemoryError());
                  }
                  return new long[Integer.MAX_VALUE].length > 0 ? ACCEPTED : REJECTED;
                }));

    assertThatThrownBy(() -> executeOne(runtime)).isInstanceOf(OutOfMemoryError.class);
    assertThatThrownBy(runtime::createSnapshot).hasMessageContaining("execution has stopped");
    assertThatThrownBy(() -> executeOne(runtime)).hasMessageContaining("execution has stopped");
  }

  /** Bug 1049: a checked exception stopped execution on every replica. */
  @ParameterizedTest
  @CsvSource({
    "prefetchRows, false", "executeInstruction, false", "onRejection, false", "endBlock, false",
    "prefetchRows, true", "executeInstruction, true", "onRejection, true", "endBlock, true"
  })
  void aCheckedExceptionIsRolledBackFromProtocolVersion5(
      String throwingMethod, boolean isPlainThrowable) {
    Throwable thrown = isPlainThrowable ? new Throwable() : new EOFException();
    Schema schema = new ScriptedApplication((_, _) -> REJECTED).getSchema();
    Application application =
        new Application() {
          @Override
          public Schema getSchema() {
            return schema;
          }

          @Override
          public void prefetchRows(Instruction instruction, Prefetcher prefetcher) {
            throwIn("prefetchRows");
          }

          @Override
          public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
            context.getState().putLong(NUMBERS, 0, 1);
            throwIn("executeInstruction");
            return REJECTED;
          }

          @Override
          public void onRejection(
              Instruction instruction, OutcomeCode outcome, BlockContext context) {
            throwIn("onRejection");
          }

          @Override
          public void endBlock(BlockContext context) {
            throwIn("endBlock");
          }

          @SuppressWarnings("unchecked")
          private <T extends Throwable> void throwIn(String method) throws T {
            if (method.equals(throwingMethod)) {
              throw (T) thrown;
            }
          }
        };
    ApplicationRuntime current = createRuntime(application);
    ApplicationRuntime earlier = createRuntime(application);
    earlier.setProtocolVersion(4);
    Hash digest = current.createSnapshot().getDigest();

    executeOne(current);
    current.endBlock();

    assertThat(current.createSnapshot().getDigest()).isEqualTo(digest);
    assertThatThrownBy(
            () -> {
              executeOne(earlier);
              earlier.endBlock();
            })
        .rootCause()
        .isSameAs(thrown);
  }

  @Test
  void anAbortedCallHasNoOutcomeEvenIfTheApplicationCatchesTheError() throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    ApplicationRuntime runtime =
        createRuntime(
            new ScriptedApplication(
                (_, context) -> {
                  try {
                    while (true) {
                      started.countDown();
                      context.getState().getLong(NUMBERS, 0, 0);
                    }
                  } catch (ExecutionAbortedError _) {
                    return ACCEPTED;
                  }
                }));
    CompletableFuture<byte[]> execution = CompletableFuture.supplyAsync(() -> executeOne(runtime));
    started.await();

    runtime.abortExecution("timeout");

    assertThatThrownBy(execution::get).hasCauseInstanceOf(ExecutionAbortedError.class);
    assertThatThrownBy(runtime::createSnapshot).hasMessage("timeout");
  }

  @Test
  void numbersAndBytesAreTwoViewsOfOneRow() {
    long[] values = {
      0, -1, (1L << 47) - 1, 1L << 47, 5, -(1L << 47), -(1L << 47) - 1, Long.MIN_VALUE
    };
    ApplicationTester tester =
        new ScriptedApplication(
                (_, context) -> {
                  State state = context.getState();
                  for (long value : values) {
                    state.putLong(NUMBERS, -7, value);
                    assertThat(state.getLong(NUMBERS, -7, 9)).isEqualTo(value);
                    assertThat(state.getValue(NUMBERS, LongCodec.encodeKey(-7)))
                        .isEqualTo(LongCodec.encodeValue(value));
                  }
                  assertThat(state.getLong(NUMBERS, -8, 9)).isEqualTo(9);
                  return ACCEPTED;
                })
            .createTester();

    assertThat(tester.executeBlock(1, createSubmissions(0)).outcomeCodes().toArray())
        .containsOnly(0);
  }

  @Test
  void theStateProvesTheSchemaAndEveryBatchOfAMembersFeed() {
    ApplicationTester tester =
        new ScriptedApplication(
                (instruction, context) -> {
                  context.emitEvent(instruction.payload().get(), NOTICE, new byte[] {7});
                  return ACCEPTED;
                })
            .createTester();
    List<FeedBatch> batches = new ArrayList<>();

    batches.addAll(tester.executeBlock(1, createSubmissions(1, 2, 1)).events());
    batches.addAll(tester.executeBlock(2, createSubmissions(2)).events());
    batches.addAll(tester.executeBlock(3, createSubmissions(1)).events());

    batches.removeIf(batch -> batch.member() != 1);
    MerkleTree tree = new MerkleTree(batches.stream().map(FeedBatch::computeLeafHash).toList());
    byte[] key = FeedBatch.createAccumulatorKey(1);
    assertThat(tester.listRows(Query.selectKey(FeedBatch.ACCUMULATORS, key)))
        .containsExactly(new Row(key, new FeedHead(tree.getAccumulator(2), 5).toBytes().toArray()));
    assertThat(batches)
        .flatMap(FeedBatch::decodeEvents)
        .map(FeedEvent::index)
        .containsExactly(0L, 2L, 4L);
    assertThat(batches).map(FeedBatch::previousEndIndex).containsExactly(0L, 3L);
    assertThat(SchemaTable.decodeRows(tester.listRows(Query.selectAll(SchemaTable.TABLE))))
        .isEqualTo(ScriptedApplication.SCHEMA);
  }
}
