package org.zinnia.tierlog.gateway.api;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;

/** The directory as the API shows it, in the order of the names. */
public record AgentList(List<Entry> agents) {
  /**
   * One agent that a member holds.
   *
   * @param assignedBy {@code governance} or {@code operator}
   * @param accounts by currency
   */
  public record Entry(String agent, int member, String assignedBy, Map<String, String> accounts) {}

  static AgentList create(AgentDirectory directory, Set<String> rowNames) {
    Set<String> governedNames = directory.governed().getHolders().keySet();
    List<Entry> entries = new ArrayList<>();
    for (String name : new TreeSet<>(Sets.union(governedNames, rowNames))) {
      AgentHolder holder = directory.findHolder(name);
      if (holder != null) {
        Map<String, String> accounts = new TreeMap<>();
        for (CurrencyCode currency : holder.listCurrencies()) {
          accounts.put(currency.toString(), String.valueOf(holder.findAccount(currency)));
        }
        String assignedBy = governedNames.contains(name) ? "governance" : "operator";
        entries.add(new Entry(name, holder.member(), assignedBy, accounts));
      }
    }
    return new AgentList(entries);
  }
}
