package org.zinnia.tierlog.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;

/** History must replay, so the validation accepts exactly what the records' constructors do. */
class LedgerEncodingTest {
  private static final int MAX_PARSING_BYTES = 500;
  private static final CurrencyCode EUR = CurrencyCode.parse("EUR");
  private static final AccountId ACCOUNT = new AccountId(1, 2);

  static List<LedgerInstruction> listInstructions() {
    Leg leg = new Leg(ACCOUNT, new AccountId(2, 0), 1, EUR);
    List<Leg> legs = List.of(leg, leg, new Leg(leg.payee(), ACCOUNT, Long.MAX_VALUE, EUR));
    return List.of(
        new LedgerInstruction.OpenAccount(ACCOUNT, EUR),
        new LedgerInstruction.CloseAccount(ACCOUNT),
        new LedgerInstruction.Fund(ACCOUNT, 1, EUR),
        new LedgerInstruction.Defund(ACCOUNT, 1, EUR),
        new LedgerInstruction.LinkedTransfers(0, legs),
        new LedgerInstruction.LinkedTransfers(0, Collections.nCopies(Leg.MAX_COUNT, leg)),
        new LedgerInstruction.Reserve(Transfer.NO_EXPIRY, legs),
        new LedgerInstruction.PostReservation(0, legs),
        new LedgerInstruction.VoidReservation(0),
        new LedgerInstruction.AgentPayment(
            0,
            leg,
            new PaymentAgents(new AgentId("AAAADEFFXXY", ""), new AgentId("B", "CHSIC:2 0"))),
        new LedgerInstruction.AssignAgent("A", AgentRow.NO_MEMBER),
        new LedgerInstruction.ChooseAgentAccount(
            "A".repeat(AgentId.MAX_NAME_LENGTH), ACCOUNT, EUR));
  }

  @ParameterizedTest
  @MethodSource("listInstructions")
  void everyTruncationAndChangedByteIsJudgedAsByTheConstructors(LedgerInstruction instruction) {
    Bytes valid = instruction.toBytes();
    assertThat(LedgerInstruction.tryParse(valid)).isEqualTo(instruction);
    for (int offset = LedgerInstruction.PREFIX.getLength(); offset < valid.getLength(); offset++) {
      assertThat(LedgerInstruction.tryParse(valid.slice(0, offset))).isNull();
      for (int value = 0; value < 256; value++) {
        byte[] changed = valid.toArray();
        changed[offset] = (byte) value;
        Bytes bytes = Bytes.wrap(changed);

        assertThat(LedgerInstruction.tryParse(bytes)).isEqualTo(decodeByConstructors(bytes));
      }
    }
  }

  /** Bug 1046. Allocated bytes stand for the work, since they hardly depend on the machine. */
  @Test
  void truncatedInstructionCreatesNoStackTrace() {
    Bytes valid = new LedgerInstruction.VoidReservation(0).toBytes();
    Bytes truncated = valid.slice(0, valid.getLength() - 1);
    // The first calls load classes.
    List.of(valid, truncated).forEach(LedgerEncodingTest::measureParsing);

    assertThat(measureParsing(truncated)).isLessThan(MAX_PARSING_BYTES);
  }

  private static long measureParsing(Bytes instruction) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = LedgerInstruction.tryParse(instruction);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static LedgerInstruction decodeByConstructors(Bytes instruction) {
    Decoder in = new Decoder(instruction);
    in.skipBytes(LedgerInstruction.PREFIX.getLength());
    try {
      return switch (in.readByte()) {
        case 0 -> new LedgerInstruction.OpenAccount(AccountId.decode(in), CurrencyCode.decode(in));
        case 1 -> new LedgerInstruction.CloseAccount(AccountId.decode(in));
        case 2 ->
            new LedgerInstruction.Fund(
                AccountId.decode(in), in.readLong(), CurrencyCode.decode(in));
        case 3 ->
            new LedgerInstruction.Defund(
                AccountId.decode(in), in.readLong(), CurrencyCode.decode(in));
        case 4 -> new LedgerInstruction.LinkedTransfers(in.readLong(), Leg.decodeList(in));
        case 5 -> new LedgerInstruction.Reserve(in.readLong(), Leg.decodeList(in));
        case 6 -> new LedgerInstruction.PostReservation(in.readLong(), Leg.decodeList(in));
        case 7 -> new LedgerInstruction.VoidReservation(in.readLong());
        case 8 ->
            new LedgerInstruction.AgentPayment(
                in.readLong(), Leg.decode(in), PaymentAgents.decode(in));
        case 9 -> new LedgerInstruction.AssignAgent(in.readString(1000), in.readInt());
        case 10 ->
            new LedgerInstruction.ChooseAgentAccount(
                in.readString(1000), AccountId.decode(in), CurrencyCode.decode(in));
        default -> null;
      };
    } catch (DecodeException | IllegalArgumentException _) {
      return null;
    }
  }
}
