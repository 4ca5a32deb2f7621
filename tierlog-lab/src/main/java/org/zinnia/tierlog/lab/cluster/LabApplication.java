package org.zinnia.tierlog.lab.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;

/**
 * The application that a lab is founded with.
 *
 * @param jar null for the built-in ledger
 */
public record LabApplication(@Nullable ApplicationJar jar, Map<String, String> settings) {
  static final LabApplication DEFAULT = new LabApplication(null, Map.of());

  /**
   * Under a ledger with a default currency, member 7 has the agent {@code B007DEFF}, unless the
   * settings assign any.
   */
  ApplicationSpec createSpec(int memberCount) {
    Map<String, String> allSettings = new TreeMap<>(settings);
    if (jar == null
        && settings.containsKey(ApplicationSpec.DEFAULT_CURRENCY)
        && settings.keySet().stream()
            .noneMatch(name -> name.startsWith(GovernedAgents.SETTING_PREFIX))) {
      for (int member = 0; member < memberCount; member++) {
        allSettings.put(
            GovernedAgents.SETTING_PREFIX + member,
            String.format(Locale.ROOT, "B%03dDEFF", member));
      }
    }
    return new ApplicationSpec(allSettings, jar == null ? null : jar.getHash(), false);
  }

  /** Returns the factory, once it has accepted the settings for {@code memberCount} members. */
  public ApplicationFactory loadFactory(int memberCount) {
    ApplicationFactory factory = jar == null ? new SettlementFactory() : jar.loadFactory();
    MemberInfo anyMember =
        new MemberInfo(
            "lab",
            true,
            List.of(),
            Map.of(MemberInfo.ACCOUNT_COUNT, "1", MemberInfo.OPENING_BALANCE, "1"));
    factory.checkConfiguration(
        null,
        new ApplicationConfiguration(
            Collections.nCopies(memberCount, anyMember), createSpec(memberCount).settings()));
    return factory;
  }
}
