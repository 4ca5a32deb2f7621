package org.zinnia.tierlog.gateway.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Fields;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.protocol.Checks;

/** One request and its response, with blocking I/O that throws {@link UncheckedIOException}. */
record Exchange(Request request, Response response) {
  static final String JSON_TYPE = "application/json";

  /** Returns the most bytes that {@link #readJson} may buffer. */
  int getMaxBodyBytes() {
    long length = request.getLength();
    if (length > Admission.MAX_REQUEST_BYTES) {
      throw createTooLarge();
    }
    boolean isChunked = request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    return isChunked ? Admission.MAX_REQUEST_BYTES : (int) Math.max(0, length);
  }

  /** Requiring the media type also keeps a web page's form from posting to a loopback gateway. */
  <T> T readJson(Class<T> type) {
    String contentType = request.getHeaders().get(HttpHeader.CONTENT_TYPE);
    if (!JSON_TYPE.equalsIgnoreCase(HttpField.stripParameters(contentType))) {
      throw new Problem(
          HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
          "Content-Type is " + contentType + ", expected " + JSON_TYPE);
    }
    try {
      byte[] body = Content.Source.asInputStream(request).readNBytes(getMaxBodyBytes() + 1);
      if (body.length > Admission.MAX_REQUEST_BYTES) {
        throw createTooLarge();
      }
      return ApiJson.decodeBody(body, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Accepts the key with or without the quotes of a structured field. */
  String getIdempotencyKey() {
    List<String> values = request.getHeaders().getValuesList("Idempotency-Key");
    Checks.checkArgument(
        values.size() == 1,
        "the request has %d Idempotency-Key headers, expected 1",
        values.size());
    return values.getFirst().replaceFirst("^\"(.*)\"$", "$1");
  }

  void checkQueryNames(Set<String> expected) {
    for (String name : Request.extractQueryParameters(request).getNames()) {
      Checks.checkArgument(
          expected.contains(name), "parameter %s is unknown, expected one of %s", name, expected);
    }
  }

  long getQueryNumber(String name, long defaultValue) {
    Fields.Field field = Request.extractQueryParameters(request).get(name);
    if (field == null) {
      return defaultValue;
    }
    String text = String.join(",", field.getValues());
    Checks.checkArgument(
        text.matches("[0-9]{1,18}"), "%s is \"%s\", expected 1 to 18 digits", name, text);
    return Long.parseLong(text);
  }

  void sendJson(int status, Object value) {
    response.setStatus(status);
    writeContent(JSON_TYPE, ApiJson.encodeLine(value), true);
  }

  /** Sends one line of a streamed response at once. */
  void sendJsonLine(Object value) {
    writeContent("application/x-ndjson", ApiJson.encodeLine(value), false);
  }

  void writeContent(String contentType, byte[] content, boolean isLast) {
    if (!response.isCommitted()) {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    }
    try {
      Content.Sink.write(response, isLast, ByteBuffer.wrap(content));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Problem createTooLarge() {
    return new Problem(
        HttpStatus.PAYLOAD_TOO_LARGE_413,
        "the body exceeds " + Admission.MAX_REQUEST_BYTES + " bytes");
  }
}
