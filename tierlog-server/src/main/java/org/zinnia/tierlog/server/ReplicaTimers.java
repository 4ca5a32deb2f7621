package org.zinnia.tierlog.server;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.monitoring.DurationRecorder;
import org.zinnia.tierlog.server.monitoring.RoundTripProbe;
import org.zinnia.tierlog.server.monitoring.Stage;
import org.zinnia.tierlog.server.monitoring.StageTracker;

/** A replica's measurements of time. They do nothing unless it is monitored. */
final class ReplicaTimers {
  private volatile @Nullable DurationRecorder recorder;

  // Only the protocol thread uses these.
  private @Nullable StageTracker tracker;
  private @Nullable RoundTripProbe probe;

  /** Starts to measure. Called on the protocol thread. */
  void startRecording(DurationRecorder target, Replica replica, Network network) {
    recorder = target;
    tracker = new StageTracker(target, System::nanoTime);
    probe = new RoundTripProbe(target, network, replica.getEpochs());
    replica.setTracer(tracker);
  }

  /** Records a stage that ends now. Any thread may call it. */
  void recordSince(Stage stage, long startNs) {
    DurationRecorder target = recorder;
    if (target != null) {
      target.recordStage(stage, System.nanoTime() - startNs);
    }
  }

  void updateTracker(Consumer<StageTracker> update) {
    if (tracker != null) {
      update.accept(tracker);
    }
  }

  void onMessage(int sender, PeerMessage message) {
    if (tracker != null && probe != null) {
      tracker.onMessage(message);
      probe.onMessage(sender, message);
    }
  }
}
