package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;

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

  /** By machine; empty if the network has no bandwidth. */
  private final List<SharedLink> uplinks = new ArrayList<>();

  private final List<SharedLink> downlinks = new ArrayList<>();

  private double lossProbability;
  private long messageCount;

  SimulatedNetwork(Cluster cluster) {
    List<Machine> machines = cluster.getMachines();
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = cluster.getRandom();
    this.reader = new MessageReader(cluster.getEpochs());
    this.machineCount = machines.size();
    this.machinesByMember = machines.stream().collect(Collectors.groupingBy(Machine::getMember));
    this.delaysMs = new int[machineCount * machineCount];
    this.blockCounts = new int[delaysMs.length];
    this.lastArrivalsMs = new long[delaysMs.length * CLASSES.size()];
    Double bandwidthMbitS = cluster.getSpec().network().bandwidthMbitS();
    for (Machine from : machines) {
      if (bandwidthMbitS != null) {
        uplinks.add(new SharedLink(scheduler, bandwidthMbitS));
        downlinks.add(new SharedLink(scheduler, bandwidthMbitS));
      }
      for (Machine to : machines) {
        double roundTripMs =
            cluster.getSpec().network().getRoundTripMs(from.getMember(), to.getMember());
        delaysMs[getLink(from, to)] = Math.max(1, (int) (roundTripMs / 2));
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

  /** Encodes and reads the message once. All receivers share the result, which is immutable. */
  void multicast(Machine from, Collection<Integer> members, PeerMessage message) {
    from.getObserver().onMessageSent(from, members, message);
    BatchCache cache = cluster.getBatchCache();
    BatchCache.Frame frame;
    try {
      frame =
          cache == null
              ? BatchCache.Frame.create(message, reader)
              : cache.createFrame(message, reader);
    } catch (DecodeException e) {
      if (from.isHonest()) {
        throw e;
      }
      return;
    }
    for (int member : members) {
      Checks.checkState(
          member != from.getMember(), "a replica sends to itself through the network");
      for (Machine to : Objects.requireNonNull(machinesByMember.get(member), "unknown receiver")) {
        sendMessage(from, to, frame.message(), frame.encoding());
      }
    }
  }

  private void sendMessage(Machine from, Machine to, InboundMessage message, Bytes frame) {
    int byteCount = frame.getLength();
    int link = getLink(from, to);
    messageCount++;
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
    if (cluster.getBatchCache() != null) {
      sendThroughProcessors(from, to, message.getMessage(), byteCount, delivery);
    } else if (uplinks.isEmpty()) {
      propagateMessage(link, connection, byteCount / BYTES_PER_MS, delivery);
    } else {
      Runnable download =
          () -> downlinks.get(to.getIndex()).transmit(connection, byteCount, delivery);
      uplinks
          .get(from.getIndex())
          .transmit(connection, byteCount, () -> propagateMessage(link, connection, 0, download));
    }
  }

  /**
   * A message costs nothing if its receiver is down, and dies with its sender while it is queued.
   */
  private void sendThroughProcessors(
      Machine from, Machine to, PeerMessage message, int byteCount, Runnable delivery) {
    if (to.getProcess() == null) {
      return;
    }
    int link = getLink(from, to);
    int connection = getConnection(link, message.getTrafficClass());
    Runnable download =
        () -> to.getProcessor().receiveMessage(connection, byteCount, message, delivery);
    Runnable propagation =
        () -> {
          if (from.getProcess() != null) {
            delayLostPackets(link, connection, byteCount);
            propagateMessage(link, connection, 0, download);
          }
        };
    from.getProcessor().sendMessage(connection, byteCount, propagation);
  }

  /**
   * A lost packet holds up its connection for a round trip. Congestion windows are not modelled.
   */
  private void delayLostPackets(int link, int connection, int byteCount) {
    double packetLossProbability = cluster.getSpec().network().lossPercent() / 100;
    if (random.nextDouble() < packetLossProbability * Math.ceilDiv(byteCount, PACKET_BYTES)) {
      lastArrivalsMs[connection] =
          Math.max(lastArrivalsMs[connection], scheduler.getNowMs() + 3L * delaysMs[link]);
    }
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
}
