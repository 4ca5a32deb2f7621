package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.ParsedElement.Node;
import org.zinnia.tierlog.protocol.Checks;

/** Compares a group header's count and sums with its transactions. Not thread-safe. */
final class GroupTotals {
  private static final int MAX_TRANSACTIONS = 200_000;
  private static final String TOTAL_NAME = "TtlIntrBkSttlmAmt";

  private final Node header;
  private final long declaredCount;
  private int count;
  private @Nullable BigDecimal sum = BigDecimal.ZERO;
  private boolean hasTotalCurrency;

  GroupTotals(ParsedElement header) {
    this.header = header.root();
    Long parsedCount = Longs.tryParse(this.header.getChild("NbOfTxs").getText());
    if (parsedCount == null) {
      throw new IllegalArgumentException("GrpHdr: element NbOfTxs is missing or not a number");
    }
    Checks.checkRange("NbOfTxs", parsedCount, 1, MAX_TRANSACTIONS);
    declaredCount = parsedCount;
  }

  /** Adds one transaction's {@code IntrBkSttlmAmt}. */
  void addAmount(Node amount) {
    Checks.checkRange("number of transactions", ++count, 1, MAX_TRANSACTIONS);
    BigDecimal value = amount.parseDecimal();
    sum = sum == null || value == null ? null : sum.add(value);
    hasTotalCurrency =
        hasTotalCurrency
            || amount.getCurrency().equalsIgnoreCase(header.getChild(TOTAL_NAME).getCurrency());
  }

  /** Returns null if an amount is not a number. */
  @Nullable BigDecimal getSum() {
    return sum;
  }

  void checkCount() {
    Checks.checkArgument(
        count == declaredCount,
        "NbOfTxs is %d, but the message has %d transactions",
        declaredCount,
        count);
  }

  void checkSums() {
    for (String name : List.of("CtrlSum", TOTAL_NAME)) {
      Node total = header.getChild(name);
      BigDecimal declaredSum = total.parseDecimal();
      Checks.checkArgument(
          !total.isPresent()
              || (sum != null && declaredSum != null && sum.compareTo(declaredSum) == 0),
          "%s is %s, but the sum of IntrBkSttlmAmt is %s",
          name,
          total.getText(),
          sum == null ? "unknown, because one is not a number" : sum.toPlainString());
    }
    Node total = header.getChild(TOTAL_NAME);
    Checks.checkArgument(
        !total.isPresent() || hasTotalCurrency,
        "%s has Ccy %s, but no transaction does",
        TOTAL_NAME,
        total.getCurrency());
  }
}
