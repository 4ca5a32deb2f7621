package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.BasePage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockResponse;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesEnd;
import org.zinnia.tierlog.core.message.SyncMessage.BatchesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Blocks;
import org.zinnia.tierlog.core.message.SyncMessage.OrderedBatch;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.dissemination.chunk.BatchAnswers;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Reads answers from the store and sends them, on a read thread. Each method returns roughly how
 * many bytes it read. An answer ends where the store has a gap, unless its {@link Salvage} has the
 * data.
 */
record HistoryReader(ReplicaStore store, Network network, EpochChain epochs) {
  private static final int MAX_SCANNED_BLOCKS = 512;
  private static final int MAX_ANSWER_BATCHES = 256;
  private static final int MAX_BACKFILL_BATCHES = 1024;
  private static final int MAX_ANSWER_BYTES = Limits.MAX_BATCH_BYTES;

  /** What reading one record costs besides a batch's body. */
  static final int RECORD_COST_BYTES = 4096;

  /**
   * Sends a lane's batches.
   *
   * @param lastHeight the last committed height of the lane's epoch
   * @param unordered the batches that follow that block
   * @param answerBytes the size from which the answer gets no further batch
   */
  long sendBatches(
      int peer,
      BatchRequest request,
      long lastHeight,
      List<StoredBatch> unordered,
      int answerBytes) {
    List<StoredBatch> batches = new ArrayList<>();
    long scannedCount = listBatches(request, lastHeight, unordered, batches);
    int start =
        findStartIndex(
            batches.stream().map(StoredBatch::ref).toList(), request.held(), request.target());
    int maxBytes = request.maxAnswerBytes();
    int skippedEnd = Math.min(batches.size(), start + MAX_ANSWER_BATCHES);
    for (long skippedBytes = 0;
        skippedBytes < Math.min(answerBytes, maxBytes)
            && start < skippedEnd
            && batches.get(start).ref().height() <= request.skippedHeight();
        start++) {
      skippedBytes += store.readBatch(batches.get(start).position()).body().getLength();
    }
    int end = Math.min(batches.size(), start + MAX_ANSWER_BATCHES);
    long byteCount = 0;
    for (int index = start; index < end && byteCount < Math.min(answerBytes, maxBytes); index++) {
      BatchRecord batch = store.readBatch(batches.get(index).position());
      BatchAnswers.createMessages(batch, request.heldPrefix()).stream()
          .limit(1 + Math.ceilDiv(maxBytes - byteCount, Limits.CHUNK_BYTES))
          .forEach(message -> network.send(peer, message));
      byteCount += batch.body().getLength();
    }
    network.send(peer, new DisseminationMessage.BatchResponseEnd(request.engine()));
    return byteCount + (scannedCount + end - start) * RECORD_COST_BYTES;
  }

  /**
   * Returns the index of the first batch of {@code chain} to send. A requester whose {@code held}
   * batch is not in it is on another branch, or else ahead of this replica and needs none.
   */
  static int findStartIndex(List<ProposalRef> chain, ProposalRef held, ProposalRef target) {
    boolean isRequesterAhead =
        !chain.isEmpty() && chain.getLast().height() < held.height() && !chain.contains(target);
    return isRequesterAhead ? chain.size() : chain.indexOf(held) + 1;
  }

  long sendBlocks(int peer, BlockRequest request) {
    return sendBlocks(peer, request, null, /* includesDiscarded= */ false);
  }

  /** Sends no block above the one that {@code lastCommit} commits. */
  long sendBlocks(
      int peer,
      BlockRequest request,
      @Nullable QuorumCertificate lastCommit,
      boolean includesDiscarded) {
    Blocks answer = readBlocks(request.blockHeight(), lastCommit, includesDiscarded);
    boolean isUsable =
        answer.certificate() != null
            && answer.blocks().stream()
                .allMatch(block -> block.getEngine().equals(request.engine()));
    network.send(
        peer,
        isUsable
            ? new BlockResponse(request.engine(), answer.blocks(), answer.certificate())
            : new BlockResponse(request.engine(), List.of(), null));
    return computeCost(answer.blocks());
  }

  long sendHeldBlocks(int peer, EngineId engine, List<Proposal> blocks) {
    int start = blocks.size();
    long byteCount = 0;
    while (start > 0 && byteCount < MAX_ANSWER_BYTES) {
      byteCount += blocks.get(--start).toBytes().getLength();
    }
    List<Proposal> suffix = blocks.subList(start, blocks.size());
    network.send(peer, new BlockResponse(engine, suffix, null));
    return byteCount + (long) suffix.size() * RECORD_COST_BYTES;
  }

  long sendBase(int peer, SyncMessage.BaseRequest request) {
    RetentionStore retention = store.getRetention();
    SyncMessage.BaseAnswer answer =
        request.height() == 0
            ? new SyncMessage.BaseAnswer(
                request, retention.findHorizon(), findNextHeight(request.cursor()), null)
            : new SyncMessage.BaseAnswer(
                request, null, 0, retention.readBasePage(request.height(), request.cursor()));
    network.send(peer, new PeerMessage.Sync(answer));
    return request.height() == 0 ? RECORD_COST_BYTES : BasePage.MAX_BYTES;
  }

  private long findNextHeight(long minHeight) {
    return store.getSpans().stream()
        .filter(span -> span.endHeight() >= minHeight && span.endHeight() > span.baseHeight())
        .mapToLong(span -> Math.max(minHeight, span.baseHeight() + 1))
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  long sendBackfillBlocks(int peer, long height) {
    Blocks answer = readBlocks(height, null, /* includesDiscarded= */ false);
    network.send(peer, new PeerMessage.Sync(answer));
    return computeCost(answer.blocks());
  }

  long sendFollowedBlocks(int peer, long height, TipCertificates tips) {
    Blocks answer = readBlocks(height, null, /* includesDiscarded= */ false);
    QuorumCertificate tip =
        answer.blocks().isEmpty() ? null : tips.findCertificate(answer.blocks().getLast().getRef());
    network.send(peer, new PeerMessage.Sync(new SyncMessage.FollowResponse(answer, tip)));
    return computeCost(answer.blocks());
  }

  long sendBackfillBatches(int peer, BatchesRequest request) {
    try {
      return sendOrderedBatches(peer, request);
    } finally {
      // After a damaged batch too, so that the peer asks elsewhere without a timeout.
      network.send(peer, new PeerMessage.Sync(new BatchesEnd(request)));
    }
  }

  private long sendOrderedBatches(int peer, BatchesRequest request) {
    long lastHeight =
        Math.min(request.lastHeight(), store.getContiguousHeight(request.firstHeight() - 1));
    long byteCount = 0;
    int batchCount = 0;
    StoredBatch salvaged =
        lastHeight < request.firstHeight() || findCompleteBlock(request.firstHeight()) == null
            ? store.getSalvage().findBatch(request.firstHeight(), request.firstBatch())
            : null;
    if (salvaged != null) {
      byteCount += sendOrderedBatch(peer, salvaged);
      batchCount++;
    }
    for (long height = request.firstHeight();
        height <= lastHeight && hasRoom(byteCount, batchCount);
        height++) {
      CommittedBlock block = findCompleteBlock(height);
      if (block == null) {
        break;
      }
      List<StoredBatch> batches = block.batches().reversed();
      for (int index = height == request.firstHeight() ? request.skippedCount() : 0;
          index < batches.size() && hasRoom(byteCount, batchCount);
          index++) {
        byteCount += sendOrderedBatch(peer, batches.get(index));
        batchCount++;
      }
      byteCount += RECORD_COST_BYTES;
    }

    return byteCount + (long) batchCount * RECORD_COST_BYTES;
  }

  private static long computeCost(List<Proposal> blocks) {
    return countBytes(blocks) + (long) blocks.size() * RECORD_COST_BYTES;
  }

  private static long countBytes(List<Proposal> blocks) {
    return blocks.stream().mapToLong(block -> block.toBytes().getLength()).sum();
  }

  private long sendOrderedBatch(int peer, StoredBatch stored) {
    BatchRecord batch = store.readBatch(stored.position());
    network.send(peer, new PeerMessage.Sync(new OrderedBatch(batch.proposal(), batch.body())));
    return batch.body().getLength();
  }

  private @Nullable CommittedBlock findCompleteBlock(long height) {
    CommittedBlock block = findIntactBlock(height);
    return block == null || !store.getSalvage().hasAllBatches(block) ? null : block;
  }

  private @Nullable CommittedBlock findIntactBlock(long height) {
    try {
      return store.readBlock(height);
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  private static boolean hasRoom(long byteCount, int batchCount) {
    return byteCount < MAX_ANSWER_BYTES && batchCount < MAX_BACKFILL_BATCHES;
  }

  /** Adds the lane's chain to {@code batches}, and returns how many blocks it read. */
  private long listBatches(
      BatchRequest request,
      long lastHeight,
      List<StoredBatch> unordered,
      List<StoredBatch> batches) {
    int lane = request.engine().lane();
    long targetHeight = request.target().height();
    long heldHeight = store.getContiguousHeight(request.blockHeight());
    long scannedCount = 0;
    for (long height = request.blockHeight() + 1; height <= lastHeight; height++) {
      if (height > heldHeight || ++scannedCount > MAX_SCANNED_BLOCKS) {
        return scannedCount;
      }
      CommittedBlock block = store.readBlock(height);
      if (block.getCheckpoint().epoch() != request.engine().epoch()
          || block.batches().contains(StoredBatch.ABSENT)) {
        return scannedCount;
      }
      block.batches().stream()
          .filter(batch -> batch.lane() == lane && batch.ref().height() <= targetHeight)
          .forEach(batches::add);
      if (block.proposal().getBlock().cut().get(lane).batch().height() >= targetHeight) {
        return scannedCount;
      }
    }
    batches.addAll(unordered);
    return scannedCount;
  }

  /**
   * Reads blocks of one epoch above {@code baseHeight}, ending with one that has a certificate if
   * any has.
   */
  private Blocks readBlocks(
      long baseHeight, @Nullable QuorumCertificate lastCommit, boolean includesDiscarded) {
    List<Proposal> blocks = new ArrayList<>();
    int answerCount = 0;
    long byteCount = 0;
    QuorumCertificate certificate = null;

    for (long height = baseHeight + 1; ; height++) {
      CommittedBlock block =
          height <= store.getContiguousHeight(height - 1)
              ? findIntactBlock(height)
              : store.getSalvage().findBlock(height);
      // A peer ignores a whole answer that has a discarded block.
      if (block == null
          || (!includesDiscarded
              && epochs.isDiscarded(
                  block.proposal().getEngine().epoch(),
                  new Rank(block.proposal().getView(), height)))) {
        break;
      }
      int start = blocks.size();
      blocks.add(block.proposal());
      blocks.addAll(block.descendants());
      byteCount += countBytes(blocks.subList(start, blocks.size()));
      if (byteCount > MAX_ANSWER_BYTES
          || blocks.size()
              > (certificate == null ? BlockResponse.MAX_BLOCKS : BatchesRequest.MAX_BLOCKS)) {
        break;
      }
      if (lastCommit != null && lastCommit.commits(block.proposal().getRef())) {
        return new Blocks(baseHeight, List.copyOf(blocks), lastCommit);
      }
      if (block.certificate() != null || certificate == null) {
        certificate = block.certificate();
        answerCount = blocks.size();
      }
      if (block.getCheckpoint().isBoundary()) {
        break;
      }
    }

    List<Proposal> answer = List.copyOf(blocks.subList(0, answerCount));
    return certificate == null
        ? certifyPrefix(baseHeight, answer)
        : new Blocks(baseHeight, answer, certificate);
  }

  /** Ends blocks that have no stored certificate at one that a later block carries, if any does. */
  private Blocks certifyPrefix(long baseHeight, List<Proposal> blocks) {
    Map<ProposalRef, QuorumCertificate> certificates =
        CommittedBlock.findEmbeddedCertificates(blocks);
    for (int count = Math.min(blocks.size(), BatchesRequest.MAX_BLOCKS); count > 0; count--) {
      QuorumCertificate certificate = certificates.get(blocks.get(count - 1).getRef());
      if (certificate != null
          && epochs.getEpochAfter(baseHeight).getValidators().verifyCertificate(certificate)) {
        return new Blocks(baseHeight, blocks.subList(0, count), certificate);
      }
    }
    return new Blocks(baseHeight, blocks, null);
  }
}
