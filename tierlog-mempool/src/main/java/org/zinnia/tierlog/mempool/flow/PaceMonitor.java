package org.zinnia.tierlog.mempool.flow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.MempoolMessage.Probe;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Timing;

/**
 * Sets {@link StepClock#getPaceMs} to the median delay that a few validators report. A replica's
 * delay comes from its round trips and its queue, so it shows a longer path and a shortage of CPU
 * alike. No leader takes part, and liars must be the majority of a private sample.
 */
public final class PaceMonitor {
  private static final int SAMPLE_SIZE = 9;
  private static final int MIN_PROBE_INTERVAL_MS = 125;

  /** Replicas that share cores have long intervals, and probe this often in each. */
  private static final int PROBES_PER_INTERVAL = 3;

  /** The parameters allow for growth by this part of their round trip. */
  private static final int ALLOWED_GROWTH_DIVISOR = 4;

  /** A probe waits for a core only twice, and a round of votes about this often. */
  private static final int QUEUE_DELAY_FACTOR = 12;

  private static final int MAX_PACE_ROUND_TRIPS = 4;

  /** A longer interval removes the queue that caused it, so the pace falls only gradually. */
  private static final double DECAY_PER_PROBE = 0.93;

  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final Deadline nextProbe;
  private final List<Peer> peers = new ArrayList<>();
  private List<Integer> validators = List.of();
  private int nextPeerIndex;
  private int ownDelayMs;

  /** A peer whose last answer is older is silent. */
  private long minAnsweredMs;

  private static final class Peer {
    final int member;
    long minRoundTripMs;
    long growthMs;
    int reportedDelayMs;
    long answeredMs = Long.MIN_VALUE;

    /** When its last silence ended. Earlier probes have waited for the outage to end. */
    long resumedMs;

    Peer(int member, int maxRoundTripMs) {
      this.member = member;
      this.minRoundTripMs = maxRoundTripMs;
    }
  }

  public PaceMonitor(StepClock clock, Outbox outbox, RandomGenerator random) {
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.nextProbe = new Deadline(clock);
  }

  /** Updates the pace and probes the next peer, if that is due. */
  public void poll(Epoch epoch) {
    Timing timing = epoch.getTiming();
    int intervalMs = Math.max(MIN_PROBE_INTERVAL_MS, timing.laneIntervalMs() / PROBES_PER_INTERVAL);
    if (!nextProbe.restartIfExpired(intervalMs)) {
      return;
    }
    if (!validators.equals(epoch.getValidators().getMembers())) {
      drawPeers(epoch);
    }
    minAnsweredMs = clock.getNowMs() - 2L * SAMPLE_SIZE * intervalMs;
    int allowedMs = timing.roundTripMs() / ALLOWED_GROWTH_DIVISOR;
    long queueingMs =
        (long) QUEUE_DELAY_FACTOR
            * (clock.getQueueDelayUs() - StepClock.BUSY_QUEUE_DELAY_US)
            / 1000;
    // Silence is no delay, or an outage would slow down its own recovery.
    long growthMs = computeMedian(peer -> peer.growthMs, 0) - allowedMs;
    ownDelayMs = Math.clamp(Math.max(growthMs, queueingMs), 0, Integer.MAX_VALUE);

    // After a cold start no peer has answered yet, so this replica's queue stands in for theirs.
    // Correct peers may pass on a delay that liars have caused, so its own must confirm theirs.
    long reportedMs = Math.min(ownDelayMs, computeMedian(peer -> peer.reportedDelayMs, queueingMs));
    // A leader that is busier than its peers saves rounds, as far as their limits allow.
    long targetMs = Math.max(reportedMs, Math.min(queueingMs, allowedMs));
    clock.setPaceMs(
        Math.clamp(
            Math.max(targetMs, (long) (DECAY_PER_PROBE * clock.getPaceMs())),
            0,
            MAX_PACE_ROUND_TRIPS * timing.roundTripMs()));

    nextPeerIndex = (nextPeerIndex + 1) % peers.size();
    outbox.send(
        peers.get(nextPeerIndex).member,
        new Probe(epoch.getValidators().getEngine(), clock.getNowMs(), ownDelayMs, false));
  }

  public void onProbe(int sender, Probe probe) {
    if (!probe.isAnswer()) {
      outbox.send(sender, new Probe(probe.engine(), probe.sentMs(), ownDelayMs, true));
      return;
    }
    for (Peer peer : peers) {
      if (peer.member == sender && probe.sentMs() <= clock.getNowMs()) {
        long roundTripMs = clock.getNowMs() - probe.sentMs();
        peer.resumedMs = peer.answeredMs < minAnsweredMs ? clock.getNowMs() : peer.resumedMs;
        peer.minRoundTripMs = Math.min(peer.minRoundTripMs, roundTripMs);
        peer.growthMs = probe.sentMs() < peer.resumedMs ? 0 : roundTripMs - peer.minRoundTripMs;
        peer.reportedDelayMs = probe.delayMs();
        peer.answeredMs = clock.getNowMs();
      }
    }
  }

  private long computeMedian(ToLongFunction<Peer> figure, long silentValue) {
    long[] values =
        peers.stream()
            .mapToLong(
                peer -> peer.answeredMs < minAnsweredMs ? silentValue : figure.applyAsLong(peer))
            .sorted()
            .toArray();
    return values[(values.length - 1) / 2];
  }

  private void drawPeers(Epoch epoch) {
    validators = epoch.getValidators().getMembers();
    List<Integer> others = new ArrayList<>(validators);
    others.remove(Integer.valueOf(outbox.getSelf()));
    Collections.shuffle(others, random);
    peers.clear();
    others.stream()
        .limit(SAMPLE_SIZE)
        .forEach(member -> peers.add(new Peer(member, epoch.getTiming().roundTripMs())));
  }
}
