package org.zinnia.tierlog.replica.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Holds a verified snapshot back until its source has supplied a certified block above it. A
 * recovery plan cannot start from a snapshot's own block, which has no certificate, so a faulty
 * source could otherwise leave every log without a base for the next plan.
 */
public final class PlanBaseDownload {
  /**
   * A snapshot that may be installed.
   *
   * @param blocks committed ones that follow it
   * @param batches those of the first blocks, up to one that carries the certificate of a block at
   *     or above the snapshot's, or that ends the epoch. Each follows its parent
   */
  public record Result(
      int source,
      CertifiedSnapshot snapshot,
      OrderingMessage.BlockResponse blocks,
      List<SyncMessage.OrderedBatch> batches) {}

  private final Outbox outbox;
  private final EpochChain epochs;
  private final Runnable failureListener;
  private final Deadline deadline;
  private @Nullable Transfer transfer;

  private static final class Transfer {
    final int source;
    final CertifiedSnapshot snapshot;
    final Epoch epoch;
    final List<BlockDownload> downloads = new ArrayList<>();
    final List<SyncMessage.OrderedBatch> batches = new ArrayList<>();
    SyncMessage.Request request;
    OrderingMessage.@Nullable BlockResponse blocks;

    Transfer(int source, CertifiedSnapshot snapshot, Epoch epoch) {
      this.source = source;
      this.snapshot = snapshot;
      this.epoch = epoch;
      this.request = new SyncMessage.BlocksRequest(snapshot.block().getHeight());
    }
  }

  /** {@code failureListener} is called when a source has not supplied the blocks. */
  public PlanBaseDownload(
      StepClock clock, Outbox outbox, EpochChain epochs, Runnable failureListener) {
    this.outbox = outbox;
    this.epochs = epochs;
    this.failureListener = failureListener;
    this.deadline = new Deadline(clock);
  }

  /**
   * Asks {@code source} for the blocks above {@code snapshot}, unless a transfer is running.
   *
   * @param storedEpoch the epoch of the replica's log, from which the snapshot's boundaries lead on
   */
  public void startTransfer(int source, CertifiedSnapshot snapshot, Epoch storedEpoch) {
    if (transfer != null) {
      return;
    }
    Epoch epoch = storedEpoch;
    for (OrderCertificate boundary : snapshot.boundaries()) {
      epoch = epoch.createNext(boundary.checkpoint());
    }
    Transfer started = new Transfer(source, snapshot, epoch);
    transfer = started;
    sendRequest(started, started.request);
  }

  public void cancelTransfer() {
    transfer = null;
  }

  /**
   * Gives up a source that is silent, and a snapshot that is older than {@code storedEpoch}'s log.
   */
  public void poll(long storedEpoch, long committedHeight) {
    Transfer current = transfer;
    if (current == null) {
      return;
    }
    if (deadline.hasExpired()) {
      failTransfer();
    } else if (isOvertaken(current.snapshot, storedEpoch, committedHeight)) {
      transfer = null;
    }
  }

  /** A snapshot lists the boundaries that the log lacked when it was verified. */
  private static boolean isOvertaken(
      CertifiedSnapshot snapshot, long storedEpoch, long committedHeight) {
    return snapshot.block().getHeight() <= committedHeight
        || (!snapshot.boundaries().isEmpty()
            && snapshot.boundaries().getFirst().checkpoint().epoch() < storedEpoch);
  }

  /** Takes {@code message} if it belongs to the transfer, and returns whether it does. */
  public boolean acceptMessage(int sender, SyncMessage message) {
    Transfer current = transfer;
    if (current == null || sender != current.source) {
      return false;
    }
    switch (message) {
      case SyncMessage.Blocks answer
          when current.request.equals(new SyncMessage.BlocksRequest(answer.height())) ->
          addBlocks(current, answer);
      case SyncMessage.BatchesEnd end when current.request.equals(end.request()) ->
          requestBatches(current);
      case SyncMessage.HashedBatch hashed -> {
        return addBatch(current, hashed.batch());
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Ends a complete transfer, and returns its result. */
  public @Nullable Result takeResult() {
    Transfer current = transfer;
    if (current == null
        || current.blocks == null
        || !current.downloads.stream().allMatch(BlockDownload::isComplete)) {
      return null;
    }
    transfer = null;
    current.batches.sort(Comparator.comparingLong(batch -> batch.proposal().getHeight()));
    return new Result(current.source, current.snapshot, current.blocks, current.batches);
  }

  private void addBlocks(Transfer current, SyncMessage.Blocks answer) {
    Proposal base = current.snapshot.block();
    List<Proposal> blocks =
        answer.certificate() == null
            ? List.of()
            : new CommitVerifier(epochs).verifyBlocks(current.source, answer, current.epoch);
    if (!blocks.isEmpty() && !blocks.getFirst().getParent().equals(base.getRef())) {
      failTransfer();
      return;
    }
    Proposal parent = base;
    for (Proposal block : blocks) {
      current.downloads.add(
          new BlockDownload(CommittedBlock.createFromProposal(block), parent.getBlock().cut()));
      if (block.getJustify().getProposal().height() >= base.getHeight()
          || block.getBlock().checkpoint().isBoundary()) {
        current.blocks =
            new OrderingMessage.BlockResponse(block.getEngine(), blocks, answer.certificate());
        requestBatches(current);
        return;
      }
      parent = block;
    }
    failTransfer();
  }

  private boolean addBatch(Transfer current, SyncMessage.OrderedBatch batch) {
    Proposal proposal = batch.proposal();
    for (BlockDownload download : current.downloads) {
      if (download.needsBatch(proposal)) {
        // The download only follows the hash chain. The batch is stored after the snapshot.
        download.addBatch(
            new HeldBatch(
                proposal,
                new StoredBatch(proposal.getEngine().lane(), proposal.getRef(), 0),
                List.of(),
                current.source,
                0));
        current.batches.add(batch);
        restartDeadline(current);
        return true;
      }
    }
    return false;
  }

  private void requestBatches(Transfer current) {
    for (BlockDownload download : current.downloads) {
      if (!download.isComplete()) {
        SyncMessage.Request next = download.createRequest(download.getBlock().getHeight());
        if (next.equals(current.request)) {
          failTransfer();
        } else {
          sendRequest(current, next);
        }
        return;
      }
    }
  }

  private void sendRequest(Transfer current, SyncMessage.Request request) {
    current.request = request;
    restartDeadline(current);
    outbox.send(current.source, new PeerMessage.Sync(request));
  }

  /** The timeout is the longest that a range of the snapshot may have had. */
  private void restartDeadline(Transfer current) {
    deadline.restart(16L * current.epoch.getParameters().blockTimeoutMs());
  }

  private void failTransfer() {
    transfer = null;
    failureListener.run();
  }
}
