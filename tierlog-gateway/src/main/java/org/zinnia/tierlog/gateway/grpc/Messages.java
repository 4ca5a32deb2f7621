package org.zinnia.tierlog.gateway.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.AccountStatement;
import org.zinnia.tierlog.client.StatementLine;
import org.zinnia.tierlog.gateway.api.AccountBalance;
import org.zinnia.tierlog.gateway.api.FeedPayment;
import org.zinnia.tierlog.gateway.api.Fields;
import org.zinnia.tierlog.gateway.api.LogFeeds;
import org.zinnia.tierlog.gateway.api.MemberStatement;
import org.zinnia.tierlog.gateway.api.PaymentFields;
import org.zinnia.tierlog.gateway.api.PaymentState;
import org.zinnia.tierlog.gateway.api.PaymentStates;
import org.zinnia.tierlog.gateway.api.SubmitAnswer;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.FollowLogResponse;
import org.zinnia.tierlog.gateway.v1.FollowStatementLinesResponse;
import org.zinnia.tierlog.gateway.v1.GetBalanceResponse;
import org.zinnia.tierlog.gateway.v1.GetPaymentResponse;
import org.zinnia.tierlog.gateway.v1.GetPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.GetStatementResponse;
import org.zinnia.tierlog.gateway.v1.LineKind;
import org.zinnia.tierlog.gateway.v1.MessageCheck;
import org.zinnia.tierlog.gateway.v1.Outcome;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsRequest;
import org.zinnia.tierlog.gateway.v1.SubmitPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.SubmitStatus;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Converts between the gateway's records and their protobuf messages. */
final class Messages {
  private static final Map<OutcomeCode, Outcome> LEDGER_OUTCOMES =
      Stream.of(org.zinnia.tierlog.protocol.ledger.Outcome.values())
          .collect(
              Collectors.toUnmodifiableMap(
                  outcome -> outcome.toOutcomeCode(),
                  outcome -> Outcome.valueOf("OUTCOME_" + outcome)));

  private Messages() {}

  static List<Payment> decodePayments(SubmitPaymentsRequest request) {
    return Fields.parseElements(
        "payments",
        request.getPaymentsList(),
        message ->
            new PaymentFields(
                    message.getIdempotencyKey(),
                    message.getFrom(),
                    message.getTo(),
                    message.getAmount(),
                    message.hasCurrency() ? message.getCurrency() : null,
                    Bytes.wrap(message.getAttachment().toByteArray()),
                    message.hasExpiresAt() ? message.getExpiresAt() : null)
                .toPayment());
  }

  static SubmitPaymentsResponse encodeResults(List<SubmitAnswer> answers) {
    SubmitPaymentsResponse.Builder response = SubmitPaymentsResponse.newBuilder();
    for (SubmitAnswer answer : answers) {
      SubmitResult result = answer.result();
      var message =
          response
              .addResultsBuilder()
              .setIdempotencyKey(result.idempotencyKey())
              .setStatus(SubmitStatus.valueOf("SUBMIT_STATUS_" + result.status()));
      if (result.id() != null) {
        message.setId(result.id().toString()).setIndex(result.index());
      }
      if (answer.term() != null) {
        message.setTerm(answer.term());
      }
      if (answer.outcome() != null) {
        message.setOutcome(encodeOutcome(answer.outcome())).setOutcomeName(answer.outcome().name());
      }
    }
    return response.build();
  }

  static GetPaymentResponse encodeState(PaymentState state) {
    return GetPaymentResponse.newBuilder()
        .setIdempotencyKey(state.idempotencyKey())
        .setId(state.id().toString())
        .setIndex(state.index())
        .setTerm(Objects.requireNonNullElse(state.term(), 0L))
        .setOutcome(encodeOutcome(state.outcome()))
        .setOutcomeName(state.outcome().name())
        .build();
  }

  private static Outcome encodeOutcome(OutcomeCode outcome) {
    return LEDGER_OUTCOMES.getOrDefault(outcome, Outcome.OUTCOME_UNSPECIFIED);
  }

  static GetPaymentsResponse encodeStates(PaymentStates states) {
    return GetPaymentsResponse.newBuilder()
        .addAllPayments(states.payments().stream().map(Messages::encodeState).toList())
        .addAllUnknownKeys(states.unknownKeys())
        .addAllOutcomeUnknownKeys(states.outcomeUnknownKeys())
        .setAsOf(states.asOf().toString())
        .setNewKeyPrefix(Objects.requireNonNullElse(states.newKeyPrefix(), ""))
        .build();
  }

  static GetStatementResponse encodeStatement(MemberStatement statement) {
    GetStatementResponse.Builder response = GetStatementResponse.newBuilder();
    for (AccountStatement account : statement.accounts()) {
      response
          .addAccountsBuilder()
          .setAccount(account.account().toString())
          .setOpening(account.opening())
          .setClosing(account.closing())
          .setCurrency(Objects.requireNonNullElse(account.currency(), ""));
    }
    return response
        .setFirstIndex(statement.firstIndex())
        .setEndIndex(statement.endIndex())
        .setTerm(statement.term())
        .build();
  }

  static GetBalanceResponse encodeBalance(AccountBalance balance) {
    return GetBalanceResponse.newBuilder()
        .setAccount(balance.account().toString())
        .setAmount(balance.amount())
        .setLogSize(balance.logSize())
        .setCurrency(Objects.requireNonNullElse(balance.currency(), ""))
        .setReserved(Objects.requireNonNullElse(balance.reserved(), 0L))
        .build();
  }

  static FollowLogResponse encodeEntries(LogFeeds.EntryPage page) {
    FollowLogResponse.Builder response = FollowLogResponse.newBuilder();
    for (LogFeeds.FeedEntry entry : page.entries()) {
      response
          .addEntriesBuilder()
          .setIndex(entry.index())
          .setId(entry.id().toString())
          .setIdempotencyKey(Objects.requireNonNullElse(entry.origin().idempotencyKey(), ""))
          .setCaller(Objects.requireNonNullElse(entry.origin().caller(), ""))
          .setKeyUnreadable(entry.origin().keyUnreadable() != null)
          .setTime(entry.time().toString())
          .setInstruction(wrapBytes(entry.instruction()));
    }
    return response.setNextIndex(page.nextIndex()).setNextCursor(page.nextCursor()).build();
  }

  static FollowIncomingPaymentsResponse encodeIncomingPayments(LogFeeds.PaymentPage page) {
    FollowIncomingPaymentsResponse.Builder response = FollowIncomingPaymentsResponse.newBuilder();
    for (FeedPayment payment : page.payments()) {
      var message =
          response
              .addPaymentsBuilder()
              .setIndex(payment.index())
              .setId(payment.id().toString())
              .setOutcome(Outcome.valueOf("OUTCOME_" + payment.outcome()))
              .setTime(payment.time().toString())
              .setMessageCheck(MessageCheck.valueOf("MESSAGE_CHECK_" + payment.messageCheck()))
              .getPaymentBuilder()
              .setIdempotencyKey(Objects.requireNonNullElse(payment.idempotencyKey(), ""))
              .setFrom(payment.from().toString())
              .setTo(payment.to().toString())
              .setAmount(payment.amount())
              .setAttachment(wrapBytes(payment.attachment()));
      if (payment.expiresAt() != null) {
        message.setExpiresAt(payment.expiresAt().toString());
      }
      if (payment.leg() != null && payment.currency() != null) {
        message.setCurrency(payment.currency());
        response
            .getPaymentsBuilderList()
            .getLast()
            .setLeg(payment.leg())
            .setCurrency(payment.currency());
      }
    }
    return response.setNextIndex(page.nextIndex()).setNextCursor(page.nextCursor()).build();
  }

  static FollowStatementLinesResponse encodeLines(LogFeeds.LinePage page) {
    FollowStatementLinesResponse.Builder response = FollowStatementLinesResponse.newBuilder();
    for (LogFeeds.FeedLine feedLine : page.lines()) {
      StatementLine line = feedLine.line();
      var message =
          response
              .addLinesBuilder()
              .setIndex(line.index())
              .setId(Objects.toString(line.id(), ""))
              .setIdempotencyKey(Objects.requireNonNullElse(feedLine.origin().idempotencyKey(), ""))
              .setCaller(Objects.requireNonNullElse(feedLine.origin().caller(), ""))
              .setKeyUnreadable(feedLine.origin().keyUnreadable() != null)
              .setTime(line.time().toString())
              .setKind(LineKind.valueOf("LINE_KIND_" + line.kind()))
              .setPayer(Objects.toString(line.payer(), ""))
              .setPayee(Objects.toString(line.payee(), ""))
              .setAmount(Objects.requireNonNullElse(line.amount(), 0L))
              .setCurrency(Objects.toString(line.currency(), ""))
              .setAccount(Objects.toString(line.account(), ""))
              .setOutcome(
                  Outcome.valueOf("OUTCOME_" + Objects.toString(line.outcome(), "UNSPECIFIED")));
      Optional.ofNullable(line.leg()).ifPresent(message::setLeg);
      Optional.ofNullable(line.reservationId()).ifPresent(message::setReservationId);
    }
    return response.setNextIndex(page.nextIndex()).setNextCursor(page.nextCursor()).build();
  }

  static ByteString wrapBytes(Bytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.asByteBuffer());
  }
}
