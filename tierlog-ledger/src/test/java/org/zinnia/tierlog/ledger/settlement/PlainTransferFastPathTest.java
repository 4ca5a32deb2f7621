package org.zinnia.tierlog.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

class PlainTransferFastPathTest {
  private static final int MEMBER_COUNT = 4;
  private static final int ACCOUNT_COUNT = 600;
  private static final int REMOVED_MEMBER = 3;
  private static final long MAX_COMPACT_AMOUNT = (1L << 47) - 1;

  private final Set<Outcome> seenOutcomes = EnumSet.noneOf(Outcome.class);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void outcomesEventsAndDigestsEqualThoseOfTransactions(int seed) {
    Random random = new Random(seed);
    ApplicationRuntime fast = startRuntime();
    ApplicationRuntime general = startRuntime();
    long logSize = 0;

    for (int height = 1; height <= 400; height++) {
      int member = random.nextInt(MEMBER_COUNT);
      long timestampMs = height;
      List<Bytes> payloads =
          Stream.generate(() -> drawPayload(random, member, timestampMs))
              .limit(random.nextInt(100))
              .toList();
      List<Instruction> instructions = new ArrayList<>();
      for (Bytes payload : payloads) {
        instructions.add(
            new Instruction(logSize + instructions.size(), member, payload.asByteBuffer()));
      }
      fast.beginBlock(timestampMs, logSize + payloads.size());
      general.beginBlock(timestampMs, logSize + payloads.size());
      StateSnapshot earlier = height % 4 == 0 ? fast.createSnapshot() : StateSnapshot.EMPTY;
      List<String> earlierChunks = earlier.listChunks().stream().map(Bytes::toHex).toList();

      byte[] codes = fast.executeRun(logSize, member, payloads);

      assertThat(codes).isEqualTo(general.executeInstructions(instructions));
      assertThat(fast.endBlock()).isEqualTo(general.endBlock());
      assertThat(earlier.listChunks()).map(Bytes::toHex).isEqualTo(earlierChunks);
      for (byte code : codes) {
        seenOutcomes.add(Outcome.fromCode(code));
      }
      logSize += payloads.size();
      if (height == 300) {
        fast.applyConfiguration(createConfiguration(false));
        general.applyConfiguration(createConfiguration(false));
      }
    }

    assertThat(fast.createSnapshot().getDigest()).isEqualTo(general.createSnapshot().getDigest());
    assertThat(seenOutcomes)
        .contains(
            Outcome.SETTLED,
            Outcome.MALFORMED,
            Outcome.NOT_PAYER_MEMBER,
            Outcome.EXPIRED,
            Outcome.UNKNOWN_ACCOUNT,
            Outcome.CURRENCY_MISMATCH,
            Outcome.UNREADABLE_MESSAGE,
            Outcome.INSUFFICIENT_FUNDS);
  }

  private static ApplicationRuntime startRuntime() {
    ApplicationRuntime runtime =
        new ApplicationRuntime(
            new SettlementFactory(),
            createConfiguration(true),
            StateSnapshot.EMPTY,
            (_, exception) -> {
              throw new AssertionError(exception);
            });
    runtime.applyConfiguration(createConfiguration(true));
    return runtime;
  }

  /** Member 1's balances outgrow the compact encoding. */
  private static ApplicationConfiguration createConfiguration(boolean hasAllMembers) {
    return new ApplicationConfiguration(
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(
                id ->
                    new MemberInfo(
                        "bank",
                        hasAllMembers || id != REMOVED_MEMBER,
                        List.of(),
                        Map.of(
                            MemberInfo.ACCOUNT_COUNT,
                            Integer.toString(ACCOUNT_COUNT),
                            MemberInfo.OPENING_BALANCE,
                            Long.toString(id == 1 ? MAX_COMPACT_AMOUNT - 60 : 100))))
            .toList(),
        Map.of("default_currency", "EUR", "issuer.USD", "0"));
  }

  private static Bytes drawPayload(Random random, int member, long timestampMs) {
    int variant = random.nextInt(80);
    AccountId payer = drawAccount(random, variant == 0 ? random.nextInt(MEMBER_COUNT) : member);
    AccountId payee = variant == 1 ? payer : drawAccount(random, random.nextInt(MEMBER_COUNT));
    if (variant == 2) {
      return new LedgerInstruction.OpenAccount(
              new AccountId(member, ACCOUNT_COUNT + random.nextInt(2)), CurrencyCode.parse("USD"))
          .toBytes();
    }
    // A message with an empty key and no recipient.
    Bytes attachment =
        variant == 3 ? Bytes.encodeUtf8("TLG1M" + "\0".repeat(12) + "\1\0") : Bytes.EMPTY;
    long expiresAtMs =
        random.nextBoolean() ? Transfer.NO_EXPIRY : timestampMs + (variant == 4 ? -1 : 0);
    byte[] encoding =
        new Transfer(payer, payee, random.nextInt(1, 20), attachment, expiresAtMs)
            .toBytes()
            .toArray();
    switch (variant) {
      case 5, 6, 7 -> encoding[random.nextInt(encoding.length)] = (byte) random.nextInt(-2, 3);
      case 8 -> Arrays.fill(encoding, Transfer.AMOUNT_OFFSET, Transfer.HEADER_BYTES, (byte) 0);
      default -> {}
    }
    return Bytes.wrap(encoding, 0, variant == 9 ? encoding.length - 1 : encoding.length);
  }

  private static AccountId drawAccount(Random random, int member) {
    return new AccountId(member, random.nextInt(ACCOUNT_COUNT + 4));
  }
}
