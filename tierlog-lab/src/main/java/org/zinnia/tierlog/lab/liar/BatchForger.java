package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * As a lane leader, pushes side batches that name a view of another leader, so that no engine sees
 * them. It drops the bundles of its own clients.
 */
final class BatchForger extends Behavior {
  private static final int BACKLOG_BYTES = 1_000_000;

  /** What the side batches make the other replicas believe. */
  enum Mode {
    /**
     * Each forwarded bundle is in a batch. Only demands are really served. A liar with an odd id
     * also keeps committing nonces, so that its side batches are discarded before they are late.
     */
    BUNDLES,

    /** The order window is full, and committed by a forged certificate. Nothing is served. */
    BACKLOG
  }

  private final Mode mode;
  private final Deadline nextNonce;

  /** The replica's last real batch, and the end of the side branch above it. */
  private @Nullable Proposal realTip;

  private @Nullable Proposal forgedTip;

  BatchForger(LiarContext context, Network next, Mode mode) {
    super(context, next);
    this.mode = mode;
    this.nextNonce = new Deadline(context.getClock());
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (message instanceof BatchDelivery batch
        && !batch.pulled()
        && context.isLaneLeader(batch.engine())
        && !batch.proposal().equals(realTip)) {
      realTip = batch.proposal();
      forgedTip = null;
    }
    next.multicast(members, message);
  }

  @Override
  boolean acceptBundle(VerifiedBundle bundle) {
    return !context.isLaneLeader(context.getCommittee().getEngine());
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage inbound) {
    if (!(inbound.getMessage() instanceof BundleForward forward)
        || realTip == null
        || !realTip.getEngine().equals(forward.engine())
        || !context.isLaneLeader(forward.engine())
        || (mode == Mode.BUNDLES && forward.route() == BundleForward.Route.DEMANDED)) {
      return true;
    }

    if (mode == Mode.BUNDLES) {
      var _ = pushBatch(realTip, realTip.getJustify(), List.of(forward.bundle()));
    } else if (forgedTip == null) {
      Proposal backlog =
          pushBatch(
              realTip, realTip.getJustify(), List.of(context.createFillerBundle(BACKLOG_BYTES)));
      QuorumCertificate commit =
          new QuorumCertificate(
              backlog.createVoteStatement().toCommitVote(), realTip.getJustify().signature());
      var _ = pushBatch(realTip, commit, List.of());
    }
    return false;
  }

  @Override
  void poll() {
    EngineId lane = context.getCommittee().getEngine();
    if (mode == Mode.BUNDLES
        && context.getSelf() % 2 == 1
        && context.isLaneLeader(lane)
        && nextNonce.restartIfExpired(context.getEpoch().getTiming().laneTimeoutMs())) {
      Nonce nonce = new Nonce(context.getSelf(), context.getClock().getNowMs());
      context.injectMessage(
          context.getCommittee().getSuccessor(context.getSelf()),
          new PeerMessage.Agreement(new EngineMessage.NonceRequest(lane, nonce, true)));
    }
  }

  private Proposal pushBatch(Proposal base, QuorumCertificate justify, List<Bundle> bundles) {
    long round = base.getView().round() + 1;
    boolean isFirstCandidate =
        context.getCommittee().getCandidates(round).getFirst() == context.getSelf();
    Variant variant = Variant.createBatch(bundles);
    Proposal batch =
        new Proposal(
            new View(round, isFirstCandidate ? 1 : 0),
            (forgedTip == null ? base : forgedTip).getRef(),
            justify,
            List.of(),
            variant.payload());
    forgedTip = batch;

    context.reportDeviation(Deviation.FORGED_BATCH);
    next.multicast(
        context.listHonestMembers(context.getEpoch().getValidators()),
        new BatchDelivery(batch, null, false, variant.body()));
    return batch;
  }
}
