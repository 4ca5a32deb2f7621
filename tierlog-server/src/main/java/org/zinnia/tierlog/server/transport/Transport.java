package org.zinnia.tierlog.server.transport;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.egress.EgressScheduler;
import org.zinnia.tierlog.server.runtime.CoalescingTask;
import org.zinnia.tierlog.server.runtime.EventLoops;
import org.zinnia.tierlog.server.runtime.FairScheduler;
import org.zinnia.tierlog.server.runtime.RateLimitedLog;

/** A replica's {@link Network}. It runs until its event loops are closed. Thread-safe. */
public final class Transport implements Network {
  /** The first seconds belong to recovery and to the connections that it needs. */
  private static final int PRECONNECT_DELAY_INTERVALS = 25;

  private final int self;
  private final EventLoops loops;
  private final TrafficCounters counters = new TrafficCounters();
  private final RateLimitedLog oversizedLog =
      new RateLimitedLog(System.getLogger(Transport.class.getName()), System.Logger.Level.WARNING);
  private final TransportContext context;
  private final Links controlLinks;
  private final Links bulkLinks;
  private final CoalescingTask flushAfterPoll;
  private final BitSet linkedPeers = new BitSet();

  /**
   * The only observers that are dialled. One member alone chooses an observer's address, so an
   * answer waits for the observer to connect.
   */
  private final Set<Integer> askedPeers = ConcurrentHashMap.newKeySet();

  /** Replaced only once each of its members has links. */
  private volatile Configuration configuration;

  /** Until then, the receiver may not be ready for messages. */
  private volatile boolean isListening;

  /**
   * The links of one traffic class. A replica has one relay parent in each committee, so the links
   * are spread over the event loops by the peers' lanes in {@code epoch}. They do not move
   * afterwards.
   */
  private record Links(SendQueues queues, List<LinkGroup> groups, Epoch epoch) {
    LinkGroup getGroup(int peer) {
      int key = epoch.getValidators().contains(peer) ? epoch.getLane(peer) : peer;
      return groups.get(key % groups.size());
    }

    void requestFlush() {
      groups.forEach(LinkGroup::requestFlush);
    }
  }

  /**
   * Creates a transport that can send at once, and accepts connections after {@link #listen}. Its
   * peers are the members of the latest of {@code epochs}.
   */
  public Transport(
      EpochChain epochs,
      int self,
      TlsIdentity identity,
      TransportSettings settings,
      EventLoops loops,
      MessageReceiver receiver,
      ConnectionHooks hooks)
      throws IOException {
    Epoch epoch = epochs.getLatestEpoch();
    EventLoop controlLoop = loops.getControlLoop();
    this.self = self;
    this.configuration = epoch.getConfiguration();
    this.loops = loops;
    this.context =
        new TransportContext(
            epoch.getClusterId(),
            settings,
            new PeerTls(identity, self),
            new InboundContext(
                epochs,
                receiver,
                counters,
                new PeerBudgets(epochs, self),
                new InboundMemory(settings.maxInboundBytes()),
                new FairScheduler(controlLoop),
                loops.getBulkLoops().stream()
                    .collect(
                        Collectors.toUnmodifiableMap(
                            loop -> loop, loop -> new FairScheduler(loops.getVerifier(loop))))),
            hooks,
            new ConnectionLog(receiver),
            EgressScheduler.create(loops.getBulkLoops().getFirst()),
            new Semaphore(0));
    this.controlLinks = createLinks(TrafficClass.CONTROL, List.of(controlLoop), epoch, receiver);
    this.bulkLinks = createLinks(TrafficClass.BULK, loops.getBulkLoops(), epoch, receiver);
    this.flushAfterPoll =
        new CoalescingTask(
            controlLoop,
            () -> {
              bulkLinks.requestFlush();
              controlLinks.requestFlush();
            });
    addLinks(configuration);
    context.tls().setPeers(configuration);
    epochs.addListener(this::applyConfiguration);
    if (settings.preconnectIntervalMs() > 0) {
      startPreconnector(settings.preconnectIntervalMs());
    }
  }

  private void startPreconnector(long intervalMs) {
    Preconnector preconnector = new Preconnector(self, this::getLink);
    Runnable step =
        () -> {
          if (isListening) {
            preconnector.openNextLink(configuration);
            // Connections take permits at their ticks.
            if (context.paddingPermits().availablePermits() * intervalMs
                < context.settings().tickMs()) {
              context.paddingPermits().release();
            }
          }
        };
    var _ =
        loops
            .getControlLoop()
            .scheduleWithFixedDelay(
                step, PRECONNECT_DELAY_INTERVALS * intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Presents {@code identity} on new connections. Peers close the old ones. */
  public void setIdentity(TlsIdentity identity) throws SSLException {
    context.tls().setIdentity(identity);
  }

  /**
   * A connection under a revoked certificate stays for two round trips, in which its peer learns of
   * the boundary.
   */
  private void applyConfiguration(Configuration next) {
    Configuration previous = configuration;
    addLinks(next);
    configuration = next;
    context.tls().setPeers(next);
    for (int peer : previous.listNodes()) {
      if (!next.hasSameReplica(peer, previous)) {
        int delayMs = 2 * next.computeEffectiveParameters().roundTripMs();
        controlLinks.getGroup(peer).disconnectLater(peer, delayMs);
        bulkLinks.getGroup(peer).disconnectLater(peer, delayMs);
      }
    }
  }

  public void listen(Address address) throws IOException {
    new PeerListener(context, this::getLink, configuration.listNodes().size())
        .bind(address, loops.getBulkGroup());
    isListening = true;
  }

  /** What the control loop sends leaves after its current task, in one flush per link. */
  @Override
  public void multicast(Collection<Integer> receivers, PeerMessage message) {
    List<Integer> members = new ArrayList<>(receivers);
    Configuration current = configuration;
    // After a site switch, the receiver may have become this process itself.
    int ownId = current.getNodeId(self);
    members.removeIf(member -> !current.hasNode(member) || member == ownId);
    if (members.isEmpty()) {
      return;
    }
    if (message instanceof PeerMessage.Sync(SyncMessage.Request _)
        && (NodeIds.isObserver(ownId) || members.contains(NodeIds.getStandbyId(ownId)))) {
      askedPeers.addAll(members);
      // The answer needs a bulk connection, which its sender does not dial.
      members.forEach(member -> openLink(member, TrafficClass.BULK));
      // Nor does a voter dial the control connection for its pulls under a recovery plan.
      members.forEach(member -> openLink(member, TrafficClass.CONTROL));
    }
    Frame frame = Frame.encodeMessage(message);
    if (frame.length() > Frame.PREFIX_BYTES + Limits.MAX_MESSAGE_BYTES) {
      // An answer may be assembled from a peer's input, so its size must not stop the replica.
      members.forEach(
          _ ->
              counters.countMessage(
                  TrafficCounters.Direction.DROPPED, frame.type(), frame.length()));
      oversizedLog.logEvent(
          "dropped an outgoing %s of %d bytes, expected at most %d"
              .formatted(
                  frame.type().getSimpleName(),
                  frame.length() - Frame.PREFIX_BYTES,
                  Limits.MAX_MESSAGE_BYTES));
      return;
    }
    Links links = getLinks(message.getTrafficClass());
    context.egress().chargeBytes((long) frame.length() * members.size());
    links.queues().enqueueFrame(frame, members);
    for (int member : members) {
      links.getGroup(member).markPending(member);
    }
    if (loops.getControlLoop().inEventLoop()) {
      flushAfterPoll.requestRun();
    } else {
      links.requestFlush();
    }
  }

  /**
   * Charges {@code peer} for a message that no correct replica sends, which delays its next ones.
   */
  public void chargeMisbehavior(int peer) {
    context.inbound().budgets().chargeMisbehavior(peer);
  }

  /** Dials {@code peer}, unless it already has a connection of {@code trafficClass}. */
  public void openLink(int peer, TrafficClass trafficClass) {
    PeerLink link = getLink(peer, trafficClass);
    link.getLoop().execute(link::openConnection);
  }

  /** Returns the scheduler of the upload, which client connections share. */
  public EgressScheduler getEgress() {
    return context.egress();
  }

  public TrafficCounters getCounters() {
    return counters;
  }

  /** Returns the memory that unsent messages occupy. */
  public long getQueuedBytes() {
    return controlLinks.queues().getTotalBytes() + bulkLinks.queues().getTotalBytes();
  }

  /** Returns how many connections were closed for a bad certificate, hello or frame. */
  public long getRejectionCount() {
    return context.log().getRejectionCount();
  }

  private Links getLinks(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.CONTROL ? controlLinks : bulkLinks;
  }

  private PeerLink getLink(int peer, TrafficClass trafficClass) {
    return getLinks(trafficClass).getGroup(peer).getLink(peer);
  }

  private Links createLinks(
      TrafficClass trafficClass,
      List<EventLoop> eventLoops,
      Epoch epoch,
      MessageReceiver receiver) {
    Links links =
        new Links(
            new SendQueues(
                configuration.memberships().size(),
                context.settings().getBounds(trafficClass),
                counters),
            eventLoops.stream().map(loop -> new LinkGroup(loop, receiver)).toList(),
            epoch);
    links.groups().forEach(group -> group.startTimer(context.settings().tickMs()));
    return links;
  }

  private @Nullable Address findDialAddress(int peer) {
    Configuration current = configuration;
    // Frames that were queued before a site switch may be addressed to this process's new id.
    boolean mayDial =
        current.hasNode(peer)
            && peer != current.getNodeId(self)
            && (!NodeIds.isObserver(peer) || askedPeers.contains(peer));
    return mayDial ? current.getMember(peer).peerAddress() : null;
  }

  private void addLinks(Configuration next) {
    List<Integer> nodes = next.listNodes();
    List<Integer> newPeers = nodes.stream().filter(peer -> !linkedPeers.get(peer)).toList();
    newPeers.forEach(linkedPeers::set);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      Links links = getLinks(trafficClass);
      links.queues().extendTo(nodes.getLast() + 1);
      for (int peer : newPeers) {
        LinkGroup group = links.getGroup(peer);
        Supplier<@Nullable Address> address = () -> findDialAddress(peer);
        group.addLink(new PeerLink(context, group, links.queues(), peer, address, trafficClass));
      }
    }
  }
}
