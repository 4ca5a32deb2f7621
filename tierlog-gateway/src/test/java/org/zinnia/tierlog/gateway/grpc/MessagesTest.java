package org.zinnia.tierlog.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.gateway.api.PaymentState;
import org.zinnia.tierlog.gateway.api.PaymentStates;
import org.zinnia.tierlog.protocol.ledger.Outcome;

class MessagesTest {
  @Test
  @ExpectedToFail(
      "Bug 48: only StreamPayments fits the largest answer into a default client's limit")
  void fitsTheLargestUnaryAnswerIntoOneMessage() {
    PaymentState state =
        new PaymentState("k".repeat(36), new InstructionId(0, 256, 2), 17, Outcome.SETTLED);
    PaymentStates states =
        new PaymentStates(Collections.nCopies(100_000, state), List.of(), Instant.EPOCH);

    assertThat(Messages.encodeStates(states).getSerializedSize()).isLessThanOrEqualTo(4 << 20);
  }
}
