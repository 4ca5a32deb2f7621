package org.zinnia.tierlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.api.LogFeeds;
import org.zinnia.tierlog.gateway.api.PaymentFields;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/** Maps each path of {@code openapi.yaml} to an operation of {@link GatewayService}. */
final class HttpApi extends Handler.Abstract {
  private interface Operation {
    /** {@code pathValue} is the value of the path's one parameter, or empty if it has none. */
    void run(GatewayService service, Exchange exchange, String pathValue);
  }

  private record Route(String method, UriTemplatePathSpec path, Operation operation) {
    Route(String method, String path, Operation operation) {
      this(method, new UriTemplatePathSpec(path), operation);
    }
  }

  record PaymentBody(
      @Nullable String from,
      @Nullable String to,
      @Nullable Long amount,
      @Nullable Bytes attachment) {}

  record BatchBody(@Nullable List<@Nullable PaymentFields> payments) {}

  private static final List<Route> ROUTES =
      List.of(
          new Route("POST", "/v1/payments", HttpApi::submitPayment),
          new Route("POST", "/v1/payment-batches", HttpApi::submitBatch),
          new Route("GET", "/v1/payments/{key}", HttpApi::getPayment),
          new Route("GET", "/v1/payments/{key}/receipt", HttpApi::getReceipt),
          new Route("GET", "/v1/accounts/{account}/balance", HttpApi::getBalance),
          new Route("GET", "/v1/log", HttpApi::followLog),
          new Route("GET", "/v1/members/{member}/incoming-payments", HttpApi::followPayments),
          new Route("GET", "/v1/status", HttpApi::getStatus),
          new Route("GET", "/openapi.yaml", HttpApi::getDescription));

  private static final Set<String> FEED_PARAMETERS = Set.of("first_index", "end_index");

  private final Admission admission;
  private final boolean isLoopbackOnly;

  HttpApi(Admission admission, boolean isLoopbackOnly) {
    this.admission = admission;
    this.isLoopbackOnly = isLoopbackOnly;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    try {
      dispatchRequest(new Exchange(request, response));
      callback.succeeded();
    } catch (UncheckedIOException e) {
      callback.failed(new Request.Handler.AbortException(e));
    } catch (RuntimeException e) {
      Problem problem = Problem.fromFailure(e);
      if (response.isCommitted()) {
        // The response ends without its last chunk, which tells the caller that it is incomplete.
        callback.failed(new Request.Handler.AbortException(problem));
      } else {
        problem.writeResponse(response, callback);
      }
    }
    return true;
  }

  private void dispatchRequest(Exchange exchange) {
    if (isLoopbackOnly) {
      checkHost(Request.getServerName(exchange.request()));
    }
    String path = Request.getPathInContext(exchange.request());
    Route route =
        ROUTES.stream()
            .filter(candidate -> candidate.path().matches(path))
            .findFirst()
            .orElseThrow(() -> new Problem(HttpStatus.NOT_FOUND_404, "no such path: " + path));
    if (!route.method().equals(exchange.request().getMethod())) {
      exchange.response().getHeaders().put(HttpHeader.ALLOW, route.method());
      throw new Problem(HttpStatus.METHOD_NOT_ALLOWED_405, path + " needs " + route.method());
    }
    String pathValue = String.join("", route.path().getPathParams(path).values());
    admission.runRequest(
        exchange.getMaxBodyBytes(), service -> route.operation().run(service, exchange, pathValue));
  }

  /** A web page could otherwise reach the gateway under its own name, by DNS rebinding. */
  private static void checkHost(String host) {
    if (!host.equalsIgnoreCase("localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)) {
      throw new Problem(
          HttpStatus.MISDIRECTED_REQUEST_421,
          "Host is " + host + ", expected localhost or an IP address on a gateway without TLS");
    }
  }

  private static void submitPayment(GatewayService service, Exchange exchange, String unused) {
    String key = exchange.getIdempotencyKey();
    PaymentBody body = exchange.readJson(PaymentBody.class);
    Payment payment =
        new PaymentFields(key, body.from(), body.to(), body.amount(), body.attachment())
            .toPayment();
    SubmitResult result = service.submitPayments(List.of(payment)).getFirst();
    if (result.status() == SubmitResult.Status.CONFLICT) {
      throw new Problem(
          HttpStatus.CONFLICT_409,
          "key " + key + " belongs to another payment, at index " + result.index());
    }
    exchange.response().getHeaders().put(HttpHeader.LOCATION, "/v1/payments/" + key);
    boolean isNew = result.status() == SubmitResult.Status.SAVED;
    exchange.sendJson(isNew ? HttpStatus.CREATED_201 : HttpStatus.OK_200, result);
  }

  private static void submitBatch(GatewayService service, Exchange exchange, String unused) {
    List<@Nullable PaymentFields> fields =
        Objects.requireNonNullElse(exchange.readJson(BatchBody.class).payments(), List.of());
    Checks.checkArgument(
        fields.stream().allMatch(Objects::nonNull), "field payments contains null");
    List<Payment> payments =
        IntStream.range(0, fields.size()).mapToObj(i -> fields.get(i).toPaymentAt(i)).toList();
    exchange.sendJson(HttpStatus.OK_200, Map.of("results", service.submitPayments(payments)));
  }

  private static void getPayment(GatewayService service, Exchange exchange, String key) {
    exchange.sendJson(HttpStatus.OK_200, service.getPayment(key));
  }

  private static void getReceipt(GatewayService service, Exchange exchange, String key) {
    byte[] receipt = service.getReceipt(key).formatJson().getBytes(UTF_8);
    exchange.writeContent(Exchange.JSON_TYPE, receipt, true);
  }

  private static void getBalance(GatewayService service, Exchange exchange, String account) {
    exchange.sendJson(HttpStatus.OK_200, service.getBalance(AccountId.parse(account)));
  }

  private static void followLog(GatewayService service, Exchange exchange, String unused) {
    exchange.checkQueryNames(FEED_PARAMETERS);
    service
        .getFeeds()
        .followLog(getFirstIndex(exchange), getEndIndex(exchange), exchange::sendJsonLine);
  }

  private static void followPayments(GatewayService service, Exchange exchange, String member) {
    exchange.checkQueryNames(FEED_PARAMETERS);
    Checks.checkArgument(
        member.matches("[0-9]{1,9}"),
        "member is \"%s\", expected 0 to %d",
        member,
        Limits.MAX_MEMBERS - 1);
    service
        .getFeeds()
        .followIncomingPayments(
            Integer.parseInt(member),
            getFirstIndex(exchange),
            getEndIndex(exchange),
            exchange::sendJsonLine);
  }

  private static void getStatus(GatewayService service, Exchange exchange, String unused) {
    exchange.sendJson(HttpStatus.OK_200, Map.of("member", service.getMember()));
  }

  private static void getDescription(GatewayService service, Exchange exchange, String unused) {
    try (InputStream description = HttpApi.class.getResourceAsStream("/openapi.yaml")) {
      exchange.writeContent(
          "application/yaml", Objects.requireNonNull(description).readAllBytes(), true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long getFirstIndex(Exchange exchange) {
    return exchange.getQueryNumber("first_index", 0);
  }

  private static long getEndIndex(Exchange exchange) {
    return exchange.getQueryNumber("end_index", LogFeeds.NO_END_INDEX);
  }
}
