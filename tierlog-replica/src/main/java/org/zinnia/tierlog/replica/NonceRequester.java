package org.zinnia.tierlog.replica;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.ordering.block.TopLayer;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/**
 * Has tier 2 commit the nonce that stands for this replica's waiting clients, one at a time. The
 * request takes the slot of the replica's recovery nonce, so the leader's bound on that slot and
 * the other validators' watch over it apply unchanged.
 */
final class NonceRequester {
  /** A correct leader's full pipeline commits about this many blocks before a new request. */
  private static final int MAX_OMITTING_BLOCKS = 2 * EngineConfig.PIPELINE_DEPTH;

  private static final int ESCALATION_TIMEOUTS = 3;

  private final Outbox outbox;
  private final Deadline nextRequest;
  private final Deadline nextEscalation;
  private @Nullable Nonce nonce;
  private @Nullable View requestedView;
  private int omittingBlockCount;

  NonceRequester(StepClock clock, Outbox outbox) {
    this.outbox = outbox;
    this.nextRequest = new Deadline(clock);
    this.nextEscalation = new Deadline(clock);
  }

  void requestCommit(Nonce newNonce) {
    nonce = newNonce;
    requestedView = null;
  }

  void onCommitted(CommittedBlock block) {
    if (nonce == null) {
      return;
    }
    if (block.proposal().getNonces().contains(nonce)) {
      nonce = null;
    } else if (block.getCheckpoint().isBoundary()) {
      requestedView = null;
    } else {
      omittingBlockCount++;
    }
  }

  /**
   * Repeats the request each timeout. The engine passes it to the other validators only if one
   * leader keeps committing blocks without it, so a slow or stalled log gets no further load.
   */
  void poll(Epoch epoch, TopLayer topLayer) {
    Engine engine = topLayer.getEngine();
    if (nonce == null
        || topLayer.isCatchingUp()
        || engine.getRecoveryStage() != RecoveryStage.NONCE_COMMITTED) {
      requestedView = null;
      return;
    }
    long timeoutMs = epoch.getParameters().blockTimeoutMs();
    if (!engine.getView().equals(requestedView)) {
      requestedView = engine.getView();
      omittingBlockCount = 0;
      nextRequest.expire();
      nextEscalation.restart(ESCALATION_TIMEOUTS * timeoutMs);
    }
    ValidatorSet validators = epoch.getValidators();
    PeerMessage request =
        new PeerMessage.Agreement(
            new EngineMessage.NonceRequest(validators.getEngine(), nonce, false));
    if (omittingBlockCount > MAX_OMITTING_BLOCKS
        && nextEscalation.restartIfExpired(ESCALATION_TIMEOUTS * timeoutMs)) {
      omittingBlockCount = 0;
      outbox.send(outbox.getSelf(), request);
    } else if (nextRequest.restartIfExpired(timeoutMs)) {
      outbox.send(engine.getLeader(), request);
    }
  }
}
