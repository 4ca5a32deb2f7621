package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.LogEntry;

/** Checks gateways' final answers against a {@link ModelLog}. */
final class AnswerChecker {
  /** The state of the log when a request starts. */
  record Start(int logSize) {}

  /** One payment of one request. */
  static final class Attempt {
    private final Payment payment;
    private final Start start;
    boolean isRefused;

    private Attempt(Payment payment, Start start) {
      this.payment = payment;
      this.start = start;
    }
  }

  private final ModelLog log;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Set<Long> savedIndexes = new HashSet<>();

  AnswerChecker(ModelLog log) {
    this.log = log;
  }

  Start recordStart() {
    return new Start(log.entries.size());
  }

  Attempt recordAttempt(Payment payment) {
    attempts.add(new Attempt(payment, recordStart()));
    return attempts.getLast();
  }

  /** Forgets the requests before a truncation of the log, except as the origin of what remains. */
  void recordTruncation() {
    savedIndexes.clear();
    attempts.replaceAll(attempt -> new Attempt(attempt.payment, new Start(0)));
  }

  void checkResult(Attempt attempt, SubmitResult result) {
    String key = attempt.payment.idempotencyKey();
    if (result.status() == SubmitResult.Status.OUTCOME_UNKNOWN) {
      checkOutcomeUnknown(key);
      return;
    }
    checkFound(key, attempt.start, result.id(), result.index());
    LogEntry entry = log.entries.get((int) result.index());
    assertThat(result.status() == SubmitResult.Status.CONFLICT)
        .as("whether %s is a conflict", result)
        .isEqualTo(!attempt.payment.equals(parsePayment(entry)));
    if (result.status() == SubmitResult.Status.SAVED) {
      assertThat(listOrigins(entry)).as("origins of %s", result).contains(attempt);
      assertThat(savedIndexes.add(result.index())).as("%s is the first", result).isTrue();
    } else if (result.status() == SubmitResult.Status.REPLAYED) {
      assertThat(listOrigins(entry))
          .as("origins of %s", result)
          .anyMatch(origin -> !origin.equals(attempt));
    }
  }

  void checkFound(String key, Start start, InstructionId id, long index) {
    List<LogEntry> entries = listEntries(key);
    assertThat(entries)
        .as("payments of %s, reported at index %d", key, index)
        .anyMatch(entry -> entry.index() == index && entry.id().equals(id))
        .noneMatch(entry -> index < entry.index() && entry.index() < start.logSize());
  }

  void checkUnknown(String key, Start start) {
    assertThat(listEntries(key))
        .as("payments of the unknown %s", key)
        .noneMatch(entry -> entry.index() < start.logSize());
  }

  void checkOutcomeUnknown(String key) {
    assertThat(log.hasCutoffAbove(key)).as("whether a cutoff above %s is ordered", key).isTrue();
  }

  /** No key is paid twice, and no refused payment at all. */
  void checkLog() {
    assertThat(log.listPaidKeys()).doesNotHaveDuplicates();
    for (LogEntry entry : log.entries) {
      Payment payment = parsePayment(entry);
      if (payment != null) {
        assertThat(listOrigins(entry)).as("unrefused requests for %s", payment).isNotEmpty();
      }
    }
  }

  private List<Attempt> listOrigins(LogEntry entry) {
    Payment payment = parsePayment(entry);
    return attempts.stream()
        .filter(
            attempt ->
                !attempt.isRefused
                    && attempt.start.logSize() <= entry.index()
                    && attempt.payment.equals(payment))
        .toList();
  }

  private List<LogEntry> listEntries(String key) {
    return log.entries.stream()
        .filter(entry -> parsePayment(entry) != null)
        .filter(entry -> parsePayment(entry).idempotencyKey().equals(key))
        .toList();
  }

  private static Payment parsePayment(LogEntry entry) {
    return entry.id().stream() == StreamSet.GENERATION_STREAM
        ? null
        : Payments.readRecord(entry).orElseThrow().payment();
  }
}
