package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.ObjectGraph;
import org.zinnia.tierlog.protocol.api.SubmitRequest;

class SubmitCallTest {
  @Test
  @SuppressWarnings("NullAway") // The call sends no response.
  void aCancelledCallKeepsNoRequest() {
    SubmitCall call = new SubmitCall(MemberQuota.create(1, ApiLimits.DEFAULT), null);
    int objectCount = ObjectGraph.countReachable(call);
    call.addRequest(SubmitRequest.newBuilder().setRequestId(1).build());
    assertThat(ObjectGraph.countReachable(call)).isGreaterThan(objectCount);

    call.abandonSubmissions();

    assertThat(ObjectGraph.countReachable(call)).isEqualTo(objectCount);
  }
}
