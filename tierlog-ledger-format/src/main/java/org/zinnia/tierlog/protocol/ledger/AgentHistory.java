package org.zinnia.tierlog.protocol.ledger;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;

/** Governance's agents at each log index, for the payments that do not name theirs. Thread-safe. */
public final class AgentHistory {
  /** By the first index of their configuration, from the first one that has an agent. */
  private final NavigableMap<Long, Map<String, String>> settingsByIndex = new TreeMap<>();

  private final Map<Long, AgentDirectory> directoriesByIndex = new ConcurrentHashMap<>();

  public AgentHistory(ApplicationHistory history) {
    addApplication(0, history.genesis().application());
    for (OrderCertificate boundary : history.boundaries()) {
      for (ApplicationSpec application : boundary.checkpoint().listApplications()) {
        addApplication(boundary.checkpoint().logSize(), application);
      }
    }
    settingsByIndex.putIfAbsent(0L, settingsByIndex.values().stream().findFirst().orElse(Map.of()));
  }

  private void addApplication(long firstIndex, @Nullable ApplicationSpec application) {
    if (application != null
        && (!settingsByIndex.isEmpty()
            || application.settings().keySet().stream()
                .anyMatch(name -> name.startsWith(GovernedAgents.SETTING_PREFIX)))) {
      settingsByIndex.put(firstIndex, application.settings());
    }
  }

  /** The first assignments also apply to the earlier payments, whose agents they register. */
  public AgentDirectory findDirectory(long index) {
    Map.Entry<Long, Map<String, String>> entry = settingsByIndex.floorEntry(index);
    return directoriesByIndex.computeIfAbsent(
        entry.getKey(), _ -> new AgentDirectory(new GovernedAgents(entry.getValue())));
  }
}
