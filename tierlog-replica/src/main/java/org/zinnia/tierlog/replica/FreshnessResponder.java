package org.zinnia.tierlog.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Has tier 2 commit the nonce of a {@link FreshnessRequester}, and sends it the proof. The nonce
 * takes the slot of that validator's recovery nonce, so it costs no more than a restart.
 */
final class FreshnessResponder {
  /** Each nonce is the only leaf of its tree. */
  private static final MerkleProof NONCE_PATH = new MerkleProof(0, 1, List.of());

  /** {@code blocks} is a mutable list, from the block that carries {@code blockNonce}. */
  private record Request(Nonce blockNonce, List<Proposal> blocks) {}

  private final Outbox outbox;
  private final Map<Integer, Request> requestsByPeer = new TreeMap<>();

  FreshnessResponder(Outbox outbox) {
    this.outbox = outbox;
  }

  void onQuery(int sender, PeerMessage.FreshnessQuery query, EpochRuntime runtime) {
    if (runtime.isVoter() && runtime.getTopLayer().getEngine().isActive()) {
      Nonce blockNonce =
          FreshnessProof.deriveBlockNonce(
              NONCE_PATH.computeRoot(FreshnessProof.computeLeafHash(query.nonce())));
      requestsByPeer.put(sender, new Request(blockNonce, new ArrayList<>()));
      runtime
          .getTopLayer()
          .getEngine()
          .onMessage(
              sender,
              new EngineMessage.NonceRequest(
                  runtime.getEpoch().getValidators().getEngine(), blockNonce, false));
    }
  }

  void onCommitted(CommittedBlock block) {
    requestsByPeer
        .entrySet()
        .removeIf(entry -> extendProof(entry.getKey(), entry.getValue(), block));
  }

  /** Returns whether the request has ended. A peer that gets no proof asks again. */
  private boolean extendProof(int peer, Request request, CommittedBlock block) {
    List<Proposal> blocks = request.blocks();
    if (block.getCheckpoint().isBoundary() || blocks.size() == FreshnessProof.MAX_BLOCKS) {
      return true;
    }
    if (blocks.isEmpty() && !block.proposal().getNonces().contains(request.blockNonce())) {
      return false;
    }
    blocks.add(block.proposal());
    OrderCertificate order = block.getOrderCertificate();
    if (order != null) {
      outbox.send(
          peer, new PeerMessage.FreshnessAnswer(order, new FreshnessProof(NONCE_PATH, blocks)));
    }
    return order != null;
  }
}
