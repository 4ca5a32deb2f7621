package org.zinnia.tierlog.server.monitoring;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Times a clock query to a peer that has just sent a control message, so it opens no connection.
 * The protocol thread owns it.
 */
public final class RoundTripProbe {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final DurationRecorder recorder;
  private final Network network;
  private final EpochChain epochs;

  /** Negative, so the replica's own comparison of clocks discards the answer as too old. */
  private long queryId;

  private int awaitedPeer = -1;
  private long sentNs = System.nanoTime();

  public RoundTripProbe(DurationRecorder recorder, Network network, EpochChain epochs) {
    this.recorder = recorder;
    this.network = network;
    this.epochs = epochs;
  }

  public void onMessage(int sender, PeerMessage message) {
    long elapsedNs = System.nanoTime() - sentNs;
    if (sender == awaitedPeer
        && message instanceof PeerMessage.ClockReply reply
        && reply.querySentAtMs() == queryId) {
      awaitedPeer = -1;
      recorder.recordRoundTrip(epochs.getLatestEpoch().getMember(sender).region(), elapsedNs);
    } else if (elapsedNs >= (awaitedPeer < 0 ? INTERVAL_NS : TIMEOUT_NS)
        && message.getTrafficClass() == TrafficClass.CONTROL
        && epochs.getLatestEpoch().getValidators().contains(sender)) {
      awaitedPeer = sender;
      sentNs += elapsedNs;
      network.multicast(List.of(sender), new PeerMessage.ClockQuery(--queryId));
    }
  }
}
