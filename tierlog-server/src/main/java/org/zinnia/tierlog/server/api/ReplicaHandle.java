package org.zinnia.tierlog.server.api;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.replica.sync.NodeIdentity;

/** The client API's access to the protocol thread. Any thread may call it, and no call blocks. */
public interface ReplicaHandle {
  /**
   * Queues a bundle for the replica's {@code submit}. The future may complete on the protocol
   * thread; if the queue is full, it completes with a refusal.
   */
  CompletableFuture<Admission> submit(VerifiedBundle bundle);

  /**
   * Returns one call's share of the member's allowance, once that is positive after all earlier
   * submissions. The future may complete on the protocol thread.
   */
  CompletableFuture<Long> queryAllowance(int member);

  /**
   * Queues a call of the replica's {@code submitGovernance}. The result is the cause of a refusal,
   * if there is one.
   */
  CompletableFuture<Optional<String>> submitGovernance(GovernanceRecord record);

  /** Queues a call of the replica's {@code prepareSiteSwitch}. */
  CompletableFuture<Optional<SiteSwitch>> prepareSiteSwitch();

  /** Like {@link #submitGovernance}, for a member's own record. */
  CompletableFuture<Optional<String>> submitMemberRecord(MemberRecord record);

  NodeIdentity getIdentity();

  /** Queues a call of the replica's {@code createRecoveryReport}. */
  CompletableFuture<RecoveryReport> createRecoveryReport();

  /** Queues a call of the replica's {@code onRecoveryPlan}. */
  void submitRecoveryPlan(RecoveryCertificate certificate);

  /** Queues a call of the replica's {@code requestReplies}. */
  void requestReplies();

  /** Queues a call of the replica's {@code requestNonceCommit}. The caller has one outstanding. */
  void requestNonceCommit(Nonce nonce);

  /** Returns the status that the protocol thread published last. */
  ReplicaStatus getStatus();

  /** Reports a damaged store or a broken invariant that a call ran into. The replica must stop. */
  void reportFailure(Throwable cause);
}
