package org.zinnia.tierlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.Times;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.api.LogFeeds;
import org.zinnia.tierlog.gateway.api.LogFeeds.PaymentFilter;
import org.zinnia.tierlog.gateway.api.SubmissionLimiter;
import org.zinnia.tierlog.gateway.iso20022.PaymentFile;
import org.zinnia.tierlog.gateway.iso20022.StatusReport;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/** Answers one admitted request, by the operation that {@code openapi.yaml} gives for its path. */
record HttpApi(
    GatewayService service,
    SubmissionLimiter submissions,
    Caller caller,
    Exchange exchange,
    IntConsumer chargeBytes,
    String pathValue) {
  /** {@code template} has at most one parameter, whose value may contain slashes. */
  record Route(
      String method,
      String template,
      Pattern pattern,
      Consumer<HttpApi> operation,
      List<String> queryNames) {
    Route(String method, String template, Consumer<HttpApi> operation, String... queryNames) {
      this(
          method,
          template,
          Pattern.compile(template.replaceFirst("\\{\\w+}", "(.+)")),
          operation,
          List.of(queryNames));
    }
  }

  record KeysBody(@Nullable List<String> idempotencyKeys) {}

  static final String STATUS_PATH = "/v1/status";

  private static final String XML_TYPE = "application/xml";
  private static final String FIRST_INDEX = "first_index";
  private static final String END_INDEX = "end_index";
  private static final String EXPIRES_AT = "expires_at";
  private static final String ALLOW_UNREADABLE_KEYS = "allow_unreadable_keys";
  private static final String OMIT_CHAIN = "omit_chain";
  private static final String PROVE = "prove";
  private static final String CURSOR = "cursor";
  private static final String FIRST_EPOCH = "first_epoch";
  private static final String SINCE = "since";
  private static final String AS_OF = "as_of";

  /** The first match is taken. */
  static final List<Route> ROUTES =
      List.of(
          new Route(
              "POST", "/v1/payments", api -> new SubmitApi(api).submitPayment(), SubmitApi.WAIT),
          new Route(
              "POST",
              "/v1/payment-batches",
              api -> new SubmitApi(api).submitPaymentBatch(),
              SubmitApi.WAIT),
          new Route(
              "POST",
              "/v1/instructions",
              api -> new SubmitApi(api).submitInstruction(),
              SubmitApi.WAIT),
          new Route(
              "POST",
              "/v1/instruction-batches",
              api -> new SubmitApi(api).submitInstructionBatch(),
              SubmitApi.WAIT),
          new Route("POST", "/v1/iso20022", HttpApi::settleFile, EXPIRES_AT),
          new Route("GET", "/v1/agents", HttpApi::listAgents),
          new Route("POST", "/v1/payment-states", HttpApi::getPayments),
          new Route("GET", "/v1/payments/{key}/receipt", HttpApi::getReceipt, PROVE, OMIT_CHAIN),
          new Route("GET", "/v1/payments/{key}", HttpApi::getPayment),
          new Route(
              "GET", "/v1/instructions/{key}/receipt", HttpApi::getReceipt, PROVE, OMIT_CHAIN),
          new Route("GET", "/v1/instructions/{key}", HttpApi::getPayment),
          new Route(
              "GET", "/v1/reservations/{id}", api -> new ApplicationApi(api).getReservation()),
          new Route("GET", "/v1/epoch-chain", HttpApi::getEpochChain, FIRST_EPOCH),
          new Route("GET", "/v1/application", api -> new ApplicationApi(api).describeApplication()),
          new Route(
              "GET",
              "/v1/tables/{table}/rows",
              api -> new ApplicationApi(api).queryRows(),
              ApplicationApi.FIRST_KEY,
              ApplicationApi.LAST_KEY),
          new Route(
              "GET",
              "/v1/tables/{table}/proof",
              api -> new ApplicationApi(api).proveRows(),
              ApplicationApi.FIRST_KEY,
              ApplicationApi.LAST_KEY),
          new Route(
              "GET",
              "/v1/members/{member}/events",
              api -> new ApplicationApi(api).readEvents(api.parseMember(), api.getCursor()),
              CURSOR,
              ApplicationApi.FIRST_BATCH),
          new Route("GET", "/v1/accounts/{account}/balance", HttpApi::getBalance),
          new Route(
              "GET",
              "/v1/log",
              HttpApi::followLog,
              CURSOR,
              FIRST_INDEX,
              END_INDEX,
              ALLOW_UNREADABLE_KEYS),
          new Route(
              "GET",
              "/v1/members/{member}/incoming-payments",
              api -> api.followPayments(PaymentFilter.INCOMING),
              CURSOR,
              FIRST_INDEX,
              END_INDEX),
          new Route(
              "GET",
              "/v1/members/{member}/payments",
              api -> api.followPayments(PaymentFilter.ALL),
              CURSOR,
              FIRST_INDEX,
              END_INDEX),
          new Route(
              "GET",
              "/v1/members/{member}/statement-lines",
              HttpApi::followStatementLines,
              CURSOR,
              FIRST_INDEX,
              END_INDEX,
              ALLOW_UNREADABLE_KEYS),
          new Route(
              "GET", "/v1/members/{member}/feed-page", HttpApi::getFeedPage, CURSOR, FIRST_EPOCH),
          new Route("GET", "/v1/members/{member}/statement", HttpApi::getStatement, SINCE, AS_OF),
          new Route("GET", STATUS_PATH, HttpApi::getStatus),
          new Route("GET", "/openapi.yaml", HttpApi::getDescription));

  private void settleFile() {
    InputStream body = exchange.openBody(List.of(XML_TYPE, "text/xml"), PaymentFile.MAX_FILE_BYTES);
    String expiresAt = exchange.getQueryText(EXPIRES_AT);
    long expiresAtMs =
        expiresAt == null ? Transfer.NO_EXPIRY : Times.parseTimeMs(EXPIRES_AT, expiresAt);
    service
        .getFileSettlement()
        .settleFile(caller, body, exchange.getCharset(), expiresAtMs, this::sendReport);
  }

  private void listAgents() {
    exchange.sendJson(HttpStatus.OK_200, service.getFileSettlement().listAgents());
  }

  private void sendReport(StatusReport report) {
    exchange.response().getHeaders().put(HttpHeader.CONTENT_TYPE, XML_TYPE);
    try {
      // The stream is closed only on success, because closing marks the response complete.
      OutputStream output =
          Response.asBufferedOutputStream(exchange.request(), exchange.response());
      report.writeXml(output);
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void getPayment() {
    exchange.sendJson(HttpStatus.OK_200, service.getPayment(pathValue));
  }

  private void getPayments() {
    List<String> keys =
        Objects.requireNonNullElse(
            exchange.readJson(KeysBody.class, chargeBytes).idempotencyKeys(), List.of());
    Checks.checkArgument(
        keys.stream().allMatch(Objects::nonNull), "field idempotency_keys contains null");
    caller.checkRole();
    service.getPayments(keys, states -> exchange.sendJson(HttpStatus.OK_200, states));
  }

  private void getReceipt() {
    String prove = exchange.getQueryText(PROVE);
    Checks.checkArgument(
        prove == null || prove.equals("outcome"),
        "prove is \"%s\", expected outcome",
        String.valueOf(prove));
    service.getReceipt(
        pathValue,
        prove != null,
        parseFlag(OMIT_CHAIN),
        receipt -> sendJsonText(receipt.formatJson()));
  }

  private void getEpochChain() {
    service.getEpochChain(
        exchange.getQueryNumber(FIRST_EPOCH, 0),
        lines -> exchange.writeContent("text/plain", lines.getBytes(UTF_8), false));
    exchange.writeContent("text/plain", new byte[0], true);
  }

  private void getBalance() {
    exchange.sendJson(HttpStatus.OK_200, service.getBalance(AccountId.parse(pathValue)));
  }

  private void followLog() {
    service
        .getFeeds()
        .followLog(parseStart(), getEndIndex(), parseFlag(ALLOW_UNREADABLE_KEYS), this::sendPage);
  }

  private void followPayments(PaymentFilter filter) {
    service
        .getFeeds()
        .followPayments(parseMember(), filter, parseStart(), getEndIndex(), this::sendPage);
  }

  private void followStatementLines() {
    service
        .getFeeds()
        .followStatementLines(
            parseMember(),
            parseStart(),
            getEndIndex(),
            parseFlag(ALLOW_UNREADABLE_KEYS),
            this::sendPage);
  }

  private void getFeedPage() {
    service
        .getFeeds()
        .readFeedPage(
            parseMember(),
            getCursor(),
            exchange.getQueryNumber(FIRST_EPOCH, 0),
            this::sendJsonText);
  }

  private void sendJsonText(String json) {
    exchange.writeContent(Exchange.JSON_TYPE, json.getBytes(UTF_8), true);
  }

  private void sendPage(Object page) {
    caller.checkRole();
    exchange.sendJsonLine(page);
  }

  private void getStatement() {
    service.getStatement(
        parseMember(),
        exchange.getQueryText(SINCE),
        exchange.getQueryText(AS_OF),
        exchange::isAbandoned,
        statement -> exchange.sendJson(HttpStatus.OK_200, statement));
  }

  private void getStatus() {
    Optional<String> unreadyReason = service.findUnreadyReason();
    if (unreadyReason.isPresent()) {
      throw new Problem(HttpStatus.SERVICE_UNAVAILABLE_503, unreadyReason.get());
    }
    exchange.sendJson(HttpStatus.OK_200, Map.of("member", service.getMember()));
  }

  private void getDescription() {
    try (InputStream description = HttpApi.class.getResourceAsStream("/openapi.yaml")) {
      exchange.writeContent(
          "application/yaml", Objects.requireNonNull(description).readAllBytes(), true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int parseMember() {
    Checks.checkArgument(
        pathValue.matches("[0-9]{1,9}"),
        "member is \"%s\", expected 0 to %d",
        pathValue,
        Limits.MAX_MEMBERS - 1);
    return Integer.parseInt(pathValue);
  }

  private boolean parseFlag(String name) {
    String text = Objects.requireNonNullElse(exchange.getQueryText(name), "false");
    Checks.checkArgument(
        text.matches("true|false"), "%s is \"%s\", expected true or false", name, text);
    return text.equals("true");
  }

  private String getCursor() {
    return Objects.requireNonNullElse(exchange.getQueryText(CURSOR), "");
  }

  private FeedCursor parseStart() {
    return LogFeeds.parseStart(getCursor(), exchange.getQueryNumber(FIRST_INDEX, 0));
  }

  private long getEndIndex() {
    if (exchange.getQueryText(END_INDEX) != null) {
      exchange.checkChunkedEncoding();
    }
    return exchange.getQueryNumber(END_INDEX, LogFeeds.NO_END_INDEX);
  }
}
