package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Shows half of the honest members other valid proposals than the rest, and signs both chains with
 * the coalition's keys. Under an honest leader it mixes invalid shares into its votes.
 */
final class Equivocator extends Forker {
  private static final int VOTES_PER_INVALID_SHARE = 16;

  Equivocator(LiarContext context, Network next) {
    super(context, next);
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    if (message instanceof PeerMessage.Agreement(EngineMessage.Vote vote)
        && members.stream().allMatch(context::isHonest)
        && (vote.statement().proposal().height() + context.getSelf()) % VOTES_PER_INVALID_SHARE
            == 0) {
      // A valid curve point, so that only a pairing can reject it.
      Bytes share =
          context.getKeys(context.getSelf()).voteSigner().sign(vote.statement().toBytes());
      next.multicast(
          members, new PeerMessage.Agreement(new EngineMessage.Vote(vote.statement(), share)));
      context.reportDeviation(Deviation.INVALID_SHARE);
    } else if (message instanceof GroupReport report && report.votes().size() > 1) {
      next.multicast(members, swapShares(report));
      context.reportDeviation(Deviation.INVALID_SHARE);
    } else {
      super.multicast(members, message);
    }
  }

  /** As a hub, it attributes one member's share to all, which must not get them excluded. */
  private static GroupReport swapShares(GroupReport report) {
    Map<Integer, EngineMessage.Vote> votes = new TreeMap<>(report.votes());
    EngineMessage.Vote first = votes.values().iterator().next();
    votes.replaceAll((_, _) -> first);
    return new GroupReport(report.engine(), votes, report.statuses());
  }

  /** A committee's own honest members are halved separately, so that each half has voters. */
  @Override
  boolean isTarget(ValidatorSet validators, int member) {
    if (validators.getEngine().isTopLayer() || !validators.contains(member)) {
      return context.isInSecondHalf(member);
    }
    List<Integer> honest = context.listHonestMembers(validators);
    return honest.indexOf(member) >= Math.ceilDiv(honest.size(), 2);
  }

  /** A shadow batch has its bundles in reverse order, and a shadow block orders nothing. */
  @Override
  Variant createVariant(Proposal original, Bytes body, @Nullable Proposal parent) {
    if (!original.getEngine().isTopLayer()) {
      return Variant.createBatch(BatchBody.parseBundles(body).reversed());
    }
    if (parent == null || parent.getBlock().checkpoint().isBoundary()) {
      return new Variant(original.getPayload(), Bytes.EMPTY);
    }
    Checkpoint previous = parent.getBlock().checkpoint();
    Checkpoint checkpoint =
        new Checkpoint(
            previous.epoch(),
            original.getHeight(),
            previous.timestampMs(),
            previous.logSize(),
            previous.logRoot(),
            previous.executedHeight(),
            previous.stateDigest(),
            null);
    List<LaneTip> cut = parent.getBlock().cut().stream().map(LaneTip::repeat).toList();
    return new Variant(new Block(cut, checkpoint, null), Bytes.EMPTY);
  }

  @Override
  Deviation getDeviation(EngineId engine) {
    return engine.isTopLayer() ? Deviation.CONFLICTING_BLOCK : Deviation.CONFLICTING_BATCH;
  }
}
