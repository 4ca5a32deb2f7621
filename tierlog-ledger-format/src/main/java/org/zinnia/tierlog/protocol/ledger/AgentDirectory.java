package org.zinnia.tierlog.protocol.ledger;

import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves an agent's name from governance's assignments and the ledger's rows. Replicas and
 * gateways share this rule. See journal/agent-directory.md.
 *
 * @param rowFinder returns the row of a normalized name, or null
 */
public record AgentDirectory(
    GovernedAgents governed, Function<String, @Nullable AgentRow> rowFinder) {
  /** Creates the directory of a state in which no instruction has changed an agent. */
  public AgentDirectory(GovernedAgents governed) {
    this(governed, _ -> null);
  }

  /** Returns null if no member holds {@code name}. Governance's assignment has precedence. */
  public @Nullable AgentHolder findHolder(String name) {
    if (!AgentId.isValidName(name)) {
      return null;
    }
    AgentRow row = rowFinder.apply(name);
    AgentHolder holder = governed.getHolders().get(name);
    if (holder != null) {
      return row == null || row.member() != holder.member()
          ? holder
          : new AgentHolder(holder.member(), holder.initialIndexes(), row.choices());
    }
    CurrencyCode currency = governed.getDefaultCurrency();
    return row == null || !row.isAssignedByOperator() || currency == null
        ? null
        : new AgentHolder(row.member(), Map.of(currency, 0), row.choices());
  }

  /** Returns whether a member other than {@code member} holds {@code name}. */
  public boolean isHeldByOther(String name, int member) {
    AgentHolder holder = findHolder(name);
    return holder != null && holder.member() != member;
  }

  /** Returns whether {@code agent} settles in {@code account} in a block with that timestamp. */
  public boolean acceptsAccount(
      AgentId agent, AccountId account, CurrencyCode currency, long timestampMs) {
    AgentHolder holder = findHolder(agent.name());
    return holder != null
        && holder.acceptsAccount(account, currency, timestampMs)
        && !isHeldByOther(agent.alias(), account.member());
  }
}
