package org.zinnia.tierlog.consensus;

/**
 * How far an incarnation has recovered in one engine. Tier 2's stage carries over to the next
 * epoch.
 */
public enum RecoveryStage {
  /** It signs nothing binding. */
  WAITING,

  /**
   * Its disk is trusted, and it has caught up with its witnesses. A trusted disk that lacks an
   * epoch's boundary also shows that nothing was signed in the next epoch.
   */
  RESUMED_FROM_DISK,

  /**
   * Its disk is not trusted, but it assumes that nothing was committed above some certificate, and
   * so nothing in the next epoch, which may start before the nonce commits.
   */
  CERTIFICATE_ASSUMED,

  /** Its nonce has committed, so no earlier incarnation can have signed anything later. */
  NONCE_COMMITTED
}
