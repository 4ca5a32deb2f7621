package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.config.StagedBuild;
import org.zinnia.tierlog.server.runtime.LogEvent;

/** Verifies the {@link StagedBuild}, and decides when the replica switches to it. */
final class UpgradeWatch {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Each verification starts a JVM. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  private final StagedBuild build;
  private final EpochChain epochs;
  private final ProtocolThread protocol;
  private boolean isStaged;

  UpgradeWatch(StagedBuild build, EpochChain epochs, ProtocolThread protocol) {
    this.build = build;
    this.epochs = epochs;
    this.protocol = protocol;
  }

  void waitUntilSwitchIsDue() throws InterruptedException {
    do {
      Thread.sleep(POLL_INTERVAL);
      checkStagedBuild();
    } while (!isUpgradeCommitted());
    if (!isStaged) {
      LOGGER.log(
          Level.ERROR,
          "the cluster has moved to protocol version %d: this replica waits for %s"
              .formatted(StagedBuild.PROTOCOL_VERSION, build.getLauncher()));
    }
    // The first pause lets the boundary's certificate and the last receipts leave.
    do {
      Thread.sleep(POLL_INTERVAL);
      checkStagedBuild();
    } while (!isStaged);
  }

  /**
   * A replica that lags cannot reach the boundary once its peers have switched. It follows them if
   * an honest one has committed it: a certificate alone could be a liar's only copy.
   */
  private boolean isUpgradeCommitted() {
    Epoch latest = epochs.getLatestEpoch();
    return needsStagedBuild(latest)
        && (needsStagedBuild(epochs.getEpoch(protocol.getStatus().epoch()))
            || BoundaryFetcher.countBoundaryHolders(epochs)
                > Quorums.getFaultTolerance(latest.getValidators().getSize()));
  }

  private static boolean needsStagedBuild(Epoch epoch) {
    return epoch.getConfiguration().version() > ProtocolVersion.LATEST;
  }

  private void checkStagedBuild() throws InterruptedException {
    boolean wasStaged = isStaged;
    isStaged = Files.isExecutable(build.getLauncher()) && (wasStaged || verifyBuild());
    if (isStaged != wasStaged) {
      int version = isStaged ? StagedBuild.PROTOCOL_VERSION : ProtocolVersion.LATEST;
      protocol.queueEvent(replica -> replica.setMaxProtocolVersion(version));
    }
  }

  private boolean verifyBuild() throws InterruptedException {
    try {
      build.verifyVersion();
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "the staged build is unusable: " + e.getMessage());
      Thread.sleep(RETRY_INTERVAL);
      return false;
    }
    new LogEvent(
            "build_staged",
            build.getLauncher() + " is staged for protocol version " + StagedBuild.PROTOCOL_VERSION,
            Map.of("protocol_version", StagedBuild.PROTOCOL_VERSION))
        .log(LOGGER);
    return true;
  }
}
