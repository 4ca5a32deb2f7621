package org.zinnia.tierlog.gateway.http;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.zinnia.tierlog.gateway.api.ApiException;

/** An error response, sent as the problem details of RFC 9457. */
final class Problem extends RuntimeException {
  static final String CONTENT_TYPE = "application/problem+json";

  private static final long serialVersionUID = 1;
  private static final int RETRY_AFTER_S = 1;

  /** {@code type} is omitted, which means {@code about:blank}: the status identifies the kind. */
  record Details(String title, int status, String detail) {}

  private final int status;

  Problem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  static Problem fromFailure(RuntimeException failure) {
    if (failure instanceof Problem problem) {
      return problem;
    }
    if (failure instanceof HttpException rejected) {
      return new Problem(rejected.getCode(), String.valueOf(rejected.getReason()));
    }
    ApiException known = ApiException.fromFailure(failure);
    int status =
        switch (known.getKind()) {
          case INVALID -> HttpStatus.BAD_REQUEST_400;
          case FORBIDDEN -> HttpStatus.FORBIDDEN_403;
          case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
          case OUTCOME_UNKNOWN -> HttpStatus.GONE_410;
          case DISCARDED_CURSOR -> HttpStatus.CONFLICT_409;
          case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS_429;
          case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE_503;
          case TIMEOUT -> HttpStatus.GATEWAY_TIMEOUT_504;
          case INTERNAL -> HttpStatus.INTERNAL_SERVER_ERROR_500;
        };
    return new Problem(status, String.valueOf(known.getMessage()));
  }

  /** Answers a request that Jetty itself has rejected, such as one with a malformed header. */
  static boolean handleServerError(Request request, Response response, Callback callback) {
    String detail = Objects.toString(request.getAttribute(ErrorHandler.ERROR_MESSAGE), "");
    byte[] body = new Problem(response.getStatus(), detail).prepareResponse(response);
    response.write(true, ByteBuffer.wrap(body), callback);
    return true;
  }

  /** Sets the status and the headers, and returns the body. */
  byte[] prepareResponse(Response response) {
    response.setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, CONTENT_TYPE);
    if (status == HttpStatus.TOO_MANY_REQUESTS_429
        || status == HttpStatus.SERVICE_UNAVAILABLE_503) {
      response.getHeaders().put(HttpHeader.RETRY_AFTER, RETRY_AFTER_S);
    }
    Details details =
        new Details(HttpStatus.getMessage(status), status, String.valueOf(getMessage()));
    return ApiJson.encodeLine(details);
  }
}
