package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * Models what governance changes for a message in flight: the pinned certificates, and the keys
 * that its receiver reads it with.
 */
final class PinnedLinks {
  private PinnedLinks() {}

  /**
   * Returns the action that delivers a message if each side pins the certificate that the other
   * presents.
   *
   * @param message {@code frame} as read under the cluster's latest configuration
   */
  static Runnable prepareDelivery(
      Cluster cluster, Machine from, Machine to, Bytes frame, InboundMessage message) {
    ReplicaProcess sender = from.getProcess();
    if (sender == null
        || !(cluster.getSpec().hasGovernance() || cluster.getSpec().hasObservers())) {
      return () -> to.deliverMessage(from.getSiteId(), message);
    }
    Configuration senderConfiguration = sender.getEpochs().getLatestEpoch().getConfiguration();
    return () -> deliverIfPinned(cluster, from, senderConfiguration, to, frame, message);
  }

  private static void deliverIfPinned(
      Cluster cluster,
      Machine from,
      Configuration senderConfiguration,
      Machine to,
      Bytes frame,
      InboundMessage message) {
    ReplicaProcess receiver = to.getProcess();
    if (receiver == null) {
      return;
    }
    Configuration known = receiver.getEpochs().getLatestEpoch().getConfiguration();
    ReplicaProcess sender = from.getProcess();
    if (sender != null
        && known.getNodeId(from.getSiteId()) != senderConfiguration.getNodeId(from.getSiteId())) {
      // A site that has missed a switch is ignored, and so fetches the boundaries.
      sender.onConnectionRejected();
    }
    if (!isPinned(from, senderConfiguration, known) || !isPinned(to, known, senderConfiguration)) {
      Stream.of(receiver, from.getProcess())
          .filter(Objects::nonNull)
          .forEach(ReplicaProcess::onConnectionRejected);
    } else if (known.number() == cluster.getLatestEpoch().getConfiguration().number()) {
      receiver.deliverMessage(known.getNodeId(from.getSiteId()), message);
    } else {
      receiver.deliverMessage(
          known.getNodeId(from.getSiteId()),
          new MessageReader(receiver.getEpochs()).readMessage(frame));
    }
  }

  /** A removed member keeps its last certificate, which a peer that lags still accepts. */
  private static boolean isPinned(Machine machine, Configuration own, Configuration peers) {
    Member pinned = peers.findSite(machine.getSiteId());
    Member presented = own.findSite(machine.getSiteId());
    return pinned != null
        && peers.hasNode(machine.getSiteId())
        && (presented == null || pinned.tlsCertificate().equals(presented.tlsCertificate()));
  }
}
