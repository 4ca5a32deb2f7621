package example.queue;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester.Submission;

/** Builds configurations and instructions. */
final class QueueFixture {
  private QueueFixture() {}

  static ApplicationConfiguration createConfiguration(
      int memberCount, int accountCount, long balance) {
    MemberInfo member =
        new MemberInfo(
            "bank",
            true,
            List.of(),
            Map.of(
                MemberInfo.ACCOUNT_COUNT,
                "" + accountCount,
                MemberInfo.OPENING_BALANCE,
                "" + balance));
    return new ApplicationConfiguration(
        Collections.nCopies(memberCount, member), Map.of("cut_off", "17:00"));
  }

  static String findOutcomeName(int code) {
    return QueueSchema.SCHEMA.outcomes().stream()
        .filter(outcome -> outcome.code() == code)
        .findAny()
        .orElseThrow()
        .name();
  }

  static long createAccount(int member, int index) {
    return ((long) member << Integer.SIZE) | index;
  }

  static Submission createPayment(long payer, long payee, long amount) {
    return new Submission(
        QueuePayment.getMember(payer),
        Bytes.wrap(
            ByteBuffer.allocate(25)
                .put(QueueApplication.PAY)
                .putLong(payer)
                .putLong(payee)
                .putLong(amount)
                .array()));
  }

  static Submission createLimit(int member, int counterparty, long limit) {
    return new Submission(
        member,
        Bytes.wrap(
            ByteBuffer.allocate(13)
                .put(QueueApplication.SET_LIMIT)
                .putInt(counterparty)
                .putLong(limit)
                .array()));
  }

  static Submission createCancellation(long account, long id) {
    return new Submission(
        QueuePayment.getMember(account),
        Bytes.wrap(
            ByteBuffer.allocate(17)
                .put(QueueApplication.CANCEL)
                .putLong(account)
                .putLong(id)
                .array()));
  }
}
