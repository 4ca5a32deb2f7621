package org.zinnia.tierlog.consensus;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.Nonce;

/** Asks a stalled lane's committee, for a validator with a stale disk, whose disks are trusted. */
final class LostQuorumDetector {
  private final EngineConfig config;
  private final Peers peers;
  private final Nonce nonce;
  private final Deadline nextQuery;
  private final Map<Integer, Boolean> diskTrustByMember = new HashMap<>();

  LostQuorumDetector(EngineConfig config, Peers peers, StepClock clock, Nonce nonce) {
    this.config = config;
    this.peers = peers;
    this.nonce = nonce;
    this.nextQuery = new Deadline(clock);
  }

  void onAnswer(int sender, boolean isDiskTrusted) {
    if (sender != config.self()) {
      diskTrustByMember.put(sender, isDiskTrusted);
    }
  }

  /**
   * Returns whether the trusted disks, of which this validator's is not one, are fewer than a
   * quorum, and those that have answered include one of every quorum.
   */
  boolean canReplaceQuorum() {
    int spareCount = config.validators().getSize() - config.validators().getQuorum();
    int trustedCount = Collections.frequency(diskTrustByMember.values(), true);
    int untrustedCount = diskTrustByMember.size() - trustedCount + 1;
    return untrustedCount > spareCount && trustedCount > spareCount;
  }

  /** Returns whether the untrusted disks, with this validator's, are a whole quorum. */
  boolean isQuorumLost() {
    return Collections.frequency(diskTrustByMember.values(), false) + 1
        >= config.validators().getQuorum();
  }

  void poll() {
    if (nextQuery.restartIfExpired(config.baseTimeoutMs() / 2)) {
      peers.multicast(
          _ -> true,
          new EngineMessage.RecoveryQuery(
              config.validators().getEngine(), nonce, /* needsRollCall= */ false));
    }
  }
}
