package org.zinnia.tierlog.protocol.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;

/**
 * The agents that the genesis or governance has assigned, in the ledger's settings. Immutable.
 *
 * <pre>
 * agents.MEMBER = NAME[@CURRENCY][=INDEX];...
 * </pre>
 *
 * <p>The defaults are the default currency and index 0. A recorded configuration cannot be refused,
 * so an invalid entry, and an agent that two members have, is ignored and listed in {@link
 * #listErrors}.
 */
public final class GovernedAgents {
  public static final String SETTING_PREFIX = "agents.";

  private static final Pattern SETTING_NAME =
      Pattern.compile(Pattern.quote(SETTING_PREFIX) + "(0|[1-9][0-9]{0,2})");
  private static final Pattern ENTRY =
      Pattern.compile("([^@=]+)(?:@([A-Za-z]{3}))?(?:=([0-9]{1,9}))?");
  private static final String SEPARATOR = ";";

  private final @Nullable CurrencyCode defaultCurrency;
  private final Map<String, AgentHolder> holders = new HashMap<>();
  private final List<String> errors = new ArrayList<>();

  public GovernedAgents(Map<String, String> settings) {
    String code = settings.getOrDefault(ApplicationSpec.DEFAULT_CURRENCY, "");
    defaultCurrency = code.matches("[A-Za-z]{3}") ? CurrencyCode.parse(code) : null;
    Set<String> ambiguousNames = new HashSet<>();
    new TreeMap<>(settings)
        .forEach(
            (name, value) -> {
              if (name.startsWith(SETTING_PREFIX)) {
                for (String entry : value.split(SEPARATOR, -1)) {
                  try {
                    addEntry(parseMember(name), entry.strip(), ambiguousNames);
                  } catch (IllegalArgumentException e) {
                    errors.add("setting " + name + ": " + e.getMessage());
                  }
                }
              }
            });
    holders.keySet().removeAll(ambiguousNames);
  }

  private static int parseMember(String settingName) {
    Matcher matcher = SETTING_NAME.matcher(settingName);
    Checks.checkArgument(
        matcher.matches(), "the name must be %s and a member's id", SETTING_PREFIX);
    return Integer.parseInt(matcher.group(1));
  }

  private void addEntry(int member, String entry, Set<String> ambiguousNames) {
    Matcher matcher = ENTRY.matcher(entry);
    Checks.checkArgument(
        matcher.matches(), "an entry is \"%s\", expected NAME[@CURRENCY][=INDEX]", entry);
    if (defaultCurrency == null) {
      throw new IllegalArgumentException(
          "an agent needs the setting " + ApplicationSpec.DEFAULT_CURRENCY);
    }
    String name = AgentId.parseName(matcher.group(1));
    CurrencyCode currency =
        matcher.group(2) == null ? defaultCurrency : CurrencyCode.parse(matcher.group(2));
    AgentHolder earlier = holders.getOrDefault(name, new AgentHolder(member, Map.of(), List.of()));
    if (earlier.member() != member || earlier.initialIndexes().containsKey(currency)) {
      ambiguousNames.add(name);
      throw new IllegalArgumentException(
          "agent %s is listed a second time, first for member %d"
              .formatted(name, earlier.member()));
    }
    Map<CurrencyCode, Integer> indexes = new HashMap<>(earlier.initialIndexes());
    indexes.put(currency, matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3)));
    holders.put(name, new AgentHolder(member, indexes, List.of()));
  }

  /** Returns the settings that assign exactly {@code holders}, which are by name. */
  public static SortedMap<String, String> formatSettings(
      Map<String, AgentHolder> holders, CurrencyCode defaultCurrency) {
    SortedMap<String, String> settings = new TreeMap<>();
    new TreeMap<>(holders)
        .forEach(
            (name, holder) -> {
              for (CurrencyCode currency : holder.listCurrencies()) {
                int index = holder.initialIndexes().getOrDefault(currency, 0);
                settings.merge(
                    SETTING_PREFIX + holder.member(),
                    name
                        + (currency.equals(defaultCurrency) ? "" : "@" + currency)
                        + (index == 0 ? "" : "=" + index),
                    (first, second) -> first + SEPARATOR + second);
              }
            });
    return settings;
  }

  /** Returns null unless the settings name it, and there is then no agent. */
  public @Nullable CurrencyCode getDefaultCurrency() {
    return defaultCurrency;
  }

  /** Returns the holders by name, in no defined order. */
  public Map<String, AgentHolder> getHolders() {
    return Collections.unmodifiableMap(holders);
  }

  public List<String> listErrors() {
    return List.copyOf(errors);
  }
}
