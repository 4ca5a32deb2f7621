package org.zinnia.tierlog.lab.liar;
import org.zinnia.tierlog.protocol.log.Reply;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Lies to honest peers that ask it something: bad reply signatures, altered blocks and batches
 * under real certificates, altered snapshots, and the genesis as its progress. {@link
 * ResponseFalsifier} does the same to clients.
 */
final class ReplyFalsifier extends Behavior {
  /** Changes the hash of a proposal that would otherwise be unchanged. */
  private static final List<Nonce> ALTERED_NONCES = List.of(new Nonce(0, 1));

  ReplyFalsifier(LiarContext context, Network next) {
    super(context, next);
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    PeerMessage falsified = falsifyMessage(message);
    if (falsified == null) {
      next.multicast(members, message);
      return;
    }
    List<Integer> honest = multicastExcept(members, context::isHonest, message);
    if (!honest.isEmpty()) {
      next.multicast(honest, falsified);
      context.reportDeviation(
          message instanceof ReplyMessage.ReplyDelivery || message instanceof OrderingMessage.ReplySet || message instanceof PeerMessage.Agreement(EngineMessage.Vote _) ? Deviation.FALSE_REPLY
              : Deviation.ALTERED_HISTORY);
    }
  }

  private @Nullable PeerMessage falsifyMessage(PeerMessage message) {
    return switch (message) {
      case ReplyMessage.ReplyDelivery reply ->
          new ReplyMessage.ReplyDelivery(reply.height(), falsifySignature(reply.signature()));
case PeerMessage.Agreement(EngineMessage.Vote vote) when vote.reply() != null ->
  new PeerMessage.Agreement(new EngineMessage.Vote(vote.statement(), vote.signature(), falsifySignature(vote.reply())));
case OrderingMessage.ReplySet set ->
  new OrderingMessage.ReplySet(set.engine(), set.height(), set.replies().stream().map(reply -> new Reply(reply.member(), falsifySignature(reply.signature()))).toList());
case OrderingMessage.BlockResponse response ->
          new OrderingMessage.BlockResponse(
              response.engine(), alterBlocks(response.blocks()), response.certificate());
      case DisseminationMessage.BatchDelivery batch when batch.pulled() -> {
        SyncMessage.OrderedBatch altered = alterBatch(batch.proposal(), batch.body());
        yield new DisseminationMessage.BatchDelivery(
            altered.proposal(), null, true, altered.body());
      }
      case PeerMessage.Sync(SyncMessage.OrderedBatch batch) ->
          new PeerMessage.Sync(alterBatch(batch.proposal(), batch.body()));
      case PeerMessage.Sync(SyncMessage.Blocks answer) ->
          new PeerMessage.Sync(
              new SyncMessage.Blocks(
                  answer.height(), alterBlocks(answer.blocks()), answer.certificate()));
      case PeerMessage.Sync(SyncMessage.StateRange range) when !range.bytes().isEmpty() -> {
        byte[] bytes = range.bytes().toArray();
        bytes[bytes.length - 1] ^= 1;
        yield new PeerMessage.Sync(new SyncMessage.StateRange(range.request(), Bytes.wrap(bytes)));
      }
      case PeerMessage.Agreement(EngineMessage.RecoveryAnswer answer) -> {
        ValidatorSet validators = context.findValidators(answer.getEngine());
        yield validators == null
            ? null
            : new PeerMessage.Agreement(
                new EngineMessage.RecoveryAnswer(
                    answer.nonce(),
                    new Progress(validators.getGenesisCertificate(), null, null),
                    true));
      }
      default -> null;
    };
  }

  private Bytes falsifySignature(Bytes signature) {
 return context.getKeys(context.getSelf()).replySigner().sign(signature);
}

private static SyncMessage.OrderedBatch alterBatch(Proposal proposal, Bytes body) {
    Variant variant = Variant.createBatch(BatchBody.parseBundles(body).stream().skip(1).toList());
    return new SyncMessage.OrderedBatch(alterProposal(proposal, variant.payload()), variant.body());
  }

  /** Alters the first block only: the later ones match the certificate, and look like progress. */
  private static List<Proposal> alterBlocks(List<Proposal> blocks) {
    List<Proposal> altered = new ArrayList<>(blocks);
    if (!blocks.isEmpty()) {
      Block block = blocks.getFirst().getBlock();
      List<LaneTip> cut = block.cut().stream().map(LaneTip::repeat).toList();
      altered.set(0, alterProposal(blocks.getFirst(), new Block(cut, block.checkpoint(), null)));
    }
    return altered;
  }

  private static Proposal alterProposal(Proposal proposal, Payload payload) {
    return new Proposal(
        proposal.getView(), proposal.getParent(), proposal.getJustify(), ALTERED_NONCES, payload);
  }
}
