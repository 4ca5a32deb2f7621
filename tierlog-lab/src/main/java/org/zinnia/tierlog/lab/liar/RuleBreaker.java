package org.zinnia.tierlog.lab.liar;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A leader whose proposals are valid but for one rule. In a lane it starts its view from an older
 * certificate than the one that the view certificate names. In tier 2 it now and then forges the
 * signatures of a cut's lane certificates, or moves a tip back to an earlier committed batch.
 */
final class RuleBreaker extends Behavior {
  private static final int BLOCKS_PER_FORGERY = 4;

  /** The latest {@code justify} certificates that this liar has been sent in its own lane. */
  private final Deque<QuorumCertificate> recentCertificates = new ArrayDeque<>();

  /** By lane, the last tip that this liar's blocks have moved it to. */
  private final Map<Integer, LaneTip> latestTips = new HashMap<>();

  /** For each lane that this liar's last block moved, the tip that it moved from. */
  private final Map<Integer, LaneTip> replacedTips = new HashMap<>();

  RuleBreaker(LiarContext context, Network next) {
    super(context, next);
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    if (message.getMessage() instanceof DisseminationMessage.BatchDelivery batch
        && batch.engine().lane() == context.getStatus().lane()) {
      recentCertificates.addFirst(batch.proposal().getJustify());
      if (recentCertificates.size() > EngineConfig.PIPELINE_DEPTH) {
        recentCertificates.removeLast();
      }
    }
    return true;
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    PeerMessage replacement =
        switch (message) {
          case DisseminationMessage.BatchDelivery batch when batch.viewCertificate() != null ->
              createUnanchoredBatch(batch.proposal());
          case PeerMessage.Agreement(EngineMessage.Propose propose)
              when propose.getEngine().isTopLayer() ->
              createInvalidBlock(propose);
          default -> null;
        };
    if (replacement == null) {
      next.multicast(members, message);
    } else {
      next.multicast(multicastExcept(members, context::isHonest, message), replacement);
    }
  }

  private @Nullable PeerMessage createUnanchoredBatch(Proposal original) {
    for (QuorumCertificate older : recentCertificates) {
      if (older.statement().engine().equals(original.getEngine())
          && original.getJustify().isAbove(older)) {
        Variant empty = Variant.createBatch(List.of());
        context.reportDeviation(Deviation.UNANCHORED_BATCH);
        return new DisseminationMessage.BatchDelivery(
            new Proposal(
                original.getView(), older.getProposal(), older, List.of(), empty.payload()),
            null,
            false,
            empty.body());
      }
    }
    return null;
  }

  private @Nullable PeerMessage createInvalidBlock(EngineMessage.Propose propose) {
    Proposal original = propose.proposal();
    Block block = original.getBlock();
    // A valid curve point, so that only a pairing can reject it.
    Bytes signature = original.getJustify().signature().signature();
    List<LaneTip> regressingCut = createRegressingCut(block.cut());
    List<LaneTip> cut =
        original.getHeight() % BLOCKS_PER_FORGERY != 0
            ? regressingCut
            : block.cut().stream().map(tip -> replaceSignature(tip, signature)).toList();
    if (cut.equals(block.cut())) {
      return null;
    }
    context.reportDeviation(Deviation.INVALID_CUT);
    Proposal forged =
        new Proposal(
            original.getView(),
            original.getParent(),
            original.getJustify(),
            original.getNonces(),
            new Block(cut, block.checkpoint(), block.seedSignature(), block.evidence()));
    return new PeerMessage.Agreement(new EngineMessage.Propose(forged, propose.viewCertificate()));
  }

  /** Undoes the last block's moves. That orders nothing, so the checkpoint stays right. */
  private List<LaneTip> createRegressingCut(List<LaneTip> cut) {
    List<LaneTip> regressing = new ArrayList<>(cut);
    for (int lane = 0; lane < cut.size(); lane++) {
      LaneTip replaced = replacedTips.remove(lane);
      if (cut.get(lane).certificate() != null) {
        LaneTip previous = latestTips.put(lane, cut.get(lane));
        if (previous != null) {
          replacedTips.put(lane, previous);
        }
      } else if (replaced != null) {
        regressing.set(lane, replaced);
      }
    }
    return regressing;
  }

  private static LaneTip replaceSignature(LaneTip tip, Bytes signature) {
    QuorumCertificate real = tip.certificate();
    return real == null
        ? tip
        : new LaneTip(
            tip.batch(),
            new QuorumCertificate(
                real.statement(), new AggregateSignature(real.signature().signers(), signature)));
  }
}
