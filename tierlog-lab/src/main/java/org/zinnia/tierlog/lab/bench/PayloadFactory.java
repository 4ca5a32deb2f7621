package org.zinnia.tierlog.lab.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Derives a valid transfer from {@code (seed, member, key)}. The payer is a uniformly drawn account
 * of the member, the payee's member and account are Zipf-distributed, and the attachment is random.
 * Thread-safe.
 */
public final class PayloadFactory implements PayloadSource {
  private static final int MAX_AMOUNT = 100;

  private final long seed;
  private final List<Integer> accountCounts;
  private final ZipfDistribution payeeMembers;
  private final List<ZipfDistribution> payeeAccounts;

  /** Creates a factory for members that own {@code accountCounts} accounts. */
  public PayloadFactory(List<Integer> accountCounts, double zipfExponent, long seed) {
    Checks.checkArgument(
        !accountCounts.contains(0), "member %d has no ledger account", accountCounts.indexOf(0));
    this.seed = seed;
    this.accountCounts = List.copyOf(accountCounts);
    payeeMembers = new ZipfDistribution(accountCounts.size(), zipfExponent);
    Map<Integer, ZipfDistribution> distributionsByCount = new HashMap<>();
    accountCounts.forEach(
        count ->
            distributionsByCount.computeIfAbsent(
                count, _ -> new ZipfDistribution(count, zipfExponent)));
    payeeAccounts = accountCounts.stream().map(distributionsByCount::get).toList();
  }

  @Override
  public Bytes createPayload(TraceRow row) {
    SplittableRandom random =
        new SplittableRandom(mixSeed(mixSeed(mixSeed(0, seed), row.member()), row.key()));
    AccountId payer = new AccountId(row.member(), random.nextInt(accountCounts.get(row.member())));
    int payeeMember = payeeMembers.drawRank(random);
    AccountId payee = new AccountId(payeeMember, payeeAccounts.get(payeeMember).drawRank(random));
    long amount = 1L + random.nextInt(MAX_AMOUNT);
    byte[] attachment = new byte[row.payloadBytes() - Transfer.HEADER_BYTES];
    random.nextBytes(attachment);
    return new Transfer(payer, payee, amount, Bytes.wrap(attachment)).toBytes();
  }

  private static long mixSeed(long state, long value) {
    return new SplittableRandom(state ^ value).nextLong();
  }
}
