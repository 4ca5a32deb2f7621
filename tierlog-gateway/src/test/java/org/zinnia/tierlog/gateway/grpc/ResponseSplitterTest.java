package org.zinnia.tierlog.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsResponse;

class ResponseSplitterTest {
  /** Bug 48: another member can write an attachment that inflates to 16 MB. */
  @Test
  void omitsOnlyAnAttachmentThatNoDefaultClientCanReceive() {
    var page = FollowIncomingPaymentsResponse.newBuilder().setNextIndex(2);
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
}
