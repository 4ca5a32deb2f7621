package org.zinnia.tierlog.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.gateway.api.AccountBalance;
import org.zinnia.tierlog.gateway.api.PaymentState;
import org.zinnia.tierlog.gateway.api.PaymentStates;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.v1.AccountBalances;
import org.zinnia.tierlog.gateway.v1.GetBalanceResponse;
import org.zinnia.tierlog.gateway.v1.GetStatementResponse;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;

class MessagesTest {
  /**
   * Bug 48: the documented limits of the unary methods hold for the longest value of each field.
   */
  @Test
  void fitsTheUnaryAnswersWithinTheirLimitsIntoOneMessage() {
    PaymentState state =
        new PaymentState(
            "k".repeat(Payment.MAX_KEY_LENGTH),
            new InstructionId(Limits.MAX_MEMBERS - 1, 511, Limits.MAX_COUNTER),
            Limits.MAX_COUNTER,
            Outcome.RESERVATION_MISMATCH.toOutcomeCode(),
            null);
    // Only this outcome has a term.
    PaymentState reservation =
        new PaymentState(
            state.idempotencyKey(),
            state.id(),
            state.index(),
            Outcome.RESERVED.toOutcomeCode(),
            Term.MAX_NUMBER);
    PaymentStates reservations =
        new PaymentStates(
            Collections.nCopies(20_000, reservation), List.of(), List.of(), Instant.EPOCH, null);
    PaymentStates states =
        new PaymentStates(
            Collections.nCopies(20_000, state), List.of(), List.of(), Instant.EPOCH, null);
    AccountBalances balances =
        AccountBalances.newBuilder()
            .setAccount("9999:99999")
            .setOpening(Long.MAX_VALUE)
            .setClosing(Long.MAX_VALUE)
            .setCurrency("EUR")
            .build();

    assertThat(Messages.encodeStates(reservations).getSerializedSize())
        .isLessThanOrEqualTo(4 << 20);
    assertThat(Messages.encodeStates(states).getSerializedSize()).isLessThanOrEqualTo(4 << 20);
    assertThat(
            GetStatementResponse.newBuilder()
                .addAllAccounts(Collections.nCopies(100_000, balances))
                .build()
                .getSerializedSize())
        .isLessThanOrEqualTo(4 << 20);
  }

  /** Bug 492. */
  @Test
  void aBalanceHasItsCurrencyAndItsReservedPart() {
    Account account = new Account(new AccountId(1, 9), CurrencyCode.parse("JPY"), 5000, 300, false);

    assertThat(Messages.encodeBalance(AccountBalance.fromAccount(new Proven<>(account, 7))))
        .isEqualTo(
            GetBalanceResponse.newBuilder()
                .setAccount("1:9")
                .setAmount(5000)
                .setLogSize(7)
                .setCurrency("JPY")
                .setReserved(300)
                .build());
  }
}
