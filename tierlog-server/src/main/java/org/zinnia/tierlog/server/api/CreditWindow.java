package org.zinnia.tierlog.server.api;

import org.zinnia.tierlog.protocol.SubmitCredit;

/** The credit of one Submit call, as the replica counts it. One thread owns it. */
public final class CreditWindow {
  private long receivedCost;
  private long answeredCost;
  private long grantedLimit;
  private long announcedLimit = SubmitCredit.MIN_WINDOW;

  /** The received cost from which the member's allowance is read again. */
  private long nextQueryCost;

  /** The received cost at the start of the outstanding query, or -1 if there is none. */
  private long queryStartCost = -1;

  public void onReceived(long cost) {
    receivedCost += cost;
  }

  public void onAnswered(long cost) {
    answeredCost += cost;
  }

  /** Returns whether a client that obeys its credit may have sent another request. */
  public boolean canReceive() {
    return receivedCost < getLimit() + SubmitCredit.MAX_OVERDRAFT;
  }

  /**
   * Returns whether the caller must now query the member's allowance, behind the bundles received
   * so far, and pass it to {@link #onAllowance}. A call that is far below its least window never
   * does.
   */
  public boolean tryStartQuery() {
    if (queryStartCost >= 0
        || receivedCost < nextQueryCost
        || receivedCost - answeredCost < SubmitCredit.MIN_WINDOW / 2) {
      return false;
    }
    queryStartCost = receivedCost;
    return true;
  }

  /**
   * Takes a positive allowance. Returns whether the limit must be announced without waiting for a
   * result, because the client knows of less than half of its credit.
   */
  public boolean onAllowance(long allowance) {
    grantedLimit = Math.max(grantedLimit, queryStartCost + allowance);
    nextQueryCost = queryStartCost + Math.ceilDiv(allowance, 4);
    queryStartCost = -1;
    return getLimit() - announcedLimit > Math.max(0, announcedLimit - receivedCost);
  }

  /** Returns the limit for the next response. */
  public long announceLimit() {
    announcedLimit = getLimit();
    return announcedLimit;
  }

  private long getLimit() {
    return Math.max(grantedLimit, answeredCost + SubmitCredit.MIN_WINDOW);
  }
}
