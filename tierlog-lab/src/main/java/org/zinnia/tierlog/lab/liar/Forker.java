package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Shows some honest members a {@link ShadowBranch} instead of an engine's real chain. A leader can
 * do so in any engine. Where the coalition holds a committee's quorum, each of its relay parents
 * can too, with certificates.
 */
abstract class Forker extends Behavior {
  private final Map<EngineId, ShadowBranch> branches = new HashMap<>();

  Forker(LiarContext context, Network next) {
    super(context, next);
  }

  /** Returns whether the honest {@code member} is shown the shadow branch of this engine. */
  abstract boolean isTarget(ValidatorSet validators, int member);

  /** Returns the shadow payload for {@code original}, whose shadow has {@code parent}. */
  abstract Variant createVariant(Proposal original, Bytes body, @Nullable Proposal parent);

  abstract Deviation getDeviation(EngineId engine);

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    ValidatorSet validators =
        message instanceof PeerMessage.Scoped scoped
            ? context.findValidators(scoped.engine())
            : null;
    PeerMessage shadow =
        validators != null && canFork(validators) ? translateMessage(validators, message) : null;
    if (validators == null || shadow == null) {
      next.multicast(members, message);
      return;
    }
    List<Integer> targets =
        multicastExcept(
            members, member -> context.isHonest(member) && isTarget(validators, member), message);
    if (!targets.isEmpty()) {
      next.multicast(targets, shadow);
      context.reportDeviation(getDeviation(validators.getEngine()));
      if (shadow instanceof DisseminationMessage.LaneCommit
          || (shadow instanceof DisseminationMessage.BatchDelivery batch
              && batch.proposal().getJustify().isCommit()
              && getBranch(validators).contains(batch.proposal().getJustify().getCommitted()))) {
        context.reportDeviation(Deviation.CONFLICTING_COMMIT);
      }
    }
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage inbound) {
    PeerMessage message = inbound.getMessage();
    ShadowBranch branch =
        message instanceof PeerMessage.Scoped scoped ? branches.get(scoped.engine()) : null;
    if (branch == null || !context.isHonest(sender)) {
      return true;
    }
    if (message instanceof PeerMessage.Agreement(EngineMessage.Vote vote)) {
      branch.addVote(sender, vote);
    } else if (message instanceof DisseminationMessage.BatchRequest request) {
      List<PeerMessage> batches = branch.serveBatches(request);
      if (!batches.isEmpty()) {
        batches.forEach(batch -> next.send(sender, batch));
        next.send(sender, new DisseminationMessage.BatchResponseEnd(request.engine()));
        return false;
      }
    }
    return true;
  }

  @Override
  void poll() {
    branches.keySet().removeIf(engine -> context.findValidators(engine) == null);
  }

  private ShadowBranch getBranch(ValidatorSet validators) {
    return branches.computeIfAbsent(
        validators.getEngine(), _ -> new ShadowBranch(context, validators));
  }

  private boolean canFork(ValidatorSet validators) {
    return validators.contains(context.getSelf())
        && (context.getLeader(validators.getEngine()) == context.getSelf()
            || context.countMissingSigners(validators) == 0);
  }

  /** Returns the counterpart of {@code message} on the shadow branch, or null if it has none. */
  private @Nullable PeerMessage translateMessage(ValidatorSet validators, PeerMessage message) {
    ShadowBranch branch = getBranch(validators);
    return switch (message) {
      case PeerMessage.Agreement(EngineMessage.Propose propose) ->
          branch.translateProposal(
              propose, parent -> createVariant(propose.proposal(), Bytes.EMPTY, parent));
      case DisseminationMessage.BatchDelivery batch when !batch.pulled() ->
          branch.translateProposal(
              new EngineMessage.Propose(batch.proposal(), batch.viewCertificate()),
              parent -> createVariant(batch.proposal(), batch.body(), parent));
      case PeerMessage.Agreement(EngineMessage.Heartbeat(QuorumCertificate highest)) -> {
        QuorumCertificate shadow = branch.translateCertificate(highest);
        yield shadow == null
            ? null
            : new PeerMessage.Agreement(new EngineMessage.Heartbeat(shadow));
      }
      case DisseminationMessage.LaneCommit(QuorumCertificate commit) -> {
        QuorumCertificate shadow = branch.translateCertificate(commit);
        yield shadow == null || !shadow.isCommit()
            ? null
            : new DisseminationMessage.LaneCommit(shadow);
      }
      default -> null;
    };
  }
}
