package org.zinnia.tierlog.execution.query;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.StateProof;

/** Builds the proofs of a member's events. Thread-safe. */
public record FeedProver(EventStore store) {
  /** A proof gets no further batch once its events have this size. */
  private static final int TARGET_BYTES = 1 << 20;

  /**
   * Throws {@link HistoryUnavailableException} if the store lacks {@code firstBatch} or its path.
   */
  public FeedProof proveBatches(StateMachine.Snapshot state, int member, long firstBatch) {
    StateProof accumulator =
        Decoder.decodeAll(state.proveRows(FeedBatch.selectAccumulator(member)), StateProof::decode);
    MerkleAccumulator feed = state.getFeed(member);
    if (firstBatch >= feed.leafCount()) {
      return new FeedProof(accumulator, List.of(), null);
    }
    EventStore.Reader reader = store.openReader(member, feed);
    long maxCount = Math.min(FeedProof.MAX_BATCHES, feed.leafCount() - firstBatch);
    List<FeedBatch> batches = new ArrayList<>();
    for (int byteCount = 0; batches.size() < maxCount && byteCount < TARGET_BYTES; ) {
      batches.add(reader.readBatch(firstBatch + batches.size()));
      byteCount += batches.getLast().encodedEvents().getLength();
    }
    FeedProof proof =
        new FeedProof(
            accumulator,
            batches,
            new MerkleRangeProof(
                reader.proveLeaf(firstBatch, feed.leafCount()),
                reader.proveLeaf(firstBatch + batches.size() - 1, feed.leafCount())));
    try {
      proof.verifyBatches(member, firstBatch, state.getDigest());
    } catch (InvalidProofException _) {
      // A restored backup may have files of a log that a recovery plan has discarded.
      throw new HistoryUnavailableException("event batch " + firstBatch + " of member " + member);
    }
    return proof;
  }
}
