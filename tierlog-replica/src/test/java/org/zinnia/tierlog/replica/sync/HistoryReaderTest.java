package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;

class HistoryReaderTest {
  /** The transport refuses a larger message with an exception, which would stop the replica. */
  @Test
  void sendsOnlyTheHeldBlocksThatFitInOneMessage() {
    QuorumCertificate genesis =
        new SigningCluster(4, 1).getEpoch().getValidators().getGenesisCertificate();
    List<Nonce> nonces = Collections.nCopies(Proposal.MAX_NONCES, new Nonce(1, 2));
    List<Proposal> blocks = new ArrayList<>();
    for (ProposalRef parent = genesis.getProposal();
        blocks.size() < 256;
        parent = blocks.getLast().getRef()) {
      blocks.add(
          new Proposal(
              View.FIRST, parent, genesis, nonces, new Block(List.of(), Checkpoint.GENESIS, null)));
    }
    List<PeerMessage> sent = new ArrayList<>();

    new HistoryReader(null, (_, message) -> sent.add(message), null)
        .sendHeldBlocks(1, genesis.statement().engine(), blocks);

    OrderingMessage.BlockResponse response = (OrderingMessage.BlockResponse) sent.getFirst();
    assertThat(response.toBytes().getLength())
        .isBetween(Limits.MAX_BATCH_BYTES, Limits.MAX_MESSAGE_BYTES);
    assertThat(blocks).endsWith(response.blocks().toArray(Proposal[]::new));
  }
}
