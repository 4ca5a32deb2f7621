package org.zinnia.tierlog.runtime;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

/** An application whose instruction handler and end-of-block hook a test supplies. */
public record ScriptedApplication(
    BiFunction<Instruction, BlockContext, OutcomeCode> handler, Consumer<BlockContext> hook)
    implements Application {
  public static final OutcomeCode ACCEPTED = OutcomeCode.createSuccess(0, "accepted");
  public static final OutcomeCode REJECTED = OutcomeCode.createRejection(200, "rejected");
  public static final EventType NOTICE = new EventType(130, "notice");
  public static final Table NUMBERS = new Table(140, "numbers", Long.BYTES);
  public static final Schema SCHEMA =
      new Schema(List.of(ACCEPTED, REJECTED), List.of(NOTICE), List.of(NUMBERS));
  public static final ApplicationConfiguration CONFIGURATION =
      new ApplicationConfiguration(
          Collections.nCopies(3, new MemberInfo("bank", true, List.of(), Map.of())), Map.of());

  public ScriptedApplication(BiFunction<Instruction, BlockContext, OutcomeCode> handler) {
    this(handler, _ -> {});
  }

  /** Returns instructions of member 0 with one byte each. */
  public static List<ApplicationTester.Submission> createSubmissions(int... payloads) {
    return IntStream.of(payloads)
        .mapToObj(
            payload -> new ApplicationTester.Submission(0, Bytes.wrap(new byte[] {(byte) payload})))
        .toList();
  }

  public ApplicationTester createTester() {
    return new ApplicationTester(_ -> this, CONFIGURATION, Duration.ofMinutes(2));
  }

  @Override
  public Schema getSchema() {
    return SCHEMA;
  }

  /** Consumes the payload and throws, neither of which may affect execution. */
  @Override
  public void prefetchRows(Instruction instruction, Prefetcher prefetcher) {
    prefetcher.prefetchRow(NUMBERS, instruction.payload().get());
    throw new IllegalStateException("a failed hint");
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    return handler.apply(instruction, context);
  }

  @Override
  public void endBlock(BlockContext context) {
    hook.accept(context);
  }
}
