package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.server.transport.TransportSettings;

/**
 * One connection for each ordered pair of machines and each traffic class. A connection keeps its
 * messages in order and may lose any; different connections overtake each other. If the network has
 * a bandwidth, a machine's connections share it in each direction.
 */
public final class SimulatedNetwork {
  private static final List<TrafficClass> CLASSES = List.of(TrafficClass.values());

  /** Without a shared bandwidth, each connection transmits 1 Gbit/s. */
  private static final int BYTES_PER_MS = 125_000;

  private static final int PACKET_BYTES = 1448;
  private static final double UNLIMITED_MBIT_S = 1e6;
  private static final long HEAP_BYTES = 2L << 30;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final MessageReader reader;
  private final int machineCount;
  private final Map<Integer, List<Machine>> machinesByMember;

  // Indexed by link.
  private final int[] delaysMs;
  private final int[] blockCounts;

  /** By connection: no later message arrives before this time. */
  private final long[] lastArrivalsMs;

  /** By machine; null without a limit. */
  private final @Nullable SharedLink[] uplinks;

  private final @Nullable SharedLink[] downlinks;

  /** By connection, once a machine with a {@link Processor} has used it. */
  private final @Nullable LoadConnection[] loadConnections;

  private final TransportSettings transportSettings;

  private double lossProbability;
  private long messageCount;

  SimulatedNetwork(Cluster cluster) {
    List<Machine> machines = cluster.getMachines();
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = cluster.getRandom();
    this.reader = new MessageReader(cluster.getEpochs());
    this.machineCount = machines.size();
    this.machinesByMember = machines.stream().collect(Collectors.groupingBy(Machine::getSiteId));
    this.delaysMs = new int[machineCount * machineCount];
    this.blockCounts = new int[delaysMs.length];
    this.lastArrivalsMs = new long[delaysMs.length * CLASSES.size()];
    this.uplinks = new SharedLink[machineCount];
    this.downlinks = new SharedLink[machineCount];
    this.loadConnections = new LoadConnection[lastArrivalsMs.length];
    this.transportSettings =
        TransportSettings.derive(cluster.getSpec().parameters(), machineCount, HEAP_BYTES);
    Double bandwidthMbitS = cluster.getSpec().network().bandwidthMbitS();
    for (Machine from : machines) {
      if (bandwidthMbitS != null) {
        uplinks[from.getIndex()] = new SharedLink(scheduler, bandwidthMbitS);
        downlinks[from.getIndex()] = new SharedLink(scheduler, bandwidthMbitS);
      }
    }
    setDelayFactor(1);
  }

  /** Makes every link's delay {@code factor} times that of the network's profile. */
  public void setDelayFactor(int factor) {
    for (Machine from : cluster.getMachines()) {
      for (Machine to : cluster.getMachines()) {
        double roundTripMs =
            cluster.getSpec().network().getRoundTripMs(from.getMember(), to.getMember());
        delaysMs[getLink(from, to)] = factor * Math.max(1, (int) (roundTripMs / 2));
      }
    }
  }

  /** Returns how many messages have been sent, counting each receiver. */
  public long getMessageCount() {
    return messageCount;
  }

  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  /** Drops what {@code senders} send to {@code receivers}, until the returned action is run. */
  public Runnable blockLinks(List<Machine> senders, List<Machine> receivers) {
    addBlockCounts(senders, receivers, 1);
    return () -> addBlockCounts(senders, receivers, -1);
  }

  /** Holds the connections' messages until {@code endMs}, as TCP does during a short outage. */
  public void stallConnections(
      List<Machine> senders, List<Machine> receivers, TrafficClass trafficClass, long endMs) {
    for (Machine from : senders) {
      for (Machine to : receivers) {
        int connection = getConnection(getLink(from, to), trafficClass);
        lastArrivalsMs[connection] = Math.max(lastArrivalsMs[connection], endMs);
      }
    }
  }

  /** Replaces the bandwidth of what a machine with a {@link Processor} sends to replicas. */
  public void limitUpload(Machine machine, double bandwidthMbitS) {
    SharedLink uplink = getUplink(machine);
    if (uplink == null) {
      uplinks[machine.getIndex()] = new SharedLink(scheduler, bandwidthMbitS);
    } else {
      uplink.setBandwidth(bandwidthMbitS);
    }
  }

  /** Limits what a machine with a {@link Processor} receives from replicas. */
  public void limitDownload(Machine machine, double bandwidthMbitS) {
    downlinks[machine.getIndex()] = new SharedLink(scheduler, bandwidthMbitS);
  }

  public void restoreUpload(Machine machine) {
    limitUpload(
        machine,
        Objects.requireNonNullElse(cluster.getSpec().network().bandwidthMbitS(), UNLIMITED_MBIT_S));
  }

  @Nullable SharedLink getUplink(Machine machine) {
    return uplinks[machine.getIndex()];
  }

  @Nullable SharedLink getDownlink(Machine machine) {
    return downlinks[machine.getIndex()];
  }

  int getDelayMs(Machine sender, Machine receiver) {
    return delaysMs[getLink(sender, receiver)];
  }

  boolean isBlocked(Machine sender, Machine receiver) {
    return blockCounts[getLink(sender, receiver)] > 0;
  }

  LoadConnection getLoadConnection(Machine sender, Machine receiver, TrafficClass trafficClass) {
    int number = getConnection(getLink(sender, receiver), trafficClass);
    LoadConnection connection = loadConnections[number];
    if (connection == null) {
      connection =
          new LoadConnection(cluster, transportSettings, sender, receiver, trafficClass, number);
      loadConnections[number] = connection;
    }
    return connection;
  }

  /** Must be called before the machine counts the stop. */
  void onProcessStopped(Machine machine) {
    if (cluster.getBatchCache() != null) {
      for (Machine peer : cluster.getMachines()) {
        for (TrafficClass trafficClass : CLASSES) {
          getLoadConnection(machine, peer, trafficClass).onSenderStopped();
          getLoadConnection(peer, machine, trafficClass).onReceiverStopped();
        }
      }
    }
  }

  /**
   * Encodes and reads the message once. All receivers share the result, which is immutable. Returns
   * the bytes of all copies.
   */
  long multicast(Machine from, Collection<Integer> members, PeerMessage message) {
    from.getObserver().onMessageSent(from, members, message);
    BatchCache cache = cluster.getBatchCache();
    BatchCache.Frame frame;
    try {
      frame =
          cache == null
              ? BatchCache.Frame.create(message, selectReader(from))
              : cache.createFrame(message, selectReader(from));
    } catch (DecodeException e) {
      if (from.isHonest()) {
        throw e;
      }
      return 0;
    }
    ReplicaProcess sender = from.getProcess();
    Configuration known =
        (sender == null ? cluster.getEpochs() : sender.getEpochs())
            .getLatestEpoch()
            .getConfiguration();
    for (int nodeId : members) {
      // Exchanging the ids of two sites is its own inverse.
      int member = known.getNodeId(nodeId);
      if (member == from.getSiteId() && !from.isHonest()) {
        // A liar's delayed message may name the id that a site switch has since given to it.
        continue;
      }
      Checks.checkState(
          member != from.getSiteId(), "a replica sends to itself through the network");
      for (Machine to : Objects.requireNonNull(machinesByMember.get(member), "unknown receiver")) {
        sendMessage(from, to, frame.message(), frame.encoding());
      }
    }
    return (long) frame.encoding().getLength() * members.size();
  }

  private void sendMessage(Machine from, Machine to, InboundMessage message, Bytes frame) {
    int byteCount = frame.getLength();
    int link = getLink(from, to);
    messageCount++;
    if (cluster.getBatchCache() != null) {
      getLoadConnection(from, to, message.getMessage().getTrafficClass())
          .sendMessage(message, byteCount);
      return;
    }
    if (blockCounts[link] > 0 || (lossProbability > 0 && random.nextDouble() < lossProbability)) {
      return;
    }
    int connection = getConnection(link, message.getMessage().getTrafficClass());
    Runnable arrival = PinnedLinks.prepareDelivery(cluster, from, to, frame, message);
    Runnable delivery =
        () -> {
          if (blockCounts[link] == 0) {
            arrival.run();
          }
        };
    SharedLink uplink = getUplink(from);
    SharedLink downlink = getDownlink(to);
    if (uplink == null || downlink == null) {
      propagateMessage(link, connection, byteCount / BYTES_PER_MS, delivery);
    } else {
      Runnable download = () -> downlink.transmit(connection, byteCount, delivery);
      uplink.transmit(connection, byteCount, () -> propagateMessage(link, connection, 0, download));
    }
  }

  /**
   * A lost packet holds up its connection for a round trip. Congestion windows are not modelled.
   */
  void propagateWithLoss(int connection, int byteCount, Runnable onArrival) {
    int link = connection / CLASSES.size();
    double packetLossProbability = cluster.getSpec().network().lossPercent() / 100;
    if (random.nextDouble() < packetLossProbability * Math.ceilDiv(byteCount, PACKET_BYTES)) {
      lastArrivalsMs[connection] =
          Math.max(lastArrivalsMs[connection], scheduler.getNowMs() + 3L * delaysMs[link]);
    }
    propagateMessage(link, connection, 0, onArrival);
  }

  private void propagateMessage(int link, int connection, int transmissionMs, Runnable onArrival) {
    int maxJitterMs =
        1 + (int) (delaysMs[link] * cluster.getSpec().network().jitterPercent() / 100);
    long arrivalMs = scheduler.getNowMs() + delaysMs[link] + random.nextInt(maxJitterMs + 1);
    lastArrivalsMs[connection] = Math.max(lastArrivalsMs[connection], arrivalMs) + transmissionMs;
    scheduler.scheduleAt(lastArrivalsMs[connection], onArrival);
  }

  private void addBlockCounts(List<Machine> senders, List<Machine> receivers, int increment) {
    senders.forEach(from -> receivers.forEach(to -> blockCounts[getLink(from, to)] += increment));
  }

  private int getLink(Machine from, Machine to) {
    return from.getIndex() * machineCount + to.getIndex();
  }

  private static int getConnection(int link, TrafficClass trafficClass) {
    return link * CLASSES.size() + CLASSES.indexOf(trafficClass);
  }

  /** The cluster's chain may be that of a discarded log, in which a later term's bundles fail. */
  private MessageReader selectReader(Machine sender) {
    ReplicaProcess process = sender.getProcess();
    return process != null
            && process.getEpochs().getLatestTerm() > cluster.getEpochs().getLatestTerm()
        ? new MessageReader(process.getEpochs())
        : reader;
  }
}
