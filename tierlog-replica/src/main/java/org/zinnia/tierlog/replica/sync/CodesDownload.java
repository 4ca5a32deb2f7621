package org.zinnia.tierlog.replica.sync;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * The outcomes of one block that exceed a message, as far as they have arrived.
 *
 * @param previous the outcome accumulator below the block
 * @param leaf the block's proven leaf in it
 * @param runs the block's verified runs, which determine the size
 */
record CodesDownload(MerkleAccumulator previous, Hash leaf, List<StoredRun> runs, Encoder codes) {
  SyncMessage.CodesRequest createRequest() {
    return new SyncMessage.CodesRequest(previous.leafCount(), codes.getLength());
  }

  /** Appends {@code part}, and returns whether a further one is due. */
  boolean appendPart(Bytes part) {
    codes.writeFixedBytes(part);
    return part.getLength() == SyncMessage.Codes.MAX_LENGTH
        && getFirstIndex() + codes.getLength() < runs.getLast().run().getEndIndex();
  }

  /** Returns null unless the codes are those of {@code leaf}. */
  @Nullable OutcomeLeaf verifyCodes() {
    BlockCodes outcomes =
        codes.getLength() == 0 ? null : new BlockCodes(getFirstIndex(), codes.toBytes());
    return outcomes != null && outcomes.computeLeafHash().equals(leaf)
        ? new OutcomeLeaf(leaf, outcomes)
        : null;
  }

  private long getFirstIndex() {
    return runs.getFirst().run().firstIndex();
  }
}
