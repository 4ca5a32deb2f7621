package org.zinnia.tierlog.ledger;

import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.ledger.BalancePage;

/** Numbers the balance pages: each member's accounts fill consecutive pages, in member order. */
final class AccountLayout {
  static final int NO_PAGE = -1;

  private final int[] accountCounts;

  /** Zero for a removed member. */
  private final int[] openAccountCounts;

  /** Has a last entry for the end of the pages. */
  private final int[] firstPages;

  AccountLayout(Configuration configuration) {
    accountCounts = configuration.listMembers().stream().mapToInt(Member::accountCount).toArray();
    openAccountCounts = new int[accountCounts.length];
    firstPages = new int[accountCounts.length + 1];
    for (int member = 0; member < accountCounts.length; member++) {
      openAccountCounts[member] = configuration.isActive(member) ? accountCounts[member] : 0;
      firstPages[member + 1] =
          firstPages[member] + Math.ceilDiv(accountCounts[member], BalancePage.MAX_ACCOUNTS);
    }
  }

  int getMemberCount() {
    return accountCounts.length;
  }

  int getPageCount() {
    return firstPages[accountCounts.length];
  }

  /** A chunk adds a length prefix to at least one page. */
  long computeMaxSnapshotBytes() {
    return IntStream.of(accountCounts).asLongStream().sum() * Long.BYTES
        + (long) getPageCount() * (BalancePage.HEADER_BYTES + Integer.BYTES);
  }

  /** Returns the page of an account, or {@link #NO_PAGE}. It accepts any two integers. */
  int findPage(int member, int index) {
    return findPageWithin(accountCounts, member, index);
  }

  /** Like {@link #findPage}, but a removed member's accounts have no page. */
  int findOpenPage(int member, int index) {
    return findPageWithin(openAccountCounts, member, index);
  }

  private int findPageWithin(int[] counts, int member, int index) {
    boolean exists = member >= 0 && member < counts.length && index >= 0 && index < counts[member];
    return exists ? firstPages[member] + index / BalancePage.MAX_ACCOUNTS : NO_PAGE;
  }

  /** Returns the offset of an account's balance in the encoding of its page. */
  static int getBalanceOffset(int index) {
    return BalancePage.HEADER_BYTES + Long.BYTES * (index % BalancePage.MAX_ACCOUNTS);
  }
}
