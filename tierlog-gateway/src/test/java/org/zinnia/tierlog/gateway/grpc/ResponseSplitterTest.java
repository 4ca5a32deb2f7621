package org.zinnia.tierlog.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsResponse;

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
}
