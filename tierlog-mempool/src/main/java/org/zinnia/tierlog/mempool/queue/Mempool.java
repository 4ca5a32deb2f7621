package org.zinnia.tierlog.mempool.queue;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.budget.Cost;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward.Route;
import org.zinnia.tierlog.core.message.MempoolMessage.CreditGrant;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.mempool.flow.ExecutionBacklog;
import org.zinnia.tierlog.mempool.flow.LoadMeter;
import org.zinnia.tierlog.mempool.flow.Pacer;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * The bundles that wait for a batch of this replica's own lane. As the leader's, it grants credit,
 * queues bundles and chooses each batch. As another validator's, it passes bundles to the leader,
 * and decides whether the leader is overdue with one.
 */
public final class Mempool {
  /** A member's queue holds this multiple of its credit, since the replicas' figures differ. */
  private static final int CREDIT_TOLERANCE_FACTOR = 2;

  /** A bundle after a gap waits for at least this many target delays. */
  private static final int GAP_TARGET_DELAYS = 4;

  private final StepClock clock;
  private final Outbox outbox;
  private final Epoch epoch;
  private final Lane lane;
  private final LoadMeter load;
  private final BatchedSequences sequences;
  private final ExecutionBudget budget;
  private final BundleQueue queue;
  private final CreditGrants grants;
  private final InclusionDeadline inclusionDeadline;
  private final ThroughputWatch throughputWatch;
  private final Deadline nextGapExpiry;
  private final Deadline nextOverloadNotice;

  private Pacer pacer;
  private @Nullable View view;
  private int leader = -1;
  private boolean hasReadBranch;
  private boolean isThrottling;
  private long lastBlockMs;
 private int outageCount;

  public Mempool(
      StepClock clock,
      Outbox outbox,
      Epoch epoch,
      Lane lane,
      List<Lane> allLanes,
      LoadMeter load,
      ExecutionBacklog backlog,
      StreamCounters counters) {
    ValidatorSet committee = lane.getCommittee();
    this.clock = clock;
    this.outbox = outbox;
    this.epoch = epoch;
    this.lane = lane;
    this.load = load;
    this.sequences = new BatchedSequences(counters);
    this.budget = new ExecutionBudget(clock, epoch.getTiming(), lane, allLanes, backlog, counters);
    this.queue = new BundleQueue(sequences, load, budget, committee.getSize());
    this.grants = new CreditGrants(clock, outbox, committee.getEngine(), load);
    this.inclusionDeadline = new InclusionDeadline(clock, outbox, lane, load, counters);
    this.throughputWatch = new ThroughputWatch(clock, epoch, lane, load, counters);
    this.nextGapExpiry = new Deadline(clock);
    this.nextOverloadNotice = new Deadline(clock);
    this.pacer = createPacer();
    this.lastBlockMs = clock.getNowMs();
    lane.addOrderListener(tip -> onOrdered(tip.batch()));
  }

  /** Follows the lane's engine. Entry replicas resend their bundles to a new leader. */
  public void setView(View currentView, int currentLeader) {
    if (leader != currentLeader) {
      leader = currentLeader;
      queue.clear();
    }
    if (!currentView.equals(view)) {
      view = currentView;
      hasReadBranch = false;
 outageCount = load.getOutageCount();
      sequences.resetBranch(List.of());
      grants.clear();
      inclusionDeadline.onViewChange();
      throughputWatch.onViewChange();
      pacer = createPacer();
    }
  }

  /** Takes a bundle that {@code sender} has forwarded to the lane. */
  public void offerBundle(int sender, Route route, VerifiedBundle bundle) {
    if (leader == outbox.getSelf()) {
      queueBundle(sender, route, bundle);
    } else if (route == Route.ESCALATED) {
      if (isWithinBudget(bundle)) {
        inclusionDeadline.addBundle(sender, bundle);
      }
    } else if (route == Route.ENTRY || route == Route.CREDIT_REQUEST) {
      boolean isWatched = isWithinBudget(bundle) && throughputWatch.tryWatchBundle(bundle);
      Route nextRoute = isWatched ? Route.WATCHED : Route.MEMBER;
      outbox.forwardBundle(List.of(leader), lane.getCommittee().getEngine(), nextRoute, bundle);
    }
  }

  /** Takes the bundles that follow {@code parent}, or returns null if none may be proposed now. */
  public @Nullable BatchBody takeBatch(ProposalRef parent) {
    if (!hasReadBranch) {
      hasReadBranch = true;
      sequences.resetBranch(lane.getChain().getPath(0, parent));
    }
    if (load.getOutageCount() > outageCount && isThrottling) {
      // No queue was to blame for the late batches. Only the blocks' timestamps show an outage, since a leader that lags in an overload sees no block for a while either.
      pacer = createPacer();
    }
    outageCount = load.getOutageCount();
    long maxCost = queue.hasReadyBundle() ? getBatchLimit(lane.getChain().getCost(parent)) : 0;
    BatchBody body =
        maxCost > 0
            ? BatchBody.concatenate(queue.takeBundles(maxCost, lane.getChain().getPath(0, parent)))
            : null;
    pacer.setBacklogged(queue.hasReadyBundle(), clock.getNowMs());
    boolean wasThrottling = isThrottling;
    isThrottling = pacer.isThrottling(clock.getNowMs());
    if (wasThrottling && !isThrottling) {
      grants.endThrottling();
    }
    return body;
  }

  private long getBatchLimit(long unorderedCost) {
    long limit = pacer.getBatchLimit(unorderedCost, clock.getNowMs());
    return limit <= 0 && queue.hasReadyDemand()
        ? pacer.getDemandBatchLimit(unorderedCost, clock.getNowMs())
        : limit;
  }

  /** Reports a proposed body, of which {@code chunkedBytes} were sent ahead in chunks. */
  public void onProposed(long height, BatchBody body, int chunkedBytes) {
    long cost = Cost.computeBatchCost(body.getBatch(), body.getBundles().size());
    pacer.onProposed(height, cost, chunkedBytes, clock.getNowMs());
  }

  /** Reports the engine's highest certificate. */
  public void onCertified(Rank certified) {
    if (certified.view().equals(view)) {
      pacer.onCertified(certified.height(), clock.getNowMs());
    }
  }

  /** Reports each batch that the lane commits, in the order of their heights. */
  public void onCommitted(HeldBatch batch) {
    inclusionDeadline.onCommitted(batch);
    throughputWatch.onCommitted(
        Cost.computeBatchCost(batch.proposal().getBatch(), batch.bundles().size()));
  }

  /** Returns whether the leader has missed the inclusion deadline of a bundle, or is too slow. */
  public boolean pollInclusion() {
    boolean isOverdue = inclusionDeadline.pollDemand(leader);
    return throughputWatch.pollSlowness(inclusionDeadline.getDemand()) || isOverdue;
  }

  /** See {@link Pacer#isSustainingLoad}. */
  public boolean isSustainingLoad() {
    return pacer.isSustainingLoad(clock.getNowMs());
  }

  /** The leader will serve the watched bundles whatever its own estimate, so they count. */
  private boolean isWithinBudget(VerifiedBundle bundle) {
    int member = bundle.getHeader().stream().member();
    return !budget.isExhausted(member, throughputWatch.getInstructionCount(member));
  }

  private void queueBundle(int sender, Route route, VerifiedBundle bundle) {
    int member = bundle.getHeader().stream().member();
    if (route == Route.DEMANDED && lane.getCommittee().contains(sender)) {
      queue.setDemand(sender, bundle);
      return;
    }
    if (route == Route.WATCHED && lane.getCommittee().contains(sender)) {
      queue.offerWatchedBundle(sender, bundle);
    }
    boolean isPassedOn = route == Route.MEMBER || route == Route.WATCHED;
    // A copy earns no grant, or a replica could divert a member's grants by repeating its bundles.
    long maxCost = CREDIT_TOLERANCE_FACTOR * grants.getCredit(member) + Limits.MAX_BUNDLE_BYTES;
    if (queue.offerBundle(bundle, maxCost) && (route == Route.CREDIT_REQUEST || isPassedOn)) {
      // A validator does not name the entry replica, which is usually the member's own.
      grants.onRequest(isPassedOn ? member : sender, member, pacer.getCreditPool(), isThrottling);
    } else if (route == Route.CREDIT_REQUEST && isThrottling) {
      grants.onThrottledCopy(sender, member);
    }
  }

  private void onOrdered(ProposalRef tip) {
    budget.onOrdered();
    if (clock.getNowMs() - lastBlockMs
        > (long) LoadMeter.OUTAGE_TARGET_DELAYS * load.getTiming().targetDelayMs() ) {
      // An outage may have used up the reserve, which takeBatch is about to restore.
      nextOverloadNotice.restart(load.getTiming().targetDelayMs());
    }
    lastBlockMs = clock.getNowMs();
    pacer.onOrdered(tip.height(), clock.getNowMs());
    if (pacer.isOverloaded(clock.getNowMs())
        && nextOverloadNotice.restartIfExpired(load.getTiming().targetDelayMs())) {
      ValidatorSet committee = lane.getCommittee();
      outbox.multicast(
          committee.getMembers(),
          new CreditGrant(committee.getEngine(), CreditGrant.ANY_MEMBER, 0, true));
    }
    if (nextGapExpiry.restartIfExpired(
        (long) GAP_TARGET_DELAYS * load.getTiming().targetDelayMs())) {
      sequences.removeOrdered();
      queue.expireBlockedStreams();
    }
  }

  private Pacer createPacer() {
    return new Pacer(load, lane.getIndex(), lane.getCommittee().getSize(), epoch.getParameters());
  }
}
