package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The member that holds an agent, and the accounts in which that agent settles.
 *
 * @param initialIndexes by currency, the account that applies until the member chooses one
 */
public record AgentHolder(
    int member, Map<CurrencyCode, Integer> initialIndexes, List<AgentRow.Choice> choices) {
  /**
   * A replaced account stays valid for this long, so that a choice rejects no payment in flight.
   */
  public static final long REPLACED_ACCOUNT_VALIDITY_MS = 60_000;

  public AgentHolder {
    initialIndexes = Map.copyOf(initialIndexes);
    choices = List.copyOf(choices);
  }

  /** Returns null if the agent has no account in {@code currency}. */
  public @Nullable AccountId findAccount(CurrencyCode currency) {
    AgentRow.Choice choice = findChoice(currency);
    Integer index = choice == null ? initialIndexes.get(currency) : Integer.valueOf(choice.index());
    return index == null ? null : new AccountId(member, index);
  }

  /** Returns whether the agent settles in {@code account} in a block with {@code timestampMs}. */
  public boolean acceptsAccount(AccountId account, CurrencyCode currency, long timestampMs) {
    AgentRow.Choice choice = findChoice(currency);
    return account.equals(findAccount(currency))
        || (choice != null
            && account.member() == member
            && account.index() == choice.previousIndex()
            && timestampMs - choice.chosenAtMs() <= REPLACED_ACCOUNT_VALIDITY_MS);
  }

  /** Returns the currencies in which the agent has an account, in alphabetical order. */
  public List<CurrencyCode> listCurrencies() {
    return Stream.concat(
            initialIndexes.keySet().stream(), choices.stream().map(AgentRow.Choice::currency))
        .mapToInt(CurrencyCode::packed)
        .distinct()
        .sorted()
        .mapToObj(CurrencyCode::new)
        .toList();
  }

  private AgentRow.@Nullable Choice findChoice(CurrencyCode currency) {
    for (AgentRow.Choice choice : choices) {
      if (choice.currency().equals(currency)) {
        return choice;
      }
    }
    return null;
  }
}
