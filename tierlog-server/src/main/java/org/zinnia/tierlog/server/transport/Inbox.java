package org.zinnia.tierlog.server.transport;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.runtime.CoalescingTask;
import org.zinnia.tierlog.server.runtime.CpuBudget;
import org.zinnia.tierlog.server.runtime.FairScheduler;
import org.zinnia.tierlog.server.runtime.FairScheduler.TaskQueue;
import org.zinnia.tierlog.server.transport.TrafficCounters.Direction;

/**
 * The received frames of one {@link PeerLink}. They are decoded, verified and delivered in order,
 * at the expense of the peer's {@link CpuBudget}. While the inbox is full its link does not read,
 * so TCP slows that peer alone and no thread blocks. Thread-safe.
 */
final class Inbox implements InboundMemory.Holder {
  /** Roughly what a queued message occupies on the heap besides its frame. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** How far a link reads ahead of the protocol thread: 60 ms of a lane at 500,000/s. */
  private static final int READ_AHEAD_BYTES = 1 << 20;

  /** A socket that the peer has closed is read to its end, whether or not the inbox is full. */
  private static final int MAX_BYTES = READ_AHEAD_BYTES + 2 * Limits.MAX_MESSAGE_BYTES;

  /** A smaller frame is not worth waking a verifier, unless its sender is busy. */
  private static final int MAX_INLINE_BYTES = 32 << 10;

  private static final double MAX_INLINE_CORES = 0.01;

  private final InboundContext context;
  private final PeerLink link;
  private final MessageReader reader;
  private final CpuBudget budget;
  private final TaskQueue deliveries;

  /** Null for control frames, which the protocol thread reads itself. */
  private final @Nullable TaskQueue verifications;

  private final CoalescingTask linkUpdate;
  private int byteCount;
  private boolean isFull;
  private @Nullable Throwable failure;

  Inbox(InboundContext context, PeerLink link) {
    FairScheduler verifier = context.verifiers().get(link.getLoop());
    this.context = context;
    this.link = link;
    this.reader =
        new MessageReader(
            context.epochs(),
            (message, epoch) -> context.receiver().needsBundles(link.getPeer(), message, epoch));
    this.budget = context.budgets().getBudget(link.getPeer());
    this.deliveries = context.protocolThread().createQueue(budget);
    this.verifications = verifier == null ? null : verifier.createQueue(budget);
    this.linkUpdate = new CoalescingTask(link.getLoop(), link::onInboxChanged);
  }

  /** Takes a frame, on the link's event loop. Its connection has {@code certificate}. */
  void addFrame(Bytes frame, Bytes certificate) {
    if (!reserveBytes(frame)) {
      return;
    }
    if (verifications == null) {
      deliveries.execute(() -> readFrame(frame, certificate, Runnable::run));
    } else if (frame.getLength() < MAX_INLINE_BYTES
        && verifications.isIdle()
        && budget.getRecentCores(System.nanoTime()) < MAX_INLINE_CORES) {
      FairScheduler.runCharged(budget, () -> readFrame(frame, certificate, deliveries));
    } else {
      verifications.execute(() -> readFrame(frame, certificate, deliveries));
    }
  }

  synchronized boolean isFull() {
    return isFull;
  }

  /** Returns why the inbox has dropped its frames and takes no more, or null. */
  synchronized @Nullable Throwable getFailure() {
    return failure;
  }

  @Override
  public void onEvicted() {
    // Deferred, since the caller may hold the lock of another inbox.
    link.getLoop().execute(() -> discardFrames(new DecodeException(InboundMemory.EVICTION_CAUSE)));
  }

  private void readFrame(Bytes frame, Bytes certificate, Executor protocolThread) {
    try {
      InboundMessage message = verifyFrame(frame);
      protocolThread.execute(
          () -> {
            if (releaseBytes(frame) && isAuthorized(message.getMessage(), certificate)) {
              context.receiver().onMessage(link.getPeer(), message);
            }
          });
    } catch (RuntimeException | Error e) {
      context.budgets().chargeMisbehavior(link.getPeer());
      discardFrames(e);
    }
  }

  /**
   * A revoked connection stays open until its peer can have learnt of the boundary. An invalid
   * signature from it would meanwhile bar the replica that replaces it, for the whole epoch.
   */
  private boolean isAuthorized(PeerMessage message, Bytes certificate) {
    if (hasCertificate(context.epochs().getLatestEpoch(), certificate)) {
      return true;
    }
    if (message instanceof PeerMessage.Scoped scoped) {
      EpochChain epochs = context.epochs().copy();
      long number = scoped.engine().epoch();
      return number >= 0
          && number < epochs.getLatestEpoch().getNumber()
          && hasCertificate(epochs.getEpoch(number), certificate);
    }
    return !(message instanceof ReplyMessage.ReplyDelivery);
  }

  private boolean hasCertificate(Epoch epoch, Bytes certificate) {
    return epoch.getConfiguration().hasNode(link.getPeer())
        && epoch.getMember(link.getPeer()).tlsCertificate().equals(certificate);
  }

  private InboundMessage verifyFrame(Bytes frame) {
    PeerMessage decoded = Decoder.decodeAll(frame, PeerMessageCodec::decode);
    // This check comes first, so that a peer cannot make the protocol thread verify bundles.
    if (decoded.getTrafficClass() != link.getTrafficClass()) {
      throw new DecodeException(
          decoded.getClass().getSimpleName() + " is not a " + link.getTrafficClass() + " message");
    }
    context
        .counters()
        .countMessage(
            Direction.RECEIVED,
            TrafficCounters.getType(decoded),
            Frame.PREFIX_BYTES + frame.getLength());
    return reader.verifyMessage(decoded);
  }

  private synchronized boolean reserveBytes(Bytes frame) {
    if (failure != null || byteCount > MAX_BYTES) {
      return false;
    }
    setByteCount(byteCount + frame.getLength() + MESSAGE_OVERHEAD_BYTES);
    return true;
  }

  /** Returns false if the frame has been discarded. */
  private synchronized boolean releaseBytes(Bytes frame) {
    if (failure == null) {
      setByteCount(byteCount - frame.getLength() - MESSAGE_OVERHEAD_BYTES);
    }
    return failure == null;
  }

  private synchronized void discardFrames(Throwable cause) {
    if (failure == null) {
      failure = cause;
      setByteCount(0);
      deliveries.clearTasks();
      if (verifications != null) {
        verifications.clearTasks();
      }
      linkUpdate.requestRun();
    }
  }

  private void setByteCount(int count) {
    boolean wasFull = isFull;
    byteCount = count;
    context.memory().setByteCount(this, count, System.nanoTime());
    isFull = count > (context.memory().isScarce() ? 0 : READ_AHEAD_BYTES);
    if (wasFull && !isFull) {
      linkUpdate.requestRun();
    }
  }
}
