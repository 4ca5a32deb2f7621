package org.zinnia.tierlog.replica;

import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * Asks one validator after another for a {@link FreshnessProof}, as a client does. A replica that
 * is far behind cannot see its own nonce commit, and liars can deny it a quorum of witnesses.
 */
final class FreshnessRequester {
  private static final long NONCE_LIFETIME_MS = FreshnessProof.LEASE_DURATION_MS / 2;

  private final EpochChain epochs;
  private final StepClock clock;
  private final Outbox outbox;
  private final RandomGenerator random;
  private final Deadline nextQuery;

  /** Each query allows one answer, which limits the signatures that a liar can have checked. */
  private final BitSet askedPeers = new BitSet();

  private @Nullable Nonce nonce;
  private long drawnAtMs;
  private long drawnAtWallClockMs;
  private int queryCount;

  FreshnessRequester(EpochChain epochs, StepClock clock, Outbox outbox, RandomGenerator random) {
    this.epochs = epochs;
    this.clock = clock;
    this.outbox = outbox;
    this.random = random;
    this.nextQuery = new Deadline(clock);
  }

  /** Sends a query once in a block timeout, if this replica is a validator. */
  void poll() {
    List<Integer> members = epochs.getLatestEpoch().getValidators().getMembers();
    int ownIndex = members.indexOf(outbox.getLatestSelf());
    if (ownIndex < 0
        || !nextQuery.restartIfExpired(epochs.getLatestEpoch().getParameters().blockTimeoutMs())) {
      return;
    }
    if (nonce == null || isNonceExpired()) {
      nonce = Nonce.draw(random);
      drawnAtMs = clock.getNowMs();
      drawnAtWallClockMs = clock.getWallClockMs();
    }
    int offset = 1 + Math.floorMod(queryCount++, members.size() - 1);
    int peer = members.get((ownIndex + offset) % members.size());
    askedPeers.set(peer);
    outbox.send(peer, new PeerMessage.FreshnessQuery(nonce));
  }

  /** Returns whether {@code answer} proves that a quorum has just committed in the latest term. */
  boolean verifyAnswer(int sender, PeerMessage.FreshnessAnswer answer) {
    if (nonce == null || isNonceExpired() || !askedPeers.get(sender)) {
      return false;
    }
    askedPeers.clear(sender);
    OrderCertificate order = answer.order();
    if (order.certificate().getView().getTerm() != epochs.getLatestTerm()
        || !epochs.isOfSameLog(order)
        || !order.verify(epochs.getEpoch(order.checkpoint().epoch()))) {
      return false;
    }
    try {
      answer.proof().verify(nonce, order);
      return true;
    } catch (InvalidProofException _) {
      // It may answer an earlier nonce.
      return false;
    }
  }

  private boolean isNonceExpired() {
    return Math.max(clock.getNowMs() - drawnAtMs, clock.getWallClockMs() - drawnAtWallClockMs)
        >= NONCE_LIFETIME_MS;
  }
}
