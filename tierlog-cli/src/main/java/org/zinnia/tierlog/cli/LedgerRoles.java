package org.zinnia.tierlog.cli;

import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;

/** Describes the ledger's issuers, operator and agents with the names of their members. */
final class LedgerRoles {
  private LedgerRoles() {}

  /** Returns the holder of each role, such as {@code issuer.EUR}. A jar has no roles. */
  static SortedMap<String, String> describeRoles(Configuration configuration) {
    SortedMap<String, String> roles = new TreeMap<>();
    if (configuration.application().jarSha256() != null) {
      return roles;
    }
    Map<String, String> settings = configuration.application().settings();
    settings.forEach(
        (name, value) -> {
          if (SettingOptions.isMemberSetting(name) && value.matches("[0-9]{1,9}")) {
            roles.put(name, describeMember(configuration, Integer.parseInt(value)));
          }
        });
    new GovernedAgents(settings)
        .getHolders()
        .forEach(
            (name, holder) ->
                roles.put(
                    "agent " + name,
                    describeMember(configuration, holder.member())
                        + ", "
                        + describeAccounts(holder)));
    return roles;
  }

  /** Formats as {@code 1:0 in EUR and 1:1000 in USD}. */
  static String describeAccounts(AgentHolder holder) {
    return holder.listCurrencies().stream()
        .map(currency -> Objects.requireNonNull(holder.findAccount(currency)) + " in " + currency)
        .collect(Collectors.joining(" and "));
  }

  static String describeMember(Configuration configuration, int member) {
    return member < configuration.memberships().size()
        ? "%s (member %d)".formatted(configuration.getMember(member).name(), member)
        : "member " + member;
  }
}
