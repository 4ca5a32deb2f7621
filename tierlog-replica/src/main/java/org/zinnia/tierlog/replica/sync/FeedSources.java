package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.PeerSelector;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Chooses the one peer that feeds a {@link FeedFollower}: the first preferred source that works, or
 * else a random voter, nearest first.
 */
final class FeedSources {
  private static final PeerSelector.Settings SETTINGS =
      new PeerSelector.Settings(0, 1000, 30_000, 60_000, 0, 0);

  private final StepClock clock;
  private final RandomGenerator random;
  private final NodeIdentity identity;
  private final SyncOptions options;
  private final PeerSelector selector = new PeerSelector(SETTINGS);
  private long epochNumber = -1;
  private List<Integer> preferredSources = List.of();
  private List<Integer> voters = List.of();
  private int source = -1;

  FeedSources(StepClock clock, RandomGenerator random, NodeIdentity identity, SyncOptions options) {
    this.clock = clock;
    this.random = random;
    this.identity = identity;
    this.options = options;
  }

  int getSource() {
    Epoch epoch = identity.epochs().getLatestEpoch();
    if (epoch.getNumber() != epochNumber) {
      epochNumber = epoch.getNumber();
      listCandidates(epoch.getConfiguration());
      if (!preferredSources.contains(source) && !voters.contains(source)) {
        selectSource();
      }
    }
    return source;
  }

  void replaceSource() {
    selector.recordFailure(getSource(), clock.getNowMs());
    selectSource();
  }

  /**
   * Returns a random voter, whose answer shows whether the source withholds blocks, and the better
   * sources that may work again.
   */
  Set<Integer> drawProbeTargets() {
    Set<Integer> targets = new TreeSet<>(listBetterSources());
    targets.add(voters.get(random.nextInt(voters.size())));
    targets.remove(source);
    return targets;
  }

  /** Reports that {@code peer} has the latest blocks, and returns whether it becomes the source. */
  boolean onProbeAnswer(int peer) {
    boolean isBetter = listBetterSources().contains(peer);
    if (isBetter) {
      source = peer;
    }
    return isBetter;
  }

  private List<Integer> listBetterSources() {
    int current = getSource();
    return preferredSources.stream()
        .takeWhile(peer -> peer != current)
        .filter(peer -> !selector.isInBackoff(peer, clock.getNowMs()))
        .toList();
  }

  private void listCandidates(Configuration configuration) {
    int self = identity.keys().getNodeId(configuration);
    String region = configuration.hasNode(self) ? configuration.getMember(self).region() : "";
    List<Integer> shuffled = new ArrayList<>(configuration.listVoters());
    shuffled.remove(Integer.valueOf(self));
    Collections.shuffle(shuffled, random);
    shuffled.sort(
        Comparator.comparing(voter -> !configuration.getMember(voter).region().equals(region)));
    voters = shuffled;
    preferredSources = options.listFeedSources(configuration, self);
  }

  private void selectSource() {
    source =
        selector.selectPeer(
            Stream.concat(preferredSources.stream(), voters.stream()).toList(), clock.getNowMs());
    if (selector.isInBackoff(source, clock.getNowMs())) {
      // All fail while the log is stalled, and the first backoff to end may be a dead peer's.
      source = voters.get(random.nextInt(voters.size()));
    }
  }
}
