package org.zinnia.tierlog.execution.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.BelowHorizonException;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.proof.BlockSlice;
import org.zinnia.tierlog.protocol.proof.CheckpointProof;
import org.zinnia.tierlog.protocol.proof.RunProof;

/**
 * Answers reads of the committed log with proofs. Thread-safe; any call may wait for the disk. The
 * caller chooses the checkpoint, which must be committed here and cover what is proven.
 */
public final class ProofBuilder {
  /** A range gets no further run once its slices have this size. */
  public static final int RANGE_BYTES = 2 << 20;

  /** An upper bound on the paths of one slice, for a block of 2^20 runs in a log of 2^32 blocks. */
  private static final int SLICE_OVERHEAD_BYTES = 2400;

  private static final int MAX_BOUNDARIES = 128;

  private final LogStore log;
  private final ExecutionStore executionStore;
  private final BlockCache blocks;

  public ProofBuilder(LogStore log, ExecutionStore executionStore, BlockCache blocks) {
    this.log = log;
    this.executionStore = executionStore;
    this.blocks = blocks;
  }

  /** Finds the run that holds an instruction, if the committed log has it. */
  public Optional<LocatedRun> locateRun(StreamId stream, long sequence) {
    OptionalLong height = log.findHeightBySequence(stream, sequence);
    if (height.isEmpty()) {
      return Optional.empty();
    }
    ProvableBlock block = blocks.getBlock(height.getAsLong());
    return Optional.of(block.locateRun(block.findRunBySequence(stream, sequence)));
  }

  /** Finds a stream's last run, unless the committed log has none of its instructions. */
  public Optional<LocatedRun> locateLastRun(StreamId stream) {
    long nextSequence = log.getNextSequence(stream);
    return nextSequence == 0 ? Optional.empty() : locateRun(stream, nextSequence - 1);
  }

  public RunProof proveRun(LocatedRun located, Checkpoint checkpoint) {
    return located.createProof(log.proveBlock(located.height(), checkpoint.height()));
  }

  /** Reads the whole bundle of a run. */
  public Bundle readBundle(LocatedRun located) {
    CommittedBlock block = blocks.getBlock(located.height()).getBlock();
    StoredRun run = block.runs().get(Math.toIntExact(located.runPath().index()));
    return new BlockContents(log, block).readBundle(run);
  }

  /**
   * The answer to a range read.
   *
   * @param nextIndex the index after the last slice, or the requested one if there is no slice
   */
  public record Range(List<BlockSlice> slices, long nextIndex) {}

  /**
   * Reads the whole runs that hold the indexes from {@code firstIndex} to {@code endIndex},
   * exclusive. It stops early at the checkpoint's log size, at a missing block, or at {@link
   * #RANGE_BYTES}.
   */
  public Range readRange(long firstIndex, long endIndex, Checkpoint checkpoint) {
    return readRange(firstIndex, endIndex, checkpoint, RANGE_BYTES);
  }

  /** Adds no further run once the range holds {@code maxBytes}. */
  public Range readRange(long firstIndex, long endIndex, Checkpoint checkpoint, int maxBytes) {
    long limitIndex = Math.min(endIndex, checkpoint.logSize());
    List<BlockSlice> slices = new ArrayList<>();
    long index = firstIndex;
    int byteCount = 0;
    while (index < limitIndex && byteCount < maxBytes) {
      long sliceIndex = index;
      try {
        ProvableBlock block = blocks.getBlock(findHeight(index));
        int firstRun = block.findRunByIndex(index);
        int endRun = firstRun;
        byteCount += SLICE_OVERHEAD_BYTES;
        do {
          StoredRun run = block.getBlock().runs().get(endRun++);
          byteCount += run.length() + Integer.BYTES;
          index = run.run().getEndIndex();
        } while (endRun < block.getRunCount() && index < limitIndex && byteCount < maxBytes);
        slices.add(readSlice(block, firstRun, endRun, checkpoint));
      } catch (HistoryUnavailableException e) {
        if (slices.isEmpty()) {
          throw e;
        }
        return new Range(slices, sliceIndex);
      }
    }
    return new Range(slices, index);
  }

  private BlockSlice readSlice(
      ProvableBlock provable, int firstRun, int endRun, Checkpoint checkpoint) {
    CommittedBlock block = provable.getBlock();
    CommittedBlock selection = provable.withRuns(block.runs().subList(firstRun, endRun));
    List<BlockSlice.Part> parts = new ArrayList<>();
    new BlockContents(log, selection)
        .forEachRun((run, bundle) -> parts.add(new BlockSlice.Part(bundle, run.skippedCount())));
    return BlockSlice.create(
        provable.getRun(firstRun).firstIndex(),
        parts,
        provable.getRunTree(),
        firstRun,
        log.proveBlock(block.getHeight(), checkpoint.height()));
  }

  /**
   * Proves the outcomes of the block that ordered {@code index}, which {@code summary} must cover.
   */
  public BlockOutcomesProof proveOutcomes(long index, StateSummary summary) {
    long height = findHeight(index);
    return new BlockOutcomesProof(
        new BlockCodes(
            blocks.getBlock(height).getRun(0).firstIndex(), executionStore.readOutcomes(height)),
        executionStore.proveOutcomes(height, summary.block().height()));
  }

  /** Proves the block that ordered {@code index}, which an order certificate here must cover. */
  public BlockBoundsProof proveBlockAt(long index) {
    return proveBounds(findHeight(index));
  }

  /**
   * Proves the first block after {@code timeMs}. The timestamp of {@code checkpoint} is above it.
   */
  public BlockBoundsProof proveBlockAfter(long timeMs, Checkpoint checkpoint) {
    if (isLater(log.getHorizonHeight(), timeMs)) {
      throw new BelowHorizonException("the first block after time " + timeMs);
    }
    // Steps double from the end of the log, so a recent time reads no archived block.
    long laterHeight = checkpoint.height();
    long step = 1;
    for (; isLater(laterHeight - step, timeMs); step *= 2) {
      laterHeight -= step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (isLater(laterHeight - step, timeMs)) {
        laterHeight -= step;
      }
    }
    BlockBoundsProof proof = proveBounds(laterHeight);
    // Backfill may have stored a block that the search found missing, and whose time is earlier.
    if (blocks.getBlock(laterHeight).getBlock().getCheckpoint().timestampMs() <= timeMs) {
      throw new HistoryUnavailableException("the first block after time " + timeMs);
    }
    return proof;
  }

  /** A missing block counts as the next intact one, so it fails only a search that ends at it. */
  private boolean isLater(long height, long timeMs) {
    return height > 0
        && readAboveHorizon(Math.max(height, log.getHorizonHeight()), log::readNextBlock)
                .getCheckpoint()
                .timestampMs()
            > timeMs;
  }

  private BlockBoundsProof proveBounds(long height) {
    return new BlockBoundsProof(
        height == 1 ? null : proveCheckpoint(height - 1), proveCheckpoint(height));
  }

  private CheckpointProof proveCheckpoint(long height) {
    try {
      return proveCheckpoint(height, next -> blocks.getBlock(next).getBlock());
    } catch (HistoryUnavailableException _) {
      // A certificate may have been copied from a peer since its block was cached.
      return proveCheckpoint(height, next -> readAboveHorizon(next, log::readBlock));
    }
  }

  /**
   * Also returns the block at the horizon, without its batches, since it bounds the first retained
   * one.
   */
  private CommittedBlock readAboveHorizon(long height, LongFunction<CommittedBlock> reader) {
    Horizon horizon = executionStore.getRetention().findHorizon();
    return horizon != null && horizon.getHeight() == height
        ? CommittedBlock.createFromProposal(horizon.base().block())
        : reader.apply(height);
  }

  private static CheckpointProof proveCheckpoint(long height, LongFunction<CommittedBlock> reader) {
    List<Proposal> chain = new ArrayList<>();
    CommittedBlock block = reader.apply(height);
    while (block.certificate() == null) {
      if (chain.size() == CheckpointProof.MAX_BLOCKS - 1) {
        return proveByEmbeddedCertificate(chain);
      }
      chain.add(block.proposal());
      try {
        block = reader.apply(height + chain.size());
      } catch (HistoryUnavailableException _) {
        return proveByEmbeddedCertificate(chain);
      }
    }
    if (!chain.isEmpty()) {
      chain.add(block.proposal());
      chain.addAll(block.descendants());
    }
    return new CheckpointProof(Objects.requireNonNull(block.getOrderCertificate()), chain);
  }

  /**
   * An interrupted backfill of release 0.2.0 stored long chains without any certificate, and a hole
   * may end a chain.
   */
  private static CheckpointProof proveByEmbeddedCertificate(List<Proposal> chain) {
    Map<ProposalRef, QuorumCertificate> certificates =
        CommittedBlock.findEmbeddedCertificates(chain);
    for (int index = 0; index < chain.size(); index++) {
      Proposal block = chain.get(index);
      QuorumCertificate certificate = certificates.get(block.getRef());
      if (certificate != null) {
        return new CheckpointProof(
            new OrderCertificate(
                block.getBlock().checkpoint(), block.getHeaderDigest(), certificate),
            chain.subList(0, index + 1));
      }
    }
    throw new HistoryUnavailableException(
        "the certificate of block " + chain.getFirst().getHeight());
  }

  /** Returns the certificates of the boundaries that end {@code firstEpoch} and the next epochs. */
  public List<OrderCertificate> readBoundaries(long firstEpoch) {
    return log.getBoundaries().stream().skip(firstEpoch).limit(MAX_BOUNDARIES).toList();
  }

  private long findHeight(long index) {
    return log.findHeightByIndex(index)
        .orElseThrow(() -> new IllegalStateException("no committed block has index " + index));
  }
}
