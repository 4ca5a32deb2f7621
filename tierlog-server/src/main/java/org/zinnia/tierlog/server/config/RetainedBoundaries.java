package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.tierlog.client.EpochChainFile;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.ChangeHistory;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The boundaries up to the latest change of the configuration that a member's replica has ever
 * known, as an {@link EpochChainFile} beside its mark. They outlast a restore of the data
 * directory, so that a recovery plan can carry those changes. The replica never follows them, and
 * whoever reads them verifies them. Thread-safe.
 */
public final class RetainedBoundaries implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(RetainedBoundaries.class.getName());

  private final EpochChain epochs;
  private final Path path;
  private volatile List<OrderCertificate> boundaries = List.of();
  private boolean isClosed;

  /** Reads the file of a replica that has locked its data directory, and follows {@code epochs}. */
  public static RetainedBoundaries open(ReplicaConfig config, EpochChain epochs)
      throws IOException {
    RetainedBoundaries retained = new RetainedBoundaries(config, epochs);
    epochs.addListener(_ -> Thread.startVirtualThread(retained::saveIfLater));
    retained.saveIfLater();
    return retained;
  }

  /** Only reads the file. */
  public RetainedBoundaries(ReplicaConfig config, EpochChain epochs) throws IOException {
    this.epochs = epochs;
    this.path =
        MarkDirectories.selectDirectory(config)
            .resolve(
                "boundaries-"
                    + config.member()
                    + "-"
                    + epochs.getLatestEpoch().getClusterId().toHex());
    try {
      if (!Files.notExists(path)) {
        boundaries = EpochChainFile.readBoundaries(path);
      }
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.log(System.Logger.Level.WARNING, "ignoring " + path + ": " + e);
    }
  }

  public List<OrderCertificate> getBoundaries() {
    return boundaries;
  }

  private synchronized void saveIfLater() {
    EpochChain known = epochs.copy();
    if (isClosed
        || known.getMixedEpoch() >= 0
        || new ChangeHistory(known).listChanges().isEmpty()
        || !isLater(known.getLatestEpoch())) {
      return;
    }
    boundaries = known.getBoundaries(known.getLatestEpoch().getNumber());
    try {
      EpochChainFile.replaceBoundaries(path, boundaries);
    } catch (IOException e) {
      // The data directory has them too, and every other replica keeps such a file.
      LOGGER.log(System.Logger.Level.ERROR, "cannot write " + path + ": " + e);
    }
  }

  private boolean isLater(Epoch epoch) {
    NextEpoch last = boundaries.isEmpty() ? null : boundaries.getLast().checkpoint().nextEpoch();
    long retainedTerm = last == null ? 0 : last.getTerm().number();
    return epoch.getTerm().number() == retainedTerm
        ? epoch.getNumber() > boundaries.size()
        : epoch.getTerm().number() > retainedTerm;
  }

  @Override
  public synchronized void close() {
    saveIfLater();
    isClosed = true;
  }
}
