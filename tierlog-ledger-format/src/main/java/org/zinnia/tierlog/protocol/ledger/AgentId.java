package org.zinnia.tierlog.protocol.ledger;

import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * A bank as a payment names it. Both names are results of {@link #normalizeName}.
 *
 * @param name its name in the {@link AgentDirectory}, such as a BIC
 * @param alias a second name that the message gives it, which no other member may hold; or ""
 */
public record AgentId(String name, String alias) implements Encodable {
  public static final int MAX_NAME_LENGTH = 63;

  private static final Pattern HEAD_OFFICE_BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}XXX");
  private static final int SHORT_BIC_LENGTH = 8;

  public AgentId {
    checkName(name);
    if (!alias.isEmpty()) {
      checkName(alias);
    }
  }

  static AgentId decode(Decoder decoder) {
    return new AgentId(decoder.readString(MAX_NAME_LENGTH), decoder.readString(MAX_NAME_LENGTH));
  }

  /** Converts ASCII letters to upper case, and removes the {@code XXX} of a head office's BIC. */
  public static String normalizeName(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'a' && characters[index] <= 'z') {
        characters[index] = Character.toUpperCase(characters[index]);
      }
    }
    String name = new String(characters);
    return isHeadOfficeBic(name) ? name.substring(0, SHORT_BIC_LENGTH) : name;
  }

  /** Normalizes and checks a name that a user has typed. */
  public static String parseName(String text) {
    String name = normalizeName(text.strip());
    checkName(name);
    return name;
  }

  /** Returns whether the directory can list {@code name}, which must be normalized. */
  public static boolean isValidName(String name) {
    for (int index = 0; index < name.length(); index++) {
      char c = name.charAt(index);
      // The last three are the separators of GovernedAgents.
      if (c < ' ' || c > '~' || (c >= 'a' && c <= 'z') || c == ';' || c == '@' || c == '=') {
        return false;
      }
    }
    return !name.isEmpty()
        && name.length() <= MAX_NAME_LENGTH
        && name.equals(name.strip())
        && !isHeadOfficeBic(name);
  }

  static void checkName(String name) {
    Checks.checkArgument(
        isValidName(name),
        "agent is \"%s\", expected a normalized name of 1 to %d printable ASCII characters without ; @ or =",
        name,
        MAX_NAME_LENGTH);
  }

  private static boolean isHeadOfficeBic(String name) {
    return name.endsWith("XXX") && HEAD_OFFICE_BIC.matcher(name).matches();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeString(name).writeString(alias);
  }
}
