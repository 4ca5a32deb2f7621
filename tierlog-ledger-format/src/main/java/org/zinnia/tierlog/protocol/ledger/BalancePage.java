package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.merkle.LeafKind;

/**
 * The balances of consecutive accounts of one member: a leaf under {@link
 * StateSummary#applicationDigest}. The leaf names its accounts, so a verifier need not trust its
 * position in the tree.
 *
 * <pre>
 * member (4) | first account index (4) | account count (4) | for each account: balance (8)
 * </pre>
 */
public record BalancePage(AccountId firstAccount, List<Long> balances) implements Encodable {
  /** Every page of a member but its last has this many accounts. */
  public static final int MAX_ACCOUNTS = 256;

  public static final int HEADER_BYTES = 12;

  public BalancePage {
    Checks.checkRange("account count of a page", balances.size(), 1, MAX_ACCOUNTS);
    balances = List.copyOf(balances);
  }

  public static BalancePage decode(Decoder decoder) {
    return new BalancePage(
        AccountId.decode(decoder), decoder.readList(MAX_ACCOUNTS, Decoder::readLong));
  }

  public boolean containsAccount(AccountId account) {
    int offset = account.index() - firstAccount.index();
    return account.member() == firstAccount.member() && offset >= 0 && offset < balances.size();
  }

  public long getBalance(AccountId account) {
    Checks.checkArgument(
        containsAccount(account),
        "account %s is not in the page that starts at %s",
        account,
        firstAccount);
    return balances.get(account.index() - firstAccount.index());
  }

  public Hash computeLeafHash() {
    return LeafKind.STATE_PAGE.hashLeaf(toBytes());
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(firstAccount).writeList(balances, Encoder::writeLong);
  }
}
