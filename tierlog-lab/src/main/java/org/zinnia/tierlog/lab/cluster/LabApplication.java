package org.zinnia.tierlog.lab.cluster;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.runtime.jar.ApplicationJar;

/**
 * The application that a lab is founded with.
 *
 * @param jar null for the built-in ledger
 */
public record LabApplication(@Nullable ApplicationJar jar, Map<String, String> settings) {
  static final LabApplication DEFAULT = new LabApplication(null, Map.of());

  ApplicationSpec createSpec() {
    return new ApplicationSpec(settings, jar == null ? null : jar.getHash(), false);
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
            Collections.nCopies(memberCount, anyMember), createSpec().settings()));
    return factory;
  }
}
