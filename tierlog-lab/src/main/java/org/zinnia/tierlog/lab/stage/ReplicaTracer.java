package org.zinnia.tierlog.lab.stage;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;

/** Traces the sampled instructions that a replica handles as entry replica or as lane leader. */
public final class ReplicaTracer {
  /** Beyond this many in one state, the oldest instruction is no longer followed. */
  private static final int MAX_FOLLOWED = 4096;

  /** Followed instructions, each with the height of its batch or block, or 0 before it has one. */
  private static final class Followed extends LinkedHashMap<InstructionId, Long> {
    private static final long serialVersionUID = 1;

    @Override
    protected boolean removeEldestEntry(Map.Entry<InstructionId, Long> eldest) {
      return size() > MAX_FOLLOWED;
    }
  }

  private final TraceFile file;
  private final LongSupplier wallClockMs;
  private final Followed unproposed = new Followed();
  private final Followed uncommitted = new Followed();
  private final Followed unordered = new Followed();
  private final Followed unsaved = new Followed();

  /** The lane whose heights {@link #uncommitted} holds. */
  private @Nullable EngineId ledLane;

  public ReplicaTracer(TraceFile file, LongSupplier wallClockMs) {
    this.file = file;
    this.wallClockMs = wallClockMs;
  }

  public synchronized void onSubmitted(BundleHeader bundle) {
    for (InstructionId id : listSampled(bundle)) {
      recordEvent(id, TracePoint.ENTERED);
      unordered.put(id, 0L);
    }
  }

  public synchronized void onReceived(InboundMessage message) {
    if (message.getMessage() instanceof MempoolMessage.BundleForward && message.isVerified()) {
      for (InstructionId id : listSampled(message.getBundles().getFirst().getHeader())) {
        recordEvent(id, TracePoint.FORWARDED);
        unproposed.put(id, 0L);
      }
    }
  }

  /** A leader of both tiers sends itself no certificate, so its next message shows the commit. */
  public void onSent(PeerMessage message) {
    switch (message) {
      case DisseminationMessage.BatchDelivery batch when !batch.pulled() -> {
        onCertificateSent(batch.proposal().getJustify());
        onBatchSent(batch);
      }
      case DisseminationMessage.LaneCommit commit -> onCertificateSent(commit.certificate());
      case PeerMessage.Agreement(EngineMessage.Heartbeat heartbeat) ->
          onCertificateSent(heartbeat.highest());
      default -> {}
    }
  }

  public synchronized void onCommitted(CommittedBlock block) {
    if (!unordered.isEmpty()) {
      for (StoredRun run : block.runs()) {
        for (InstructionId id : listSampled(run.run().bundle())) {
          if (unordered.remove(id) != null) {
            recordEvent(id, TracePoint.ORDERED);
            unsaved.put(id, block.getHeight());
          }
        }
      }
    }
  }

  public void onSaved(SavedCheckpoint saved) {
    advanceFollowed(unsaved, saved.order().checkpoint().height(), TracePoint.SAVED);
  }

  private synchronized void onCertificateSent(QuorumCertificate certificate) {
    if (certificate.isCommit() && certificate.statement().engine().equals(ledLane)) {
      advanceFollowed(uncommitted, certificate.getCommitted().height(), TracePoint.LANE_COMMITTED);
    }
  }

  private synchronized void onBatchSent(DisseminationMessage.BatchDelivery batch) {
    if (!unproposed.isEmpty()) {
      for (Bundle bundle : BatchBody.parseBundles(batch.body())) {
        for (InstructionId id :
            TraceFile.listSampled(
                bundle.getStream(), bundle.getFirstSequence(), bundle.getInstructionCount())) {
          if (unproposed.remove(id) != null) {
            recordEvent(id, TracePoint.PROPOSED);
            uncommitted.put(id, batch.proposal().getHeight());
            ledLane = batch.engine();
          }
        }
      }
    }
  }

  /** Records {@code point} for the instructions at or below {@code height}, and forgets them. */
  private synchronized void advanceFollowed(Followed followed, long height, TracePoint point) {
    for (Iterator<Map.Entry<InstructionId, Long>> entries = followed.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<InstructionId, Long> entry = entries.next();
      if (entry.getValue() <= height) {
        recordEvent(entry.getKey(), point);
        entries.remove();
      }
    }
  }

  private void recordEvent(InstructionId id, TracePoint point) {
    file.recordEvent(id, point, wallClockMs.getAsLong());
  }

  private static List<InstructionId> listSampled(BundleHeader bundle) {
    return TraceFile.listSampled(
        bundle.stream(), bundle.firstSequence(), bundle.instructionCount());
  }
}
