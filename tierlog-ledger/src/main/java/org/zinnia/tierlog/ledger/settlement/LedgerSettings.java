package org.zinnia.tierlog.ledger.settlement;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;

/**
 * The ledger's view of the application settings. An invalid setting is ignored and listed in {@link
 * #listErrors}, since a recorded configuration cannot be refused. Immutable.
 */
final class LedgerSettings {
  static final String DEFAULT_CURRENCY = ApplicationSpec.DEFAULT_CURRENCY;

  private static final String ISSUER_PREFIX = "issuer.";
  private static final String OPERATOR = "operator";
  private static final String MAX_ACCOUNTS = "max_accounts_per_member";
  private static final String MAX_RESERVED_LEGS = "max_reserved_legs_per_member";

  private final Map<CurrencyCode, Integer> issuers = new HashMap<>();
  private final List<String> errors = new ArrayList<>();
  private final int activeMemberCount;
  private final GovernedAgents agents;
  private @Nullable CurrencyCode defaultCurrency;
  private @Nullable Integer operator;
  private int maxAccountCount = 1 << 16;
  private int maxReservedLegCount = 1 << 14;

  LedgerSettings(ApplicationConfiguration configuration) {
    activeMemberCount =
        (int) Math.max(1, configuration.members().stream().filter(MemberInfo::isActive).count());
    for (Map.Entry<String, String> setting : configuration.settings().entrySet()) {
      try {
        parseSetting(setting.getKey(), setting.getValue(), configuration.members().size());
      } catch (IllegalArgumentException e) {
        errors.add("setting " + setting.getKey() + ": " + e.getMessage());
      }
    }
    agents = new GovernedAgents(configuration.settings());
    errors.addAll(agents.listErrors());
    agents.getHolders().values().stream()
        .map(AgentHolder::member)
        .filter(member -> member >= configuration.members().size())
        .distinct()
        .sorted()
        .forEach(
            member ->
                errors.add(
                    "setting "
                        + GovernedAgents.SETTING_PREFIX
                        + member
                        + ": there is no such member"));
    if (defaultCurrency == null && operator != null) {
      errors.add("an operator needs the setting " + DEFAULT_CURRENCY);
    }
    if (defaultCurrency == null && !issuers.isEmpty()) {
      errors.add("an issuer needs the setting " + DEFAULT_CURRENCY);
    }
  }

  private void parseSetting(String name, String value, int memberCount) {
    switch (name) {
      case DEFAULT_CURRENCY -> defaultCurrency = CurrencyCode.parse(value);
      case MAX_ACCOUNTS -> maxAccountCount = parseLimit(value, LedgerTotal.OPENED_ACCOUNTS);
      case MAX_RESERVED_LEGS -> maxReservedLegCount = parseLimit(value, LedgerTotal.RESERVED_LEGS);
      case OPERATOR -> operator = parseInteger(value, memberCount - 1);
      case String other when other.startsWith(GovernedAgents.SETTING_PREFIX) -> {}
      default -> {
        Checks.checkArgument(
            name.matches(Pattern.quote(ISSUER_PREFIX) + "[A-Z]{3}"),
            "the name is unknown, expected %s, %s, %s, %s, or one like %sEUR or %s0",
            DEFAULT_CURRENCY,
            MAX_ACCOUNTS,
            MAX_RESERVED_LEGS,
            OPERATOR,
            ISSUER_PREFIX,
            GovernedAgents.SETTING_PREFIX);
        issuers.put(
            CurrencyCode.parse(name.substring(ISSUER_PREFIX.length())),
            parseInteger(value, memberCount - 1));
      }
    }
  }

  /** No member can exhaust {@code total} by itself. */
  private static int parseLimit(String value, LedgerTotal total) {
    return parseInteger(value, total.maxCount() / 2);
  }

  private static int parseInteger(String value, int maximum) {
    Checks.checkArgument(
        value.matches("[0-9]{1,9}") && Integer.parseInt(value) <= maximum,
        "the value is \"%s\", expected 0 to %d",
        value,
        maximum);
    return Integer.parseInt(value);
  }

  int getActiveMemberCount() {
    return activeMemberCount;
  }

  List<String> listErrors() {
    return List.copyOf(errors);
  }

  @Nullable CurrencyCode getDefaultCurrency() {
    return defaultCurrency;
  }

  GovernedAgents getAgents() {
    return agents;
  }

  /** Returns the member that may assign agents, or null. */
  @Nullable Integer getOperator() {
    return operator;
  }

  @Nullable Integer findIssuer(CurrencyCode currency) {
    return issuers.get(currency);
  }

  /** An instruction opens only accounts with an index below this. */
  int getMaxAccountCount() {
    return maxAccountCount;
  }

  int getMaxReservedLegCount() {
    return maxReservedLegCount;
  }
}
