package org.zinnia.tierlog.lab.replica;

import io.netty.channel.Channel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.cluster.ActiveFaults;
import org.zinnia.tierlog.lab.cluster.FaultEffect;
import org.zinnia.tierlog.lab.cluster.ReplicaDirectory;
import org.zinnia.tierlog.lab.cluster.StartupClock;
import org.zinnia.tierlog.lab.cluster.SyncedSizes;
import org.zinnia.tierlog.lab.liar.Liar;
import org.zinnia.tierlog.lab.network.Endpoint;
import org.zinnia.tierlog.lab.network.LinkEmulator;
import org.zinnia.tierlog.lab.network.NetworkProfile;
import org.zinnia.tierlog.lab.stage.ReplicaTracer;
import org.zinnia.tierlog.lab.stage.TraceFile;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.storage.Disk;

/**
 * Applies the emulated network and the active faults to one replica's links, disk, clock and
 * messages, and traces its stages.
 */
final class LabHooks extends Liar {
  /** In the time of the slow clock, so about half a second. */
  private static final int RESUME_POLL_INTERVAL_MS = 30;

  private final int member;
  private final Path resumeFile;
  private final LinkEmulator links;
  private final SyncedSizes syncedSizes;
  private final TraceFile traceFile;
  private final ReplicaTracer tracer;
  private final StartupClock clock =
      new StartupClock(Boolean.getBoolean(StartupClock.SLOW_START_PROPERTY));
  private volatile ActiveFaults faults = ActiveFaults.NONE;
  private volatile long clockOffsetMs;

  LabHooks(Path labRoot, ReplicaDirectory directory, Path dataDirectory, NetworkProfile network) {
    super(directory.member(), new LabLiarEnvironment(labRoot, directory));
    this.member = directory.member();
    this.resumeFile = directory.getResumeFile();
    this.links = new LinkEmulator(network, Endpoint.createReplica(member));
    this.syncedSizes = new SyncedSizes(directory.getSyncedSizeDirectory(), dataDirectory);
    this.traceFile = TraceFile.openForReplica(labRoot, member);
    this.tracer = new ReplicaTracer(traceFile, System::currentTimeMillis);
  }

  void flushTrace() {
    traceFile.flushEvents();
  }

  void setFaults(ActiveFaults newFaults) {
    if (!newFaults.equals(faults)) {
      faults = newFaults;
      clockOffsetMs = newFaults.computeClockOffsetMs(member);
      links.setFaults(newFaults.toLinkFaults());
      setLies(newFaults.collectLies(member), newFaults.collectMembers(FaultEffect.LYING));
    }
  }

  /** A replica whose clock is suspended is not polled, so it dials no peer. */
  @Override
  public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
    if (clock.isSuspended() && !Files.exists(resumeFile)) {
      return nowMs + RESUME_POLL_INTERVAL_MS;
    }
    clock.resumeClock();
    return super.pollReplica(replica, nowMs, wallClockMs);
  }

  @Override
  public long readReplicaTimeMs(long nowMs) {
    return clock.readTimeMs(nowMs);
  }

  @Override
  public long convertDeadlineMs(long deadlineMs) {
    return clock.convertDeadlineMs(deadlineMs);
  }

  @Override
  public boolean isClockSlow() {
    return clock.isSlow();
  }

  @Override
  public long getWallClockMs() {
    return System.currentTimeMillis() + clockOffsetMs;
  }

  @Override
  public Disk decorateDisk(Disk disk) {
    return new FaultyDisk(disk, syncedSizes, this::hasEffect);
  }

  @Override
  public void onPeerDialed(Channel channel, int peer, TrafficClass trafficClass) {
    links.attachDialledChannel(channel, peer);
  }

  @Override
  public void onPeerAccepted(Channel channel, int peer, TrafficClass trafficClass) {
    links.attachAcceptedChannel(channel);
  }

  @Override
  public void onClientAccepted(Channel channel) {
    links.attachAcceptedChannel(channel);
  }

  @Override
  public Network decorateNetwork(Network realNetwork) {
    return super.decorateNetwork(
        (members, message) -> {
          tracer.onSent(message);
          realNetwork.multicast(members, message);
        });
  }

  @Override
  public boolean acceptMessage(int sender, InboundMessage message) {
    clock.resumeClock();
    tracer.onReceived(message);
    return super.acceptMessage(sender, message);
  }

  @Override
  public Admission submitBundle(Replica replica, VerifiedBundle bundle) {
    tracer.onSubmitted(bundle.getHeader());
    return super.submitBundle(replica, bundle);
  }

  @Override
  public void onCommitted(CommittedBlock block) {
    clock.onCommitted();
    tracer.onCommitted(block);
  }

  @Override
  public void onSaved(SavedCheckpoint checkpoint) {
    tracer.onSaved(checkpoint);
  }

  private boolean hasEffect(FaultEffect effect) {
    return faults.hasEffect(effect, member);
  }
}
