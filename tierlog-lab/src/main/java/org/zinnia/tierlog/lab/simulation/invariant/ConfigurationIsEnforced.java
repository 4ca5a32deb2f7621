package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.List;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * A block records only what a quorum has signed for its configuration, and orders only bundles that
 * a current client key has signed.
 */
public final class ConfigurationIsEnforced implements Invariant {
  private final Cluster cluster;
  private final List<GovernanceRecord> signedRecords;

  /** Follows {@code signedRecords}, a growing list of the records that a quorum has signed. */
  public ConfigurationIsEnforced(Cluster cluster, List<GovernanceRecord> signedRecords) {
    this.cluster = cluster;
    this.signedRecords = signedRecords;
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    Checkpoint checkpoint = contents.block().getCheckpoint();
    Epoch epoch = cluster.getEpoch(checkpoint.epoch());
    long number = epoch.getConfiguration().number();
    long previousNumber = number;
    for (ConfigurationChange change : checkpoint.listChanges()) {
      if (change instanceof GovernanceRecord record) {
        if (!signedRecords.contains(record)
            || record.proposal().configurationNumber() != previousNumber + 1) {
          throw createViolation(
              "%s commits a record that no quorum has signed for configuration %d",
              machine, previousNumber);
        }
        previousNumber++;
      }
    }
    contents.forEachRun(
        (run, bundle) -> {
          int member = bundle.getStream().member();
          Bytes message = run.bundle().createMessage(epoch.getClusterId());
          if (!epoch.getConfiguration().isActive(member)
              || epoch.getMember(member).clientKeys().stream()
                  .noneMatch(
                      key ->
                          epoch
                              .getCrypto()
                              .ed25519()
                              .verify(key, message, bundle.getSignature()))) {
            throw createViolation(
                "%s commits %s, which no key of configuration %d has signed", machine, run, number);
          }
        });
  }
}
