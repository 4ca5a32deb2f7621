package org.zinnia.tierlog.replica;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Asks the voters to order the {@link Promotion} of this replica, once it is a learner that could
 * vote. A standby has its member sign a site switch instead.
 */
final class PromotionRequester {
  private final Keyring keys;
  private final Outbox outbox;
  private final Function<EngineId, Nonce> nonceSource;
  private final Deadline nextRequest;
  private @Nullable Nonce nonce;
  private long nonceEpoch;
  private long requestedHeight;

  PromotionRequester(
      StepClock clock, Keyring keys, Outbox outbox, Function<EngineId, Nonce> nonceSource) {
    this.keys = keys;
    this.outbox = outbox;
    this.nonceSource = nonceSource;
    this.nextRequest = new Deadline(clock);
  }

  /**
   * Sends a promotion for {@code committed}, the last checkpoint, at most once in a block timeout.
   * It goes to all voters, so that they replace a leader that omits it.
   */
  void poll(Epoch epoch, Checkpoint committed) {
    if (committed.height() > requestedHeight
        && nextRequest.restartIfExpired(epoch.getParameters().blockTimeoutMs())) {
      requestedHeight = committed.height();

      Signer signer = keys.selectKeys(epoch.getConfiguration()).replySigner();
      Promotion promotion =
          Promotion.sign(epoch, keys.member(), committed.timestampMs(), getNonce(epoch), signer);
      ValidatorSet voters = epoch.getValidators();
      outbox.multicast(
          voters.getMembers(), new OrderingMessage.PromotionRequest(voters.getEngine(), promotion));
    }
  }

  /** Returns the nonce that names this process in a promotion of {@code epoch}. */
  Nonce getNonce(Epoch epoch) {
    if (nonce == null || nonceEpoch != epoch.getNumber()) {
      nonceEpoch = epoch.getNumber();
      nonce = nonceSource.apply(epoch.getValidators().getEngine());
    }
    return nonce;
  }

  /**
   * Returns whether {@code boundary} promotes this very process. No earlier process can have signed
   * in the next epoch, so it has nothing to recover, and the quorum may need its vote at once.
   */
  boolean isOwnPromotion(Checkpoint boundary) {
    ConfigurationChange change = boundary.getConfigurationChange();
    return change != null
        && nonce != null
        && nonceEpoch == boundary.epoch()
        && nonce.equals(change.getNoncesByPromotedMember().get(keys.member()));
  }
}
