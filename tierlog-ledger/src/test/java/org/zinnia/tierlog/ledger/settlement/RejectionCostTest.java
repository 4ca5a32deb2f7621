package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.ledger.settlement.ReferenceLedger.EUR;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

/** A member is charged the mean time of its recent instructions, so short ones must cost alike. */
class RejectionCostTest {
  private static final Leg LEG = new Leg(new AccountId(0, 0), new AccountId(1, 0), 1, EUR);
  private static final int STRANGER = 2;
  private static final int INSTRUCTION_COUNT = 2000;

  private final ApplicationTester tester =
      new ApplicationTester(
          new SettlementFactory(),
          new ApplicationConfiguration(
              Collections.nCopies(
                  3,
                  new MemberInfo(
                      "bank",
                      true,
                      List.of(),
                      Map.of(MemberInfo.ACCOUNT_COUNT, "1", MemberInfo.OPENING_BALANCE, "1000"))),
              Map.of("default_currency", "EUR")),
          Duration.ofMinutes(2));

  /** Allocated bytes stand for the work, since they hardly depend on the machine. */
  @Test
  void strangersVoidOfALargeReservationCostsAboutAsMuchAsAnUnknownOne() {
    reserveManyLegs();

    long unknownBytes = measureVoids(1, Outcome.UNKNOWN_RESERVATION);
    long strangerBytes = measureVoids(0, Outcome.NOT_PARTY);

    assertThat(strangerBytes).isLessThan(2 * unknownBytes);
  }

  @Test
  void shortPostOfALargeReservationCostsAboutAsMuchAsOfAnUnknownOne() {
    reserveManyLegs();

    long unknownBytes =
        measureInstructions(
            0,
            new LedgerInstruction.PostReservation(1, List.of(LEG)).toBytes(),
            Outcome.UNKNOWN_RESERVATION);
    long mismatchBytes =
        measureInstructions(
            0,
            new LedgerInstruction.PostReservation(0, List.of(LEG)).toBytes(),
            Outcome.RESERVATION_MISMATCH);

    assertThat(mismatchBytes).isLessThan(2 * unknownBytes);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1046: until a member's times are measured, lanes charge it only for its bytes",
      withExceptions = AssertionError.class)
  void shortInstructionsCostAboutAsMuchForEachByteAsPayments() {
    Bytes payment =
        new Transfer(LEG.payer(), LEG.payee(), Long.MAX_VALUE, Bytes.wrap(new byte[375])).toBytes();
    Bytes shortInstruction = Bytes.wrap(new byte[1]);

    long paymentBytes = measureInstructions(0, payment, Outcome.INSUFFICIENT_FUNDS);
    long shortBytes = measureInstructions(0, shortInstruction, Outcome.MALFORMED);

    assertThat(shortBytes / (Integer.BYTES + shortInstruction.getLength()))
        .isLessThan(2 * paymentBytes / (Integer.BYTES + payment.getLength()));
  }

  private void reserveManyLegs() {
    Bytes reserve =
        new LedgerInstruction.Reserve(Limits.MAX_COUNTER, Collections.nCopies(64, LEG)).toBytes();
    tester.executeBlock(1, List.of(new ApplicationTester.Submission(0, reserve)));
  }

  private long measureVoids(long reservationId, Outcome expected) {
    return measureInstructions(
        STRANGER, new LedgerInstruction.VoidReservation(reservationId).toBytes(), expected);
  }

  private long measureInstructions(int member, Bytes instruction, Outcome expected) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<ApplicationTester.Submission> submissions =
        Collections.nCopies(
            INSTRUCTION_COUNT, new ApplicationTester.Submission(member, instruction));
    long startBytes = threads.getTotalThreadAllocatedBytes();
    Outcome outcome =
        Outcome.fromCode(tester.executeBlock(1, submissions).outcomeCodes().getByte(0));
    Checks.checkState(outcome == expected, "the outcome is %s, expected %s", outcome, expected);
    return threads.getTotalThreadAllocatedBytes() - startBytes;
  }
}
