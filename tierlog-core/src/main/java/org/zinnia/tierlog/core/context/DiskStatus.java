package org.zinnia.tierlog.core.context;

/** How far a process has shown that its disk is its member's latest. See docs/recovery.md. */
public enum DiskStatus {
  /** Its witnesses have not answered yet. */
  UNCHECKED,
  /** Its witnesses know of no later disk, and no block so far has a replacement's nonce. */
  PROVISIONAL,
  /**
   * Its log has a replacement's nonce, or has skipped blocks. A quorum must know of no later disk.
   */
  IN_DOUBT,
  /** It is untrusted. Once its nonce has committed, a quorum must store its claim. */
  REPLACEMENT,
  CONFIRMED;

  /** Returns whether the disk may sign on its own authority, once it has recovered. */
  public boolean maySign() {
    return this == PROVISIONAL || this == CONFIRMED;
  }
}
