package org.zinnia.tierlog.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import picocli.CommandLine.Option;

/** A mixin that changes the application's settings, and resolves the members that they name. */
final class SettingOptions {
  private static final Pattern AGENT =
      Pattern.compile("([^@=]+)(?:@([A-Za-z]{3}))?=(?:([^:]+)(?::([0-9]{1,9}))?)?");

  @Option(
      names = "--app-setting",
      paramLabel = "NAME=VALUE",
      description =
          "A setting of the application, such as default_currency=EUR, issuer.EUR=MEMBER or operator=MEMBER. An empty value removes it. Repeatable.")
  Map<String, String> changedSettings = new TreeMap<>();

  @Option(
      names = "--agent",
      paramLabel = "AGENT[@CURRENCY]=MEMBER[:INDEX]",
      description =
          "Assign an agent, such as a BIC, to a member, with its first account (default: index 0, in the default currency). AGENT= removes it. Repeatable.")
  List<String> agents = new ArrayList<>();

  /**
   * The members that an option can name.
   *
   * @param names indexed by id
   * @param knownIdCount how many had their id before this command. Only those can be named by id,
   *     since the user cannot know which id the command gives the others.
   */
  record Members(List<String> names, int knownIdCount) {
    int resolveMember(String option, String text) {
      int[] ids =
          IntStream.range(0, names.size())
              .filter(
                  id ->
                      names.get(id).equalsIgnoreCase(text)
                          || (id < knownIdCount && Integer.toString(id).equals(text)))
              .toArray();
      Checks.checkArgument(
          ids.length > 0,
          "%s names member \"%s\", expected a member's name, such as %s%s",
          option,
          text,
          names.getLast(),
          knownIdCount == 0
              ? "; this command assigns the ids"
              : ", or an id below " + knownIdCount);
      Checks.checkArgument(
          ids.length == 1, "%s names \"%s\", which matches %d members", option, text, ids.length);
      return ids[0];
    }
  }

  boolean isEmpty() {
    return changedSettings.isEmpty() && agents.isEmpty();
  }

  /** Returns whether the value of the ledger's setting {@code name} is a member's id. */
  static boolean isMemberSetting(String name) {
    return name.startsWith("issuer.") || name.equals("operator");
  }

  /** Returns the changed {@code current}. Only a jar itself interprets its settings. */
  Map<String, String> applyChanges(Map<String, String> current, Members members, boolean isLedger) {
    Map<String, String> settings = new TreeMap<>(current);
    changedSettings.forEach(
        (name, value) -> {
          Checks.checkArgument(
              !isLedger || !name.startsWith(GovernedAgents.SETTING_PREFIX),
              "--app-setting has %s, expected --agent for that",
              name);
          settings.put(
              name,
              isLedger && isMemberSetting(name) && !value.isEmpty()
                  ? Integer.toString(members.resolveMember(name, value))
                  : value);
        });
    settings.values().removeIf(String::isEmpty);
    if (!agents.isEmpty()) {
      changeAgents(settings, members);
    }
    return settings;
  }

  private void changeAgents(Map<String, String> settings, Members members) {
    GovernedAgents current = new GovernedAgents(settings);
    CurrencyCode defaultCurrency = current.getDefaultCurrency();
    if (defaultCurrency == null) {
      throw new IllegalArgumentException("--agent needs --app-setting default_currency=CODE");
    }
    Map<String, AgentHolder> holders = new HashMap<>(current.getHolders());
    Map<String, Integer> memberByAgent = new HashMap<>();
    Set<String> accountNames = new HashSet<>();
    for (String text : agents) {
      Matcher matcher = AGENT.matcher(text.strip());
      Checks.checkArgument(
          matcher.matches() && (matcher.group(2) == null || matcher.group(3) != null),
          "--agent is \"%s\", expected AGENT[@CURRENCY]=MEMBER[:INDEX], or AGENT= to remove it",
          text);
      String name = AgentId.parseName(matcher.group(1));
      CurrencyCode currency =
          matcher.group(2) == null ? defaultCurrency : CurrencyCode.parse(matcher.group(2));
      int member =
          matcher.group(3) == null
              ? -1
              : members.resolveMember("--agent " + name, matcher.group(3));
      Integer earlierMember = memberByAgent.put(name, member);
      Checks.checkArgument(
          accountNames.add(name + "@" + currency)
              && (earlierMember == null || earlierMember == member),
          "--agent gives %s two members, or two accounts in %s",
          name,
          currency);
      AgentHolder earlier = holders.remove(name);
      if (member < 0) {
        Checks.checkArgument(earlier != null, "governance has not assigned agent %s", name);
        continue;
      }
      Map<CurrencyCode, Integer> indexes =
          new HashMap<>(
              earlier != null && earlier.member() == member ? earlier.initialIndexes() : Map.of());
      indexes.put(currency, matcher.group(4) == null ? 0 : Integer.parseInt(matcher.group(4)));
      holders.put(name, new AgentHolder(member, indexes, List.of()));
    }
    settings.keySet().removeIf(name -> name.startsWith(GovernedAgents.SETTING_PREFIX));
    settings.putAll(GovernedAgents.formatSettings(holders, defaultCurrency));
  }
}
