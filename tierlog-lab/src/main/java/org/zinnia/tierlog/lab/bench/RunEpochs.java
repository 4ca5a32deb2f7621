package org.zinnia.tierlog.lab.bench;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.lab.history.HistoryEvent.EpochStart;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** Derives a run's epoch lines from the boundary certificates that its clients have verified. */
final class RunEpochs {
  private RunEpochs() {}

  /** Lists the epoch in force at {@code runStart} and the later ones, except for epoch 0. */
  static List<EpochStart> listEpochs(ReceiptVerifier verifier, Instant runStart) {
    List<EpochStart> epochs = new ArrayList<>();
    for (Checkpoint boundary : verifier.listBoundaries().reversed()) {
      long number = boundary.epoch() + 1;
      long startUs = Math.max(0, boundary.timestampMs() - runStart.toEpochMilli()) * 1000;
      epochs.add(
          new EpochStart(
              number,
              startUs,
              verifier.getEpoch(number).getCommittees().stream()
                  .map(ValidatorSet::getMembers)
                  .toList()));
      if (startUs == 0) {
        break;
      }
    }
    return epochs.reversed();
  }
}
