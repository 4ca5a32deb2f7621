package org.zinnia.tierlog.replica.sync;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Decides which blocks of an answer are committed. A certificate proves that. If the blocks that
 * had it are lost, more than f members must send the same block. They must do so in one epoch,
 * because the faulty members of two epochs may be more than f together.
 */
final class CommitVerifier {
  private final EpochChain epochs;
  private final Map<Long, Map<Integer, ProposalRef>> claimsByHeight = new HashMap<>();
  private long epochNumber;

  CommitVerifier(EpochChain epochs) {
    this.epochs = epochs;
  }

  /** Returns the prefix of the answer's blocks that is known to be committed in {@code epoch}. */
  List<Proposal> verifyBlocks(int sender, Blocks answer, Epoch epoch) {
    List<Proposal> blocks = answer.blocks();
    if (blocks.isEmpty()
        || blocks.getFirst().getHeight() != answer.height() + 1
        || IntStream.range(1, blocks.size())
            .anyMatch(
                index -> !blocks.get(index).getParent().equals(blocks.get(index - 1).getRef()))) {
      return List.of();
    }
    QuorumCertificate certificate = answer.certificate();
    if (certificate == null) {
      return addClaim(sender, blocks.getFirst()) ? List.of(blocks.getFirst()) : List.of();
    }
    if (certificate.commits(blocks.getLast().getRef())
        && epoch.getValidators().verifyCertificate(certificate)) {
      claimsByHeight.remove(answer.height() + 1);
      return blocks;
    }
    return List.of();
  }

  private boolean addClaim(int sender, Proposal block) {
    Epoch epoch = epochs.getLatestEpoch();
    if (!epoch.getConfiguration().isVoter(sender)) {
      return false;
    }
    if (epoch.getNumber() != epochNumber) {
      epochNumber = epoch.getNumber();
      claimsByHeight.clear();
    }
    Map<Integer, ProposalRef> claims =
        claimsByHeight.computeIfAbsent(block.getHeight(), _ -> new HashMap<>());
    claims.put(sender, block.getRef());
    return Collections.frequency(claims.values(), block.getRef())
        > Quorums.getFaultTolerance(epoch.getConfiguration().listVoters().size());
  }
}
