package org.zinnia.tierlog.dissemination;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.message.OutcomeLeaf;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.OutcomeTransfer.MissingOutcomes;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredState;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleNodes;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/** A store that starts empty and never crashes. It has no indexes, which only client reads use. */
public final class MemoryStore implements ReplicaStore {
  private final List<BatchRecord> batches = new ArrayList<>();
  private final List<CommittedBlock> blocks = new ArrayList<>();
  private final List<OrderCertificate> boundaries = new ArrayList<>();
  private long position;
  private long nonceHeight;

  @Override
  public RecoveredState getRecoveredState() {
    return new RecoveredState(
        RecoveryMarker.NONE,
        List.of(),
        List.of(),
        List.of(),
        new LogTip(null, Map.of(), MerkleAccumulator.EMPTY));
  }

  @Override
  public long appendBatch(Proposal proposal, Bytes body) {
    position++;
    batches.add(new BatchRecord(proposal, body));
    return batches.size() - 1L;
  }

  @Override
  public void appendBlock(Proposal proposal) {
    position++;
  }

  @Override
  public void appendCommit(CommittedBlock block) {
    position++;
    blocks.add(block);
    if (block.getCheckpoint().isBoundary()) {
      boundaries.add(Objects.requireNonNull(block.getOrderCertificate()));
    }
  }

  @Override
  public void appendEngineState(EngineState state) {
    position++;
  }

  @Override
  public void appendRecoveryMarker(RecoveryMarker marker) {
    position++;
  }

  @Override
  public Map<Integer, StartProof> readStartProofs() {
    return Map.of();
  }

  @Override
  public void replaceStartProofs(Map<Integer, StartProof> proofsByMember) {}

  @Override
  public long getDirectoryId() {
    return 0;
  }

  @Override
  public List<Long> getStartIds() {
    return List.of();
  }

  @Override
  public void claimMark() {}

  @Override
  public long getNonceHeight() {
    return nonceHeight;
  }

  @Override
  public void appendNonceHeight(long height) {
    position++;
    nonceHeight = height;
  }

  @Override
  public long getAppendedPosition() {
    return position;
  }

  @Override
  public long sync() {
    return position;
  }

  @Override
  public long getCommittedHeight() {
    return blocks.size();
  }

  @Override
  public CommittedBlock readBlock(long height) {
    return blocks.get(Math.toIntExact(height - 1));
  }

  @Override
  public BatchRecord readBatch(long batchPosition) {
    return batches.get(Math.toIntExact(batchPosition));
  }

  @Override
  public List<OrderCertificate> getBoundaries() {
    return List.copyOf(boundaries);
  }

  @Override
  public List<Span> getSpans() {
    return List.of(new Span(0, blocks.size()));
  }

  @Override
  public Salvage getSalvage() {
    return new Salvage() {
      @Override
      public List<EngineState> listEngineStates() {
        throw new UnsupportedOperationException();
      }

      @Override
      public @Nullable StoredState findStoredState() {
        return null;
      }

      @Override
      public long getDamageCount() {
        return 0;
      }

      @Override
      public MerkleNodes getLogNodes() {
        throw new UnsupportedOperationException();
      }

      @Override
      public long findMissingLeaf(long index) {
        throw new UnsupportedOperationException();
      }

      @Override
      public BlockRuns findNextRuns(long leafIndex) {
        throw new UnsupportedOperationException();
      }

      @Override
      public List<ProposalRef> listOrphans() {
        return List.of();
      }

      @Override
      public LogLeaves findLeaves(Span gap) {
        throw new UnsupportedOperationException();
      }

      @Override
      public CommittedBlock findNextBlock(long height) {
        throw new UnsupportedOperationException();
      }

      @Override
      public boolean isIntact(StoredBatch batch) {
        return true;
      }

      @Override
      public List<Span> listLostRanges() {
        return List.of();
      }

      @Override
      public long getLoggedTipLag() {
        return 0;
      }

      @Override
      public long getTipLag() {
        return 0;
      }

      @Override
      public @Nullable CommittedBlock findBlock(long height) {
        return null;
      }

      @Override
      public boolean hasAllBatches(CommittedBlock block) {
        return true;
      }

      @Override
      public List<Proposal> findAncestors(long height) {
        return List.of();
      }

      @Override
      public @Nullable StoredBatch findBatch(long height, ProposalRef ref) {
        return null;
      }
    };
  }

  @Override
  public LogTip readTip(long height) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendCertifiedCommit(CommittedBlock block) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendSpanStart(SpanStart start) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendSnapshot(CertifiedSnapshot snapshot) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MerkleAccumulator readAccumulator(long height) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OptionalLong findHeightByIndex(long index) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OptionalLong findHeightBySequence(StreamId stream, long sequence) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getNextSequence(StreamId stream) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MerkleProof proveBlock(long height, long checkpointHeight) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendRuns(BlockRuns runs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendOrphan(Proposal proposal, Bytes body) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void appendLeaves(LogLeaves leaves) {
    throw new UnsupportedOperationException();
  }

  @Override
  public OutcomeTransfer getOutcomeTransfer() {
    return new OutcomeTransfer() {
      @Override
      public List<MissingOutcomes> listMissingOutcomes() {
        return List.of();
      }

      @Override
      public long countBlocksWithoutOutcomes() {
        return 0;
      }

      @Override
      public long findNextOutcomes(long index) {
        throw new UnsupportedOperationException();
      }

      @Override
      public List<OutcomeLeaf> readLeaves(long firstIndex, long endIndex, int maxBytes) {
        throw new UnsupportedOperationException();
      }

      @Override
      public Bytes findCodes(long leafIndex) {
        throw new UnsupportedOperationException();
      }

      @Override
      public MerkleNodes getNodes() {
        throw new UnsupportedOperationException();
      }

      @Override
      public void writeLeaves(MerkleAccumulator previous, List<OutcomeLeaf> leaves) {
        throw new UnsupportedOperationException();
      }
    };
  }

  @Override
  public RetentionStore getRetention() {
    return Reflection.newProxy(
        RetentionStore.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "findHorizon" -> null;
              case "isBaseDamaged" -> false;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  @Override
  public EventStore getEventStore() {
    return Reflection.newProxy(
        EventStore.class,
        (_, method, _) -> {
          if (!method.getName().equals("getGaps")) {
            throw new UnsupportedOperationException(method.getName());
          }
          return new EventStore.Gaps(List.of(), /* isScanDue= */ false, Long.MAX_VALUE, 0);
        });
  }
}
