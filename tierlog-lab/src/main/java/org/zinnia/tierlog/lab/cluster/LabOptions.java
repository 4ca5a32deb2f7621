package org.zinnia.tierlog.lab.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;

/**
 * The user's choices for a lab. A null component takes its default in a new lab, and matches
 * anything in an existing one.
 *
 * @param hosts empty for a lab on this machine
 */
public record LabOptions(
    @Nullable Integer memberCount,
    @Nullable Integer committeeCount,
    @Nullable NetworkProfile network,
    @Nullable Boolean isEmulated,
    @Nullable Long seed,
    @Nullable Integer epochS,
    @Nullable Long retentionS,
    @Nullable Integer segmentMib,
    @Nullable Integer accountsPerMember,
    @Nullable Double coresPerReplica,
    @Nullable Integer basePort,
    List<String> hosts,
    @Nullable LabApplication application) {
  /** Returns the options of a lab on this machine with all other defaults. */
  public static LabOptions createLocal(
      int memberCount, int committeeCount, NetworkProfile network) {
    return new LabOptions(
        memberCount,
        committeeCount,
        network,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        List.of(),
        null);
  }

  /** Rejects any choice that differs from what {@code lab} was created with. */
  public void checkMatches(LabDirectory lab) {
    Genesis genesis = lab.getGenesis();
    LabSettings settings = lab.getSettings();
    checkOption(lab, "--members", memberCount, lab.getMemberCount());
    checkOption(lab, "--committees", committeeCount, genesis.committeeCount());
    checkOption(lab, "--emulation", isEmulated, settings.isEmulated());
    checkOption(lab, "--seed", seed, settings.seed());
    checkOption(
        lab,
        "--retention-s",
        retentionS,
        Objects.<Object>requireNonNullElse(genesis.parameters().retentionS(), "none"));
    checkOption(lab, "--segment-mib", segmentMib, settings.selectSegmentMib());
    checkOption(lab, "--epoch-s", epochS, (int) (genesis.parameters().epochDurationMs() / 1000));
    checkOption(
        lab,
        "--accounts-per-member",
        accountsPerMember,
        genesis.members().getFirst().accountCount());
    if (application != null) {
      ApplicationSpec requested = application.createSpec(genesis.members().size());
      ApplicationSpec pinned = Configuration.createFirst(genesis).application();
      checkOption(
          lab,
          "--application",
          application.jar() == null ? null : requested.formatJar(),
          pinned.formatJar());
      checkOption(
          lab,
          "--app-setting",
          // A lab from before the directory of agents has only the given settings.
          application.settings().isEmpty() || application.settings().equals(pinned.settings())
              ? null
              : requested.settings(),
          pinned.settings());
    }
    checkOption(lab, "--cores-per-replica", coresPerReplica, settings.coresPerReplica());
    checkOption(lab, "--base-port", basePort, genesis.members().getFirst().peerAddress().port());
    Checks.checkArgument(
        network == null || network.equals(settings.network()),
        "--network differs from the network that the lab in %s was created with; omit it or use a new directory",
        lab.getRoot());
  }

  private static <T> void checkOption(
      LabDirectory lab, String name, @Nullable T requested, T actual) {
    if (requested != null && !requested.equals(actual)) {
      throw new IllegalArgumentException(
          "%s is %s, but the lab in %s was created with %s; omit it or use a new directory"
              .formatted(name, requested, lab.getRoot(), actual));
    }
  }
}
