package org.zinnia.tierlog.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.client.StatementLine;
import org.zinnia.tierlog.gateway.api.LogFeeds;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsResponse;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.state.FeedCursor;

class ResponseSplitterTest {
  /** Bug 48: another member can write an attachment that inflates to 16 MB. */
  @Test
  void omitsOnlyAnAttachmentThatNoDefaultClientCanReceive() {
    var page =
        FollowIncomingPaymentsResponse.newBuilder().setNextCursor("2000:0:0@7").setNextIndex(2);
    page.addPaymentsBuilder()
        .setIndex(0)
        .getPaymentBuilder()
        .setAttachment(ByteString.copyFrom(new byte[4_000_000]));
    page.addPaymentsBuilder()
        .setIndex(1)
        .getPaymentBuilder()
        .setAttachment(ByteString.copyFrom(new byte[4 << 20]));

    assertThat(ResponseSplitter.splitPayments(page.build()))
        .extracting(part -> part.getPayments(0).getPayment().getAttachment().size())
        .containsExactly(4_000_000, 0);
  }

  /** Bug 491: a caller that resumed at next_index received some legs twice. */
  @Test
  void keepsTheLegsOfOneInstructionInOneMessage() {
    var page =
        FollowIncomingPaymentsResponse.newBuilder().setNextCursor("2000:0:0@7").setNextIndex(2000);
    for (int index = 0; index < page.getNextIndex(); index++) {
      for (int leg = 0; leg < 61; leg++) {
        page.addPaymentsBuilder().setIndex(index).setLeg(leg).setTime("2030-01-31T16:15:02.118Z");
      }
    }

    List<FollowIncomingPaymentsResponse> parts = ResponseSplitter.splitPayments(page.build());

    assertThat(parts.size()).isGreaterThan(2);
    long paymentCount = 0;
    for (FollowIncomingPaymentsResponse part : parts) {
      paymentCount += part.getPaymentsCount();
      assertThat(paymentCount).isEqualTo(61 * part.getNextIndex());
      assertThat(part.getNextCursor()).isEqualTo(part.getNextIndex() + ":0:0@7");
    }
    assertThat(paymentCount).isEqualTo(page.getPaymentsCount());
  }

  /** Bug 1101: the expiries of a cut-off share an index, and exceeded a client's message limit. */
  @ParameterizedTest
  @ValueSource(ints = {300, 1500})
  void splitsTheExpiriesOfOneIndexAtTheirCursorsOnlyIfTheyExceedAMessage(int reservationCount) {
    AccountId account = new AccountId(999, Integer.MAX_VALUE);
    long index = Limits.MAX_COUNTER / 8;
    List<LogFeeds.FeedLine> lines = new ArrayList<>();
    for (int number = 0; number < reservationCount; number++) {
      for (int leg = 0; leg < 64; leg++) {
        StatementLine line =
            new StatementLine(
                index,
                null,
                Instant.ofEpochMilli(1),
                account,
                account,
                Long.MAX_VALUE,
                null,
                leg,
                "EUR",
                StatementLine.Kind.EXPIRY,
                null,
                index - number);
        lines.add(
            new LogFeeds.FeedLine(
                line,
                new LogFeeds.Origin(null, null, null),
                leg == 0 ? new FeedCursor(index, 3, number, 7) : null));
      }
    }

    var parts =
        ResponseSplitter.splitLines(
            new LogFeeds.LinePage(lines, index + 1, (index + 1) + ":0:0@7"));

    assertThat(parts.size() > 1).isEqualTo(reservationCount > 300);
    assertThat(parts).allMatch(part -> part.getSerializedSize() <= 3 << 20);
    int lineCount = 0;
    for (var part : parts.subList(0, parts.size() - 1)) {
      lineCount += part.getLinesCount();
      assertThat(lineCount % 64).isZero();
      assertThat(part.getNextCursor()).isEqualTo(index + ":3:" + lineCount / 64 + "@7");
    }
    assertThat(lineCount + parts.getLast().getLinesCount()).isEqualTo(lines.size());
    assertThat(parts.getLast().getNextCursor()).isEqualTo((index + 1) + ":0:0@7");
  }
}
