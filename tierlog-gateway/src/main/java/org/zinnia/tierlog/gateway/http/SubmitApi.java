package org.zinnia.tierlog.gateway.http;

import com.google.common.net.UrlEscapers;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.api.ApiException;
import org.zinnia.tierlog.gateway.api.Fields;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.api.InstructionFields;
import org.zinnia.tierlog.gateway.api.PaymentFields;
import org.zinnia.tierlog.gateway.api.SubmissionLimiter;
import org.zinnia.tierlog.gateway.api.SubmitAnswer;
import org.zinnia.tierlog.gateway.payment.DatedKeys;
import org.zinnia.tierlog.gateway.payment.KeyedInstruction;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Answers one admitted request that submits payments or instructions as JSON. */
record SubmitApi(
    GatewayService service,
    SubmissionLimiter submissions,
    Caller caller,
    Exchange exchange,
    IntConsumer chargeBytes) {
  static final String WAIT = "wait";

  /** No valid element of a batch is shorter. */
  private static final int MIN_ELEMENT_BYTES = 40;

  record PaymentBody(
      @Nullable String from,
      @Nullable String to,
      @Nullable Long amount,
      @Nullable String currency,
      @Nullable Bytes attachment,
      @Nullable String expiresAt) {}

  record PaymentBatchBody(@Nullable List<PaymentFields> payments) {}

  record InstructionBatchBody(@Nullable List<InstructionFields> instructions) {}

  record ResultBody(
      String idempotencyKey,
      SubmitResult.Status status,
      @Nullable InstructionId id,
      @Nullable Long index,
      @Nullable Long term,
      @Nullable OutcomeCode outcome) {
    static ResultBody fromAnswer(SubmitAnswer answer) {
      SubmitResult result = answer.result();
      return new ResultBody(
          result.idempotencyKey(),
          result.status(),
          result.id(),
          result.status().isRefusal() ? null : result.index(),
          answer.term(),
          answer.outcome());
    }
  }

  SubmitApi(HttpApi api) {
    this(api.service(), api.submissions(), api.caller(), api.exchange(), api.chargeBytes());
  }

  void submitPayment() {
    String key = exchange.getIdempotencyKey();
    List<SubmitAnswer> answers =
        submitBody(
            PaymentBody.class,
            body ->
                List.of(
                    new PaymentFields(
                            key,
                            body.from(),
                            body.to(),
                            body.amount(),
                            body.currency(),
                            body.attachment(),
                            body.expiresAt())
                        .toPayment()),
            this::submitPayments);
    sendAnswer("payment", answers.getFirst());
  }

  void submitInstruction() {
    String key = exchange.getIdempotencyKey();
    List<SubmitAnswer> answers =
        submitBody(
            InstructionFields.class,
            body -> List.of(body.toInstruction(key)),
            this::submitInstructions);
    sendAnswer("instruction", answers.getFirst());
  }

  void submitPaymentBatch() {
    sendAnswers(
        submitBody(
            PaymentBatchBody.class,
            body -> Fields.parseElements("payments", body.payments(), PaymentFields::toPayment),
            this::submitPayments));
  }

  void submitInstructionBatch() {
    sendAnswers(
        submitBody(
            InstructionBatchBody.class,
            body ->
                Fields.parseElements(
                    "instructions", body.instructions(), InstructionFields::toInstruction),
            this::submitInstructions));
  }

  /** Holds no permit while it waits for the caller. */
  private <B, R> List<SubmitAnswer> submitBody(
      Class<B> type, Function<B, List<R>> parser, Function<List<R>, List<SubmitAnswer>> submitter) {
    byte[] body = exchange.readJsonBytes(chargeBytes);
    try (SubmissionLimiter.Permit permit =
        submissions.acquirePermit(body.length / MIN_ELEMENT_BYTES + 1)) {
      List<R> records = parser.apply(ApiJson.decodeBody(body, type));
      permit.reduceTo(records.size());
      return submitter.apply(records);
    }
  }

  private List<SubmitAnswer> submitPayments(List<Payment> payments) {
    return service.submitPayments(caller, payments, waitsForOutcomes());
  }

  private List<SubmitAnswer> submitInstructions(List<KeyedInstruction> instructions) {
    return service.submitInstructions(caller, instructions, waitsForOutcomes());
  }

  private boolean waitsForOutcomes() {
    String value = exchange.getQueryText(WAIT);
    Checks.checkArgument(
        value == null || value.equals("outcome"),
        "wait is \"%s\", expected outcome",
        String.valueOf(value));
    return value != null;
  }

  private void sendAnswers(List<SubmitAnswer> answers) {
    exchange.sendJson(
        HttpStatus.OK_200,
        Map.of("results", answers.stream().map(ResultBody::fromAnswer).toList()));
  }

  /** {@code resource} is "payment" or "instruction". */
  private void sendAnswer(String resource, SubmitAnswer answer) {
    SubmitResult result = answer.result();
    String key = result.idempotencyKey();
    int status =
        switch (result.status()) {
          case SAVED -> HttpStatus.CREATED_201;
          case REPLAYED -> HttpStatus.OK_200;
          case CONFLICT ->
              throw new Problem(
                  HttpStatus.CONFLICT_409,
                  "key %s belongs to another %s, at index %d"
                      .formatted(key, resource, result.index()));
          case OUTCOME_UNKNOWN -> throw ApiException.createOutcomeUnknown(key);
          case FUTURE_KEY ->
              throw new IllegalArgumentException(
                  "the key %s is a UUIDv7 whose time is over %d minutes in the future by the log's time; check the caller's clock"
                      .formatted(key, DatedKeys.MAX_CLOCK_SKEW.toMinutes()));
          case WRONG_APPLICATION ->
              throw new IllegalArgumentException(
                  "wrong_application: the %s is for another application than the cluster runs; see /v1/application"
                      .formatted(resource));
        };
    exchange
        .response()
        .getHeaders()
        .put(
            HttpHeader.LOCATION,
            "/v1/" + resource + "s/" + UrlEscapers.urlPathSegmentEscaper().escape(key));
    exchange.sendJson(status, ResultBody.fromAnswer(answer));
  }
}
