package org.zinnia.tierlog.core.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * Sends messages. Those addressed to this replica are queued for the next poll, so no handler is
 * re-entered.
 */
public final class Outbox {
  private int self;
  private final Network network;
  private final StepClock clock;
  private final Deque<Envelope> loopback = new ArrayDeque<>();
  private IntSupplier latestSelf = this::getSelf;
  private List<Integer> planSources = List.of();

  public Outbox(int self, Network network, StepClock clock) {
    this.self = self;
    this.network = network;
    this.clock = clock;
  }

  /** Sets the id of this process in the epoch that starts. */
  public void setSelf(int self) {
    this.self = self;
  }

  /** Returns the id of this process in its current epoch: a member's, or an observer's. */
  public int getSelf() {
    return self;
  }

  public void setLatestSelf(IntSupplier latestId) {
    latestSelf = latestId;
  }

  /**
   * Returns the id of this process in the latest known configuration, by which peers know it. It
   * differs from {@link #getSelf} until the log has reached a site switch.
   */
  public int getLatestSelf() {
    return latestSelf.getAsInt();
  }

  public void setPlanSources(List<Integer> followers) {
    planSources = followers;
  }

  /**
   * Returns the replicas without a vote that pulls may address while a recovery plan is pending.
   */
  public List<Integer> getPlanSources() {
    return planSources;
  }

  public void send(int member, PeerMessage message) {
    multicast(List.of(member), message);
  }

  public void multicast(Collection<Integer> members, PeerMessage message) {
    deliver(members, message, List.of());
  }

  public void forwardBundle(
      Collection<Integer> members,
      EngineId lane,
      MempoolMessage.BundleForward.Route route,
      VerifiedBundle bundle) {
    deliver(
        members,
        new MempoolMessage.BundleForward(lane, route, bundle.getBundle()),
        List.of(bundle));
  }

  public @Nullable Envelope takeLoopback() {
    return loopback.poll();
  }

  private void deliver(
      Collection<Integer> members, PeerMessage message, List<VerifiedBundle> bundles) {
    List<Integer> peers = new ArrayList<>(members);
    // These are addressed by the latest configuration.
    int ownId =
        message instanceof PeerMessage.Sync || message instanceof PeerMessage.DiskCheck
            ? getLatestSelf()
            : self;
    if (peers.remove(Integer.valueOf(ownId))) {
      loopback.add(new Envelope(ownId, message, bundles));
      clock.requestPoll();
    }
    if (!peers.isEmpty()) {
      network.multicast(peers, message);
    }
  }
}
