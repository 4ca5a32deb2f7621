package org.zinnia.tierlog.dissemination.relay;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The leader of one view judges its members by their votes. Lag is measured from the certificates,
 * so a dead or paused member stops relaying, and a lane that is slow as a whole keeps its relay
 * topology.
 */
final class RelayTopologySelector {
  private static final long NO_VOTE = -1;

  private final int self;
  private final StepClock clock;
  private final Parameters parameters;
  private final ValidatorSet committee;
  private final View view;
  private final @Nullable ViewCertificate viewCertificate;
  private final RelayWeights weights;

  // Indexed by slot.
  private final long[] votedHeights;
  private final long[] exemptUntilMs;

  /** The certified height at the times of the recent proposals. */
  private final NavigableMap<Long, Long> certifiedHeights = new TreeMap<>();

  /** A member that has not voted up to this height is absent. */
  private long requiredHeight;

  /** Starts with the signers of {@code viewCertificate}, or with everyone in the first view. */
  RelayTopologySelector(
      int self,
      StepClock clock,
      Epoch epoch,
      ValidatorSet committee,
      @Nullable ViewCertificate viewCertificate,
      List<Integer> inheritedWeights) {
    this.self = self;
    this.clock = clock;
    this.parameters = epoch.getParameters();
    this.committee = committee;
    this.view =
        viewCertificate == null ? committee.getFirstView() : viewCertificate.statement().view();
    this.viewCertificate = viewCertificate;
    this.weights = new RelayWeights(inheritedWeights, parameters.roundTripMs(), clock.getNowMs());
    this.votedHeights = new long[committee.getSize()];
    this.exemptUntilMs = new long[committee.getSize()];
    if (viewCertificate != null) {
      Arrays.setAll(
          votedHeights, slot -> viewCertificate.signature().signers().get(slot) ? 0 : NO_VOTE);
    }
  }

  @Nullable ViewCertificate getViewCertificate() {
    return viewCertificate;
  }

  View getView() {
    return view;
  }

  /** Takes a vote without verifying it: a member can only put itself on the relay topology. */
  void onVote(int member, VoteStatement statement) {
    int slot = committee.getIndex(member);
    if (statement.view().equals(view)) {
      votedHeights[slot] = Math.max(votedHeights[slot], statement.proposal().height());
    }
  }

  /** Leaves {@code member} out of the relays for one lease. */
  void exemptMember(int member) {
    exemptUntilMs[committee.getIndex(member)] = clock.getNowMs() + Relay.getLeaseMs(parameters);
  }

  void onConnectionLost(int member) {
    votedHeights[committee.getIndex(member)] = NO_VOTE;
  }

  void onReport(int member, DisseminationMessage.RelayReport report) {
    if (report.isExempt()) {
      exemptMember(member);
    }
    weights.onReport(committee.getIndex(member), report.queueDelayMs(), clock.getNowMs());
  }

  List<Integer> listWeights() {
    return weights.listWeights();
  }

  /** A member is absent if it has not voted for what was certified half a timeout ago. */
  void onProposal(Proposal proposal) {
    long nowMs = clock.getNowMs();
    if (proposal.getJustify().getView().equals(view)) {
      certifiedHeights.put(nowMs, proposal.getJustify().getProposal().height());
    }
    Long requiredMs = certifiedHeights.floorKey(nowMs - parameters.laneTimeoutMs() / 2);
    if (requiredMs != null) {
      int[] presentSlots = streamSlots().filter(slot -> !isAbsent(slot)).toArray();
      certifiedHeights.headMap(requiredMs).clear();
      requiredHeight = certifiedHeights.firstEntry().getValue();
      Arrays.stream(presentSlots)
          .filter(this::isAbsent)
          .forEach(slot -> weights.onAbsence(slot, nowMs));
    }
    weights.updateWeights(selectRelays(), nowMs);
  }

  IntStream streamAbsentMembers() {
    return streamSlots().filter(this::isAbsent).map(committee.getMembers()::get);
  }

  /** Leaves out the absent, and then the exempt while enough others remain. */
  BitSet selectRelays() {
    long nowMs = clock.getNowMs();
    BitSet relays = new BitSet();
    streamSlots().forEach(relays::set);
    for (IntStream slots :
        List.of(
            streamSlots().filter(this::isAbsent),
            streamSlots().filter(slot -> exemptUntilMs[slot] > nowMs))) {
      slots.forEach(
          slot -> {
            if (relays.cardinality() > RelayPlan.getMinRelayCount(committee)) {
              relays.clear(slot);
            }
          });
    }
    return relays;
  }

  private boolean isAbsent(int slot) {
    return votedHeights[slot] < requiredHeight;
  }

  /** Returns the slots of the members other than this leader. */
  private IntStream streamSlots() {
    int ownSlot = committee.getIndex(self);
    return IntStream.range(0, committee.getSize()).filter(slot -> slot != ownSlot);
  }
}
