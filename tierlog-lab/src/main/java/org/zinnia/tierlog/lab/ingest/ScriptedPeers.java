package org.zinnia.tierlog.lab.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.runtime.EventLoops;
import org.zinnia.tierlog.server.transport.MessageReceiver;
import org.zinnia.tierlog.server.transport.TlsIdentity;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;
import org.zinnia.tierlog.server.transport.Transport;
import org.zinnia.tierlog.server.transport.TransportSettings;

/**
 * The members that the measured replica exchanges batches and votes with: both of its leaders, its
 * relay parent in each other lane, the receivers of its relay, and a quorum of its committee. Each
 * has a production transport. They answer no request but the check of its disk.
 */
final class ScriptedPeers implements MessageReceiver, AutoCloseable {
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(60);

  private final LabDirectory lab;
  private final Epoch epoch;
  private final int measuredMember;
  private final ScriptedLog log;

  /** One for each transport: shared loops would all serve the measured replica on the same one. */
  private final List<EventLoops> eventLoops = new ArrayList<>();

  private final Map<Integer, Transport> transportsByMember = new HashMap<>();
  private final List<Transport> laneSenders = new ArrayList<>();
  private final Transport topLayerLeader;

  private long votedHeight;
  private boolean hasLaneVote;
  private long relayedByteCount;
  private @Nullable Throwable failure;

  ScriptedPeers(LabDirectory lab, Epoch epoch, int measuredMember, ScriptedLog log)
      throws IOException {
    this.lab = lab;
    this.epoch = epoch;
    this.measuredMember = measuredMember;
    this.log = log;
    topLayerLeader = openTransport(epoch.getValidators().getLeader(View.FIRST));
    for (ValidatorSet committee : epoch.getCommittees()) {
      laneSenders.add(
          openTransport(
              committee.contains(measuredMember)
                  ? committee.getLeader(View.FIRST)
                  : RelayPlan.createFirst(epoch, committee).getRelayParent(measuredMember)));
    }
    for (int receiver : listReceivers(epoch, measuredMember)) {
      openTransport(receiver);
    }
  }

  /** Returns the busiest relay among the members that lead nothing in the first views. */
  static int selectFollower(Epoch epoch) {
    List<Integer> leaders =
        Stream.concat(epoch.getCommittees().stream(), Stream.of(epoch.getValidators()))
            .map(validators -> validators.getLeader(View.FIRST))
            .toList();
    return epoch.getValidators().getMembers().stream()
        .filter(member -> !leaders.contains(member))
        .max(Comparator.comparingInt(member -> listReceivers(epoch, member).size()))
        .orElseThrow();
  }

  private static List<Integer> listReceivers(Epoch epoch, int relay) {
    return epoch.getCommittees().stream()
        .flatMap(committee -> RelayPlan.createFirst(epoch, committee).listReceivers(relay).stream())
        .toList();
  }

  void sendRound(ScriptedLog.Round round) {
    topLayerLeader.send(
        measuredMember, new PeerMessage.Agreement(new EngineMessage.Propose(round.block(), null)));
    for (DisseminationMessage.BatchDelivery batch : round.batches()) {
      laneSenders.get(batch.engine().lane()).send(measuredMember, batch);
    }
    transportsByMember.forEach(
        (member, transport) ->
            Checks.checkState(
                transport.getCounters().getCounts(Direction.DROPPED).isEmpty(),
                "scripted member %d dropped a message, which the replica cannot pull",
                member));
  }

  /** Returns the size of the batch bodies that the replica has pushed to its receivers. */
  synchronized long getRelayedByteCount() {
    return relayedByteCount;
  }

  /** Returns whether the replica has recovered, and so votes, in both tiers. */
  synchronized boolean isReplicaVoting() {
    return votedHeight > 0 && hasLaneVote;
  }

  /** Returns once the replica has voted for the block at {@code height} or a later one. */
  synchronized void waitForVote(long height) throws InterruptedException {
    long deadlineNs = System.nanoTime() + VOTE_TIMEOUT.toNanos();
    while (votedHeight < height) {
      if (failure != null) {
        throw new IllegalStateException("a scripted peer's transport failed: " + failure, failure);
      }
      long remainingNs = deadlineNs - System.nanoTime();
      Checks.checkState(
          remainingNs > 0,
          "the replica did not vote for block %d within %d s",
          height,
          VOTE_TIMEOUT.toSeconds());
      TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
    }
  }

  @Override
  public synchronized void onMessage(int sender, InboundMessage inbound) {
    if (inbound.getMessage() instanceof DisseminationMessage.BatchDelivery delivery) {
      relayedByteCount += delivery.body().getLength();

    } else if (inbound.getMessage() instanceof PeerMessage.Agreement(EngineMessage message)) {
      if (message instanceof EngineMessage.NonceRequest request) {
        log.requestNonce(request.engine(), request.nonce());
      } else if (message instanceof EngineMessage.Vote vote) {
        if (vote.getEngine().isTopLayer()) {
          votedHeight = Math.max(votedHeight, vote.statement().proposal().height());
          notifyAll();
        } else {
          hasLaneVote = true;
        }
      }
    }
  }

  @Override
  public synchronized void onTransportFailure(Throwable cause) {
    failure = cause;
    notifyAll();
  }

  @Override
  public void close() {
    eventLoops.forEach(EventLoops::close);
  }

  private Transport openTransport(int member) throws IOException {
    Transport transport = transportsByMember.get(member);
    if (transport == null) {
      Member description = epoch.getMember(member);
      Path keyFile = KeyFile.Kind.TLS.resolveFile(lab.getReplica(member).getKeyDirectory());
      TlsIdentity identity =
          new TlsIdentity(KeyFile.read(keyFile, KeyFile.Kind.TLS), description.tlsCertificate());
      EventLoops loops = new EventLoops(1);
      eventLoops.add(loops);
      transport =
          new Transport(
              new EpochChain(epoch),
              member,
              identity,
              createSettings(),
              loops,
              this,
              ServerHooks.NONE);
      transport.listen(description.peerAddress());
      transportsByMember.put(member, transport);
    }
    return transport;
  }

  /**
   * A full send queue drops batches, and the script answers no pull. Its bulk queues therefore have
   * no bound of their own: the replica's votes limit the rounds in flight.
   */
  private TransportSettings createSettings() {
    TransportSettings defaults =
        TransportSettings.derive(
            epoch.getParameters(), epoch.getMembers().size(), Runtime.getRuntime().maxMemory());
    return new TransportSettings(
        defaults.tickMs(),
        defaults.networkTimeoutMs(),
        defaults.handshakeTimeoutMs(),
        defaults.ackDelayMs(),
        defaults.silenceTimeoutMs(),
        (int) VOTE_TIMEOUT.toMillis(),
        defaults.controlBounds(),
        new TransportSettings.QueueBounds(Long.MAX_VALUE, Long.MAX_VALUE),
        defaults.maxInboundBytes(),
        /* preconnectIntervalMs= */ 0);
  }
}
