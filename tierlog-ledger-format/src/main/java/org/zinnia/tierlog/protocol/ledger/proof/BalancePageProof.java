package org.zinnia.tierlog.protocol.ledger.proof;

import java.util.stream.IntStream;
import javax.xml.transform.Result;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.BalancePage;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/** Proves accounts before {@link ProtocolVersion#APPLICATIONS}. */
public record BalancePageProof(BalancePage page, MerkleProof path) implements AccountsProof {
  public static BalancePageProof decode(Decoder decoder) {
    return new BalancePageProof(BalancePage.decode(decoder), MerkleProof.decode(decoder));
  }

  /**
   * Returns what a certified {@link StateSummary#applicationDigest} must equal for the page to
   * hold.
   */
  public Hash computeApplicationDigest() {
    return path.computeRoot(page.computeLeafHash());
  }

  /** A page cannot prove absence, so the remainder may exceed the member's configured accounts. */
  @Override
  public Result verifyAccounts(AccountRange range, Hash applicationDigest) {
    InvalidProofException.checkProof(
        computeApplicationDigest().equals(applicationDigest),
        "the balances do not lead to the certified application digest");
    AccountId first = new AccountId(range.member(), range.firstIndex());
    InvalidProofException.checkProof(
        page.containsAccount(first), "the balances omit account %s", first);
    int lastIndex =
        Math.min(range.lastIndex(), page.firstAccount().index() + page.balances().size() - 1);
    return new Result(
        IntStream.rangeClosed(first.index(), lastIndex)
            .mapToObj(index -> new AccountId(range.member(), index))
            .map(id -> new Account(id, null, page.getBalance(id), 0, false))
            .toList(),
        range.selectAfter(lastIndex));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(page).write(path);
  }
}
