package org.zinnia.tierlog.ordering;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * Forms an engine's certificates in a region other than the leader's, from copies of the votes. The
 * region then has each one when the leader does, and not one wide-area hop later.
 *
 * <p>Nothing depends on a collector: the leader's own certificate follows in any case. So it is
 * never replaced, and it searches for no invalid vote.
 */
public final class RegionCollector {
  /** Bounds the copies of a vote. The largest regions come first. */
  private static final int MAX_COLLECTORS = 6;

  /** A subscriber is forgotten after this many proposals without a vote from it. */
  private static final int SUBSCRIPTION_HEIGHTS = 64;

  private static final int MAX_HEIGHT_AHEAD = 2 * EngineConfig.PIPELINE_DEPTH;

  private final Epoch epoch;
  private final ValidatorSet validators;
  private final View view;
  private final int self;
  private final NavigableMap<Long, Tally> tallies = new TreeMap<>();

  /** The hubs and direct voters of this region, each with the height of its last vote. */
  private final Map<Integer, Long> subscribers = new TreeMap<>();

  /** Limits the pairings that invalid votes can cause. */
  private final Deadline backoffEnd;

  private static final class Tally {
    final BitSet voters = new BitSet();
    final Map<VoteStatement, Map<Integer, Bytes>> signatures = new HashMap<>();
  }

  public RegionCollector(
      StepClock clock, Epoch epoch, ValidatorSet validators, View view, int self) {
    this.epoch = epoch;
    this.validators = validators;
    this.view = view;
    this.self = self;
    this.backoffEnd = new Deadline(clock);
  }

  /** Returns whether this replica has the CPU time to send copies of votes. */
  public static boolean areCopiesAffordable(StepClock clock, Epoch epoch) {
    return clock.getQueueDelayUs() < StepClock.BUSY_QUEUE_DELAY_US
        && !Parameters.isPackedInterval(epoch.getParameters().blockIntervalMs());
  }

  /** Returns the collectors of {@code view}, by region. */
  public static Map<String, Integer> selectCollectors(
      Epoch epoch, ValidatorSet validators, View view) {
    Map<String, List<Integer>> regions =
        validators.getMembers().stream()
            .collect(
                Collectors.groupingBy(
                    member -> epoch.getMember(member).region(), TreeMap::new, Collectors.toList()));
    regions.remove(epoch.getMember(validators.getLeader(view)).region());
    long offset = epoch.getNumber() + view.round();
    Map<String, Integer> collectors = new TreeMap<>();
    regions.entrySet().stream()
        .sorted(Comparator.comparingInt(region -> -region.getValue().size()))
        .limit(MAX_COLLECTORS)
        .forEach(
            region ->
                collectors.put(
                    region.getKey(),
                    region.getValue().get(Math.floorMod(offset, region.getValue().size()))));
    return collectors;
  }

  /**
   * Takes a vote that {@code sender} attributes to {@code member}, and returns the verified
   * certificate that it completes.
   *
   * @param certifiedHeight the height up to which this replica needs no such certificate
   */
  public @Nullable QuorumCertificate addVote(
      int sender, int member, EngineMessage.Vote vote, long certifiedHeight) {
    VoteStatement statement = vote.statement();
    long height = statement.proposal().height();
    
    if (!validators.contains(sender) || !validators.contains(member)) {
      return null;
    }
    if (sender != self && epoch.getMember(sender).region().equals(epoch.getMember(self).region())) {
      subscribers.put(sender, certifiedHeight);
    }
    tallies.headMap(certifiedHeight, true).clear();
    if (!statement.view().equals(view)
        || height <= certifiedHeight
        || height > certifiedHeight + MAX_HEIGHT_AHEAD
        || !backoffEnd.hasExpired()) {
      return null;
    }
    Tally tally = tallies.computeIfAbsent(height, _ -> new Tally());
    if (tally.voters.get(member)) {
      return null;
    }
    tally.voters.set(member);
    Map<Integer, Bytes> signatures =
        tally.signatures.computeIfAbsent(statement, _ -> new HashMap<>());
    signatures.put(member, vote.signature());
    return signatures.size() == validators.getQuorum() ? certify(statement, signatures) : null;
  }

  /** Returns the replicas of this region to which a certificate of {@code height} goes. */
  public List<Integer> listSubscribers(long height) {
    subscribers.values().removeIf(votedHeight -> votedHeight < height - SUBSCRIPTION_HEIGHTS);
    return List.copyOf(subscribers.keySet());
  }

  private @Nullable QuorumCertificate certify(
      VoteStatement statement, Map<Integer, Bytes> signatures) {
    AggregateSignature sum = validators.aggregate(signatures);
    QuorumCertificate certificate = sum == null ? null : new QuorumCertificate(statement, sum);
    if (certificate != null && validators.verifyCertificate(certificate)) {
      return certificate;
    }
    backoffEnd.restart(epoch.getTiming().blockTimeoutMs());
    return null;
  }
}
