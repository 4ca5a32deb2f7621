package org.zinnia.tierlog.protocol.proof;

import java.util.List;
import java.util.Set;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;

/** The changes of the configuration that the boundaries of {@code epochs} have applied. */
public record ChangeHistory(EpochChain epochs) {
  public ChangeHistory {
    epochs = epochs.copy();
  }

  /** Returns all since the genesis, in order. */
  public List<ConfigurationChange> listChanges() {
    return epochs.getBoundaries(epochs.getLatestEpoch().getNumber()).stream()
        .flatMap(boundary -> boundary.checkpoint().listChanges().stream())
        .toList();
  }

  /**
   * Returns those of {@code candidates} that this history lacks, and that can follow it in order.
   */
  public List<ConfigurationChange> selectMissing(List<ConfigurationChange> candidates) {
    Set<ConfigurationChange> applied = Set.copyOf(listChanges());
    return CarriedChanges.selectApplicable(
        epochs.getLatestEpoch(),
        candidates.stream().filter(change -> !applied.contains(change)).toList());
  }
}
