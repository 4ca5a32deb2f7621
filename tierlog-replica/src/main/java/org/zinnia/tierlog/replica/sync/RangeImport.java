package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommitReader;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Passes an archive's blocks and batches to a {@link SpanExtender}, in the order in which a peer
 * would.
 */
final class RangeImport {
  /** How many batches are read and hashed at a time. */
  private static final int MAX_CONCURRENT_BATCHES = 8;

  private static final class InvalidArchiveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InvalidArchiveException(String cause) {
      super(cause);
    }
  }

  private final int member;
  private final SpanExtender extender;
  private final CommitReader archive;
  private final List<EpochChain> epochChains;

  /** The blocks above the extender's height that wait for a certificate. */
  private final List<CommittedBlock> pendingBlocks = new ArrayList<>();

  /** Refuses the blocks that any of {@code epochChains} shows to be discarded. */
  RangeImport(
      int member, SpanExtender extender, CommitReader archive, List<EpochChain> epochChains) {
    this.member = member;
    this.extender = extender;
    this.archive = archive;
    this.epochChains = epochChains;
  }

  /**
   * Imports up to the end of the range or the archive's last certificate, or returns why it has
   * stopped earlier. An honest archive may end with blocks whose certificate is in the next
   * segment.
   */
  Optional<String> importBlocks() {
    try {
      while (!extender.isComplete()) {
        Optional<CommittedBlock> block =
            readArchive(() -> Optional.ofNullable(archive.readNextCommit()));
        if (block.isEmpty()) {
          break;
        }
        addBlock(block.get());
      }
      return Optional.empty();
    } catch (InvalidArchiveException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private void addBlock(CommittedBlock block) {
    Proposal proposal = block.proposal();
    Rank rank = new Rank(proposal.getView(), proposal.getHeight());
    checkArchive(
        epochChains.stream()
            .noneMatch(epochs -> epochs.isDiscarded(proposal.getEngine().epoch(), rank)),
        "a recovery plan has discarded the archive's log from block " + block.getHeight());
    pendingBlocks.add(new CommittedBlock(proposal, null, List.of(), block.batches(), List.of()));
    QuorumCertificate certificate = block.certificate();
    if (certificate != null) {
      checkArchive(
          tryCommit(
              certificate,
              pendingBlocks.size(),
              block.getCheckpoint().isBoundary() ? block.descendants() : List.of()),
          "the certificate of block "
              + block.getHeight()
              + " does not commit it as part of this log");
    } else if (proposal.getJustify().isCommit()) {
      // A lying leader may have made this certificate up, so an invalid one is no failure.
      long blockCount = proposal.getJustify().getCommitted().height() - extender.getHeight();
      if (blockCount > 0 && blockCount < pendingBlocks.size()) {
        tryCommit(proposal.getJustify(), (int) blockCount, List.of());
      }
    }
    checkArchive(
        pendingBlocks.size() <= OrderingMessage.BlockResponse.MAX_BLOCKS,
        pendingBlocks.size() + " consecutive blocks have no certificate");
  }

  /**
   * Stores the first {@code blockCount} pending blocks, unless {@code certificate} is invalid for
   * them.
   */
  private boolean tryCommit(
      QuorumCertificate certificate, int blockCount, List<Proposal> descendants) {
    List<CommittedBlock> blocks = pendingBlocks.subList(0, blockCount);
    List<Proposal> chain =
        Stream.concat(blocks.stream().map(CommittedBlock::proposal), descendants.stream()).toList();
    if (epochChains.stream().anyMatch(epochs -> epochs.isDiscarded(certificate))
        || !extender.addBlocks(
            member, new SyncMessage.Blocks(extender.getHeight(), chain, certificate))) {
      return false;
    }
    for (CommittedBlock block : blocks) {
      if (extender.getHeight() < block.getHeight() && !extender.isComplete()) {
        addBatches(block);
      }
    }
    blocks.clear();
    return true;
  }

  /** Each lane's tip goes first, so that a verified hash names every batch before it is stored. */
  private void addBatches(CommittedBlock block) {
    checkArchive(
        block.batches().reversed().stream()
                .gather(
                    Gatherers.mapConcurrent(
                        MAX_CONCURRENT_BATCHES, batch -> readArchive(() -> hashBatch(batch))))
                .allMatch(batch -> extender.addBatch(member, batch))
            && extender.getHeight() >= block.getHeight(),
        "its batches are not those that give the certified log");
  }

  private SyncMessage.HashedBatch hashBatch(StoredBatch stored) {
    BatchRecord batch = archive.readBatch(stored);
    return MessageReader.hashBatch(new SyncMessage.OrderedBatch(batch.proposal(), batch.body()));
  }

  /** Tells the archive's faults from those of the store. */
  private static <T> T readArchive(Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedStoreException | DecodeException | IllegalArgumentException e) {
      throw new InvalidArchiveException(String.valueOf(e.getMessage()));
    }
  }

  private static void checkArchive(boolean condition, String cause) {
    if (!condition) {
      throw new InvalidArchiveException(cause);
    }
  }
}
