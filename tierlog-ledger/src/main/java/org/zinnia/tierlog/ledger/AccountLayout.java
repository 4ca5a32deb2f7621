package org.zinnia.tierlog.ledger;

import java.util.Arrays;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.ledger.BalancePage;

/** Numbers the balance pages: each member's accounts fill consecutive pages, in member order. */
final class AccountLayout {
  static final int NO_PAGE = -1;

  private final int[] accountCounts;
  private final int[] firstPages;

  AccountLayout(List<Member> members) {
    accountCounts = members.stream().mapToInt(Member::accountCount).toArray();
    Checks.checkRange(
        "total accountCount",
        Arrays.stream(accountCounts).asLongStream().sum(),
        0,
        Limits.MAX_ACCOUNTS);
    firstPages = new int[accountCounts.length];
    for (int member = 1; member < firstPages.length; member++) {
      firstPages[member] =
          firstPages[member - 1]
              + Math.ceilDiv(accountCounts[member - 1], BalancePage.MAX_ACCOUNTS);
    }
  }

  /** Returns the page of an account, or {@link #NO_PAGE}. It accepts any two integers. */
  int findPage(int member, int index) {
    boolean exists =
        member >= 0 && member < accountCounts.length && index >= 0 && index < accountCounts[member];
    return exists ? firstPages[member] + index / BalancePage.MAX_ACCOUNTS : NO_PAGE;
  }

  /** Returns the offset of an account's balance in the encoding of its page. */
  static int getBalanceOffset(int index) {
    return BalancePage.HEADER_BYTES + Long.BYTES * (index % BalancePage.MAX_ACCOUNTS);
  }
}
