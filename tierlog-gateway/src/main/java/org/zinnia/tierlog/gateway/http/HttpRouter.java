package org.zinnia.tierlog.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.GatewayMetrics;
import org.zinnia.tierlog.gateway.http.HttpApi.Route;

/** Admits each request to its route of {@link HttpApi}, and turns failures into responses. */
final class HttpRouter extends Handler.Abstract {
  private static final String METRICS_PATH = "/metrics";

  private final Admission admission;
  private final AccessControl access;

  HttpRouter(Admission admission, AccessControl access) {
    this.admission = admission;
    this.access = access;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    // Only a pending read or write times out: a request may wait longer for the log.
    request.addIdleTimeoutListener(_ -> false);
    // A proxy may cache a 200 or a 404 by default, and both change.
    response.getHeaders().put(HttpHeader.CACHE_CONTROL, "no-store");
    try {
      answerRequest(new Exchange(request, response));
      callback.succeeded();
    } catch (UncheckedIOException | Problem e) {
      // The response ends without its last chunk, which tells the caller that it is incomplete.
      callback.failed(new Request.Handler.AbortException(e));
    }
    return true;
  }

  private void answerRequest(Exchange exchange) {
    long startNs = System.nanoTime();
    String operation = "unknown";
    try {
      checkHost(Request.getServerName(exchange.request()));
      String encodedPath = exchange.request().getHttpURI().getPath();
      if (encodedPath.equals(METRICS_PATH)) {
        // A gateway that starts, stops or is overloaded still reports its metrics.
        operation = METRICS_PATH;
        var _ = authorizeCaller(METRICS_PATH, exchange);
        checkMethod(exchange, "GET");
        exchange.writeContent(
            GatewayMetrics.CONTENT_TYPE, admission.getMetrics().formatText(), true);
      } else {
        Route route = findRoute(encodedPath);
        operation = route.template();
        runRoute(route, exchange, encodedPath);
      }
    } catch (UncheckedIOException e) {
      sendUploadFailure(exchange, e);
    } catch (RuntimeException e) {
      sendProblem(exchange, Problem.fromFailure(e));
    } finally {
      int status = exchange.response().getStatus();
      admission
          .getMetrics()
          .recordRequest(
              operation,
              exchange.response().isCommitted() ? Integer.toString(status) : "aborted",
              startNs);
    }
  }

  private void runRoute(Route route, Exchange exchange, String encodedPath) {
    checkMethod(exchange, route.method());
    Caller caller = authorizeCaller(route.template(), exchange);
    exchange.checkQueryNames(route.queryNames());
    Matcher match = route.pattern().matcher(encodedPath);
    String pathValue =
        match.matches() && match.groupCount() == 1
            ? URLDecoder.decode(match.group(1).replace("+", "%2B"), UTF_8)
            : "";
    admission.runRequest(
        route.template(),
        (service, chargeBytes) ->
            route
                .operation()
                .accept(
                    new HttpApi(
                        service,
                        admission.getSubmissions(),
                        caller,
                        exchange,
                        chargeBytes,
                        pathValue)));
  }

  private Caller authorizeCaller(String operation, Exchange exchange) {
    return access.authorizeCaller(
        operation,
        exchange.getLocalAddress(),
        exchange.getRemoteAddress(),
        exchange.getTlsSession());
  }

  private static Route findRoute(String encodedPath) {
    return HttpApi.ROUTES.stream()
        .filter(route -> route.pattern().matcher(encodedPath).matches())
        .findFirst()
        .orElseThrow(() -> new Problem(HttpStatus.NOT_FOUND_404, "no such path: " + encodedPath));
  }

  private static void checkMethod(Exchange exchange, String method) {
    boolean isHealthCheck =
        exchange.request().getMethod().equals("HEAD")
            && exchange.request().getHttpURI().getPath().equals(HttpApi.STATUS_PATH);
    if (!isHealthCheck && !method.equals(exchange.request().getMethod())) {
      exchange.response().getHeaders().put(HttpHeader.ALLOW, method);
      throw new Problem(
          HttpStatus.METHOD_NOT_ALLOWED_405,
          exchange.request().getHttpURI().getPath() + " needs " + method);
    }
  }

  /** A web page could otherwise reach the gateway under its own name, by DNS rebinding. */
  private void checkHost(String host) {
    if (access.getTls().isEmpty()
        && !host.equalsIgnoreCase("localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)) {
      throw new Problem(
          HttpStatus.MISDIRECTED_REQUEST_421,
          "Host is " + host + ", expected localhost or an IP address on a gateway without TLS");
    }
  }

  /** An upload that timed out or was cut off proves nothing about its content. */
  private static void sendUploadFailure(Exchange exchange, UncheckedIOException failure) {
    if (exchange.response().isCommitted()) {
      throw failure;
    }
    Problem problem =
        new Problem(
            HttpStatus.SERVICE_UNAVAILABLE_503,
            "the body did not arrive completely: "
                + Throwables.getRootCause(failure).getMessage()
                + "; repeat the same request");
    exchange.response().getHeaders().put(HttpFields.CONNECTION_CLOSE);
    exchange.writeContent(Problem.CONTENT_TYPE, problem.prepareResponse(exchange.response()), true);
  }

  private static void sendProblem(Exchange exchange, Problem problem) {
    if (exchange.response().isCommitted()) {
      throw problem;
    }
    exchange.writeContent(Problem.CONTENT_TYPE, problem.prepareResponse(exchange.response()), true);
    exchange.discardBody();
  }
}
