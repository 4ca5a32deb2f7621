package org.zinnia.tierlog.protocol.ledger.proof;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * The ledger's answer to an {@link AccountRange}. Its two forms have different kinds of leaves, so
 * neither verifies against a state of the other's protocol versions.
 */
public sealed interface AccountsProof extends Encodable permits BalancePageProof, AccountRowsProof {
  /**
   * All accounts in a non-empty prefix of a range.
   *
   * @param remainder the rest of the range, or null if there is none
   */
  record Result(List<Account> accounts, @Nullable AccountRange remainder) {}

  static AccountsProof decode(Decoder decoder) {
    AccountRowsProof rows = decoder.readExtension(AccountRowsProof::decodeFields);
    return rows != null ? rows : BalancePageProof.decode(decoder);
  }

  /**
   * Returns the accounts of {@code range} in the state with {@code applicationDigest}.
   *
   * @throws InvalidProofException if this proof does not show them
   */
  Result verifyAccounts(AccountRange range, Hash applicationDigest);
}
