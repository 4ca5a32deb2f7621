package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Tier 2's leader proposes large invalid blocks, and then requests them. */
class OversizedBlocksTest {
  private final SigningCluster keys = new SigningCluster(4, 1);
  private final LockstepCluster cluster = new LockstepCluster(keys);
  private final MessageReader reader = new MessageReader(new EpochChain(keys.getEpoch()));
  private final ValidatorSet validators = keys.getEpoch().getValidators();
  private final QuorumCertificate genesis = validators.getGenesisCertificate();
  private final int leader = validators.getLeader(View.FIRST);
  private final int victim = (leader + 1) % validators.getSize();

  /** The last four blocks stay just below an answer's limit, and the first overflows a message. */
  @Test
  void blocksOfOneMegabyteAreRefusedAndStopNoReplica() {
    ProposalRef tip = genesis.getProposal();
    int acceptedCount = 0;
    for (int index = 0; index < 5; index++) {
      Proposal block =
          index == 0 ? createBlock(tip, 250, Proposal.MAX_NONCES) : createBlock(tip, 248, 0);
      acceptedCount +=
          deliver(new PeerMessage.Agreement(new EngineMessage.Propose(block, null))) ? 1 : 0;
      tip = block.getRef();
    }
    deliver(new OrderingMessage.BlockRequest(validators.getEngine(), 0, tip));

    cluster.runFor(4000, _ -> {});

    assertThat(acceptedCount).isZero();
    assertThat(cluster.getCheckpoints(victim)).isNotEmpty();
  }

  private Proposal createBlock(ProposalRef parent, int tipCount, int nonceCount) {
    LaneTip tip = new LaneTip(parent, genesis, true, Collections.nCopies(Limits.MAX_MEMBERS, 0));
    return new Proposal(
        View.FIRST,
        parent,
        genesis,
        Collections.nCopies(nonceCount, new Nonce(0, 0)),
        new Block(Collections.nCopies(tipCount, tip), Checkpoint.GENESIS, null));
  }

  /** Returns whether the message was well-formed. */
  private boolean deliver(PeerMessage message) {
    try {
      cluster.getReplica(victim).onMessage(leader, reader.readMessage(message.toBytes()));
      return true;
    } catch (DecodeException _) {
      return false;
    }
  }
}
