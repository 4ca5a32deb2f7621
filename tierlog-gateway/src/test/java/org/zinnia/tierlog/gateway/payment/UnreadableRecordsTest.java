package org.zinnia.tierlog.gateway.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.gateway.payment.Payments.createDatedKey;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.OUTCOME_UNKNOWN;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.REPLAYED;
import static org.zinnia.tierlog.gateway.payment.SubmitResult.Status.SAVED;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bug 1501: a gateway has lost its table, and the key that decrypts its records. */
class UnreadableRecordsTest {
  private static final StreamSet STREAMS = new StreamSet(ModelLog.MEMBER, 256, 2, 1024);
  private static final MessageCipher CIPHER_WITHOUT_KEY =
      new MessageCipher(List.of(), () -> Payments.CONFIGURATION);

  private final ModelLog log = new ModelLog();

  @Test
  void paysNoKeyAgainAndKnowsEachOnceTheKeyIsBack() {
    List<String> keys = IntStream.range(0, 5000).mapToObj(number -> "key-" + number).toList();
    assertThat(submitKeys(startProcess(new MemoryKeyTable(), Payments.CIPHER), keys))
        .containsOnly(SAVED);
    MemoryKeyTable table = new MemoryKeyTable();

    assertThat(submitKeys(startProcess(table, CIPHER_WITHOUT_KEY), keys))
        .containsOnly(OUTCOME_UNKNOWN);
    assertThat(table.getGap().orElseThrow().ranges()).hasSize(STREAMS.streamCount());

    assertThat(submitKeys(startProcess(table, Payments.CIPHER), keys)).containsOnly(REPLAYED);
    assertThat(table.getGap()).isEmpty();
    assertThat(log.listPaidKeys()).hasSameSizeAs(keys);
  }

  @Test
  void acceptsOnlyADatedKeyThatNoUnreadableRecordCanHave() {
    String latestKey = createDatedKey(log.timeMs + DatedKeys.MAX_CLOCK_SKEW.toMillis(), 1);
    assertThat(submitKeys(startProcess(new MemoryKeyTable(), Payments.CIPHER), List.of(latestKey)))
        .containsExactly(SAVED);
    log.timeMs += Duration.ofMinutes(6).toMillis();

    ModelProcess process = startProcess(new MemoryKeyTable(), CIPHER_WITHOUT_KEY);

    assertThat(submitKeys(process, List.of(latestKey, createDatedKey(log.timeMs, 2))))
        .containsExactly(OUTCOME_UNKNOWN, SAVED);
  }

  private ModelProcess startProcess(MemoryKeyTable table, MessageCipher cipher) {
    ModelProcess process = new ModelProcess(log, table, new Random(1));
    process.hasExactSequences = true;
    process.start(new KeyIndex(process, STREAMS, table, cipher, Duration.ofHours(1)));
    return process;
  }

  private static List<SubmitResult.Status> submitKeys(ModelProcess process, List<String> keys) {
    var results =
        process
            .trySubmit(keys.stream().map(key -> Payments.createPayment(key, 1)).toList())
            .orElseThrow();
    process.drainSubmissions();
    return results.stream().map(result -> result.join().status()).toList();
  }
}
