package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.LabOptions;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options that {@code lab up} and {@code lab init} share. They are fixed when a lab is created.
 */
final class LabCreationOptions {
  @Option(names = "--members", paramLabel = "N", description = "Number of members, 4 to 1000.")
  @Nullable Integer memberCount;

  @Option(
      names = "--committees",
      paramLabel = "K",
      description = "Number of committees (default: about 25 members each).")
  @Nullable Integer committeeCount;

  @Option(
      names = "--network",
      paramLabel = "FILE",
      description = "Regions and links, as in networks/ (default: no delay).")
  @Nullable Path networkFile;

  @Option(
      names = "--emulation",
      negatable = true,
      description =
          "Impose the network file on the links (default: on for one machine, off for a hosts file).")
  @Nullable Boolean isEmulated;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seeds the committee assignment (default: random).")
  @Nullable Long seed;

  @Option(
      names = "--epoch-s",
      paramLabel = "S",
      description = "Seconds between reshuffles of the committees (default: one day).")
  @Nullable Integer epochS;

  @Option(
      names = "--retention-s",
      paramLabel = "S",
      description = "Delete history that is older than this many seconds (default: keep all).")
  @Nullable Long retentionS;

  @Option(
      names = "--segment-mib",
      paramLabel = "M",
      description = "Size of a segment of the log, 1 to 1024 (default: 1024).")
  @Nullable Integer segmentMib;

  @Option(
      names = "--accounts-per-member",
      paramLabel = "N",
      description = "Ledger accounts (default: 1000, but 100000 in all at most).")
  @Nullable Integer accountsPerMember;

  @Mixin ApplicationOptions application = new ApplicationOptions();

  @Option(
      names = "--cores-per-replica",
      paramLabel = "C",
      description =
          "Paces the protocol (default: this machine's cores over the replicas of one host).")
  @Nullable Double coresPerReplica;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Member m listens on P+2m and P+2m+1 (default: 10000, or the next free range).")
  @Nullable Integer basePort;

  LabOptions createOptions(List<String> hosts) throws IOException {
    NetworkProfile network = networkFile == null ? null : NetworkProfile.readFile(networkFile);
    return new LabOptions(
        memberCount,
        committeeCount,
        network,
        isEmulated,
        seed,
        epochS,
        retentionS,
        segmentMib,
        accountsPerMember,
        coresPerReplica,
        basePort,
        hosts,
        application.readApplication());
  }
}
