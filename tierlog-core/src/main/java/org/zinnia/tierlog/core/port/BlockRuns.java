package org.zinnia.tierlog.core.port;

import java.util.List;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * The runs and intact batches of a non-empty block, without its proposal. The log root proves them
 * even if every certificate of the block is lost, but not the block's height. Reads therefore
 * address them by an <em>alias height</em>, which is above every real one and follows from the leaf
 * index.
 *
 * @param leafIndex the index of the block's root in the log accumulator
 */
public record BlockRuns(long leafIndex, List<StoredBatch> batches, List<StoredRun> runs) {
  private static final long FIRST_ALIAS_HEIGHT = Limits.MAX_COUNTER / 2;

  public static boolean isAliasHeight(long height) {
    return height >= FIRST_ALIAS_HEIGHT;
  }

  public static long toAliasHeight(long leafIndex) {
    return FIRST_ALIAS_HEIGHT + leafIndex;
  }

  public static long toLeafIndex(long aliasHeight) {
    return aliasHeight - FIRST_ALIAS_HEIGHT;
  }

  /**
   * Returns a block at the alias height. Its proposal is a placeholder that states nothing else.
   */
  public CommittedBlock toAliasBlock() {
    long height = toAliasHeight(leafIndex);
    ProposalRef parent = new ProposalRef(height - 1, Hash.ZERO);
    QuorumCertificate justify =
        new QuorumCertificate(
            new VoteStatement(new EngineId(0, EngineId.TOP_LAYER), View.FIRST, parent, null),
            AggregateSignature.NONE);
    Block payload =
        new Block(List.of(), new Checkpoint(0, height, 0, 0, Hash.ZERO, 0, Hash.ZERO, null), null);
    return new CommittedBlock(
        new Proposal(View.FIRST, parent, justify, List.of(), payload),
        null,
        List.of(),
        batches,
        runs);
  }
}
