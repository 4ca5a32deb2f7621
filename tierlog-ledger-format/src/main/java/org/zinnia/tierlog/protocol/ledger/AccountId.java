package org.zinnia.tierlog.protocol.ledger;

import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** One of a member's accounts. Indexes count from 0. */
public record AccountId(int member, int index) implements Encodable {
  /** Above the index of every real account. */
  private static final int ISSUANCE_INDEX = 999_999_999;

  private static final Pattern TEXT_FORM = Pattern.compile("[0-9]{1,9}:[0-9]{1,9}");

  public AccountId {
    Checks.checkRange("member", member, 0, Limits.MAX_MEMBERS - 1);
    Checks.checkRange("account index", index, 0, Integer.MAX_VALUE);
  }

  /** Returns whether the constructor accepts these fields. */
  public static boolean isValid(int member, int index) {
    return member >= 0 && member < Limits.MAX_MEMBERS && index >= 0;
  }

  /** Returns the id that statements show as the other side when {@code issuer} funds or defunds. */
  public static AccountId createIssuance(int issuer) {
    return new AccountId(issuer, ISSUANCE_INDEX);
  }

  public static AccountId decode(Decoder decoder) {
    return new AccountId(decoder.readInt(), decoder.readInt());
  }

  /** Parses {@code member:index}. */
  public static AccountId parse(String text) {
    Checks.checkArgument(
        TEXT_FORM.matcher(text).matches(), "account is \"%s\", expected member:index", text);
    int colon = text.indexOf(':');
    return new AccountId(
        Integer.parseInt(text.substring(0, colon)), Integer.parseInt(text.substring(colon + 1)));
  }

  /** Rejects an account that no current or removed member can have in the latest known epoch. */
  public void checkExists(EpochChain epochs) {
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    Checks.checkRange(
        "the member of account " + this, member, 0, configuration.memberships().size() - 1);
    int accountCount = configuration.getMember(member).accountCount();
    Checks.checkArgument(
        index < accountCount || ApplicationHistory.create(epochs).mayHaveAddedRows(),
        "account %s does not exist: member %d has %d accounts",
        this,
        member,
        accountCount);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(member).writeInt(index);
  }

  @Override
  public String toString() {
    return member + ":" + index;
  }
}
