package org.zinnia.tierlog.gateway.http;

import com.google.common.io.ByteStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Fields;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.access.KernelSockets;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.protocol.Checks;

/** One request and its response, with blocking I/O that throws {@link UncheckedIOException}. */
record Exchange(Request request, Response response, InputStream requestBody) {
  static final String JSON_TYPE = "application/json";

  private static final Pattern COMPRESSED_ENCODING =
      Pattern.compile("(?i)gzip|deflate|compress|br|zstd");
  private static final int READ_STEP_BYTES = 4 << 10;
  private static final long MAX_DISCARDED_BYTES = 1 << 30;

  /** The delays between retransmissions double from about 0.2 s, so these take about 30 s. */
  private static final int MAX_RETRANSMISSIONS = 7;

  Exchange(Request request, Response response) {
    this(request, response, Content.Source.asInputStream(request));
  }

  InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) request.getConnectionMetaData().getLocalSocketAddress();
  }

  InetSocketAddress getRemoteAddress() {
    return (InetSocketAddress) request.getConnectionMetaData().getRemoteSocketAddress();
  }

  /** Returns null for plain text. */
  @Nullable SSLSession getTlsSession() {
    EndPoint.SslSessionData tls =
        request.getConnectionMetaData().getConnection().getEndPoint().getSslSessionData();
    return tls == null ? null : tls.sslSession();
  }

  <T> T readJson(Class<T> type, IntConsumer chargeBytes) {
    return ApiJson.decodeBody(readJsonBytes(chargeBytes), type);
  }

  /** Buffers the body, and charges for it as it arrives: a chunked body declares no length. */
  byte[] readJsonBytes(IntConsumer chargeBytes) {
    InputStream input = openBody(List.of(JSON_TYPE), Admission.MAX_REQUEST_BYTES);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    byte[] buffer = new byte[READ_STEP_BYTES];
    try {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        chargeBytes.accept(count);
        body.write(buffer, 0, count);
        checkBodySize(body.size(), Admission.MAX_REQUEST_BYTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.toByteArray();
  }

  /** Requiring the media type also keeps a web page's form from posting to a loopback gateway. */
  InputStream openBody(List<String> mediaTypes, long maxDeclaredBytes) {
    String contentType = request.getHeaders().get(HttpHeader.CONTENT_TYPE);
    if (mediaTypes.stream()
        .noneMatch(type -> type.equalsIgnoreCase(HttpField.stripParameters(contentType)))) {
      throw new Problem(
          HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
          "Content-Type is " + contentType + ", expected " + mediaTypes.getFirst());
    }
    String encoding = request.getHeaders().get(HttpHeader.CONTENT_ENCODING);
    if (encoding != null && COMPRESSED_ENCODING.matcher(encoding).find()) {
      throw new Problem(
          HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
          "Content-Encoding is " + encoding + ", expected an uncompressed body");
    }
    checkBodySize(request.getLength(), maxDeclaredBytes);
    return requestBody;
  }

  /** Returns the {@code charset} parameter of the request's {@code Content-Type}, if any. */
  @Nullable Charset getCharset() {
    Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    HttpField.getValueParameters(request.getHeaders().get(HttpHeader.CONTENT_TYPE), parameters);
    String name = parameters.get("charset");
    Charset charset = name == null ? null : Charset.forName(name, null);
    if (name != null && charset == null) {
      throw new Problem(
          HttpStatus.UNSUPPORTED_MEDIA_TYPE_415,
          "Content-Type has the unknown charset " + name + ", expected one such as UTF-8");
    }
    return charset;
  }

  /**
   * Reads the rest of a refused request. Many clients read the response only when they have sent
   * the whole body, and would see a reset connection instead.
   */
  void discardBody() {
    if (request.getHeaders().contains(HttpHeader.EXPECT)
        && Request.getContentBytesRead(request) == 0) {
      return;
    }
    try {
      ByteStreams.exhaust(ByteStreams.limit(requestBody, MAX_DISCARDED_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns whether the caller has closed the connection, which Jetty notices only when it reads.
   */
  boolean isAbandoned() {
    // The read may consume a byte of a pipelined request, which the caller must then send again.
    response.getHeaders().put(HttpFields.CONNECTION_CLOSE);
    try {
      return request
              .getConnectionMetaData()
              .getConnection()
              .getEndPoint()
              .fill(BufferUtil.allocate(1))
          < 0;
    } catch (IOException _) {
      return true;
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

  void checkQueryNames(List<String> expected) {
    for (String name : Request.extractQueryParameters(request).getNames()) {
      Checks.checkArgument(
          expected.contains(name),
          "parameter %s is unknown, expected %s",
          name,
          expected.isEmpty() ? "none" : "one of " + expected);
    }
  }

  @Nullable String getQueryText(String name) {
    Fields.Field field = Request.extractQueryParameters(request).get(name);
    // No value has spaces, and callers seldom encode the plus sign of a time's offset.
    return field == null ? null : String.join(",", field.getValues()).replace(' ', '+');
  }

  long getQueryNumber(String name, long defaultValue) {
    String text = getQueryText(name);
    if (text == null) {
      return defaultValue;
    }
    Checks.checkArgument(
        text.matches("[0-9]{1,18}"), "%s is \"%s\", expected 1 to 18 digits", name, text);
    return Long.parseLong(text);
  }

  void sendJson(int status, Object value) {
    response.setStatus(status);
    writeContent(JSON_TYPE, ApiJson.encodeLine(value), true);
  }

  /** Without a last chunk, a proxy passes a truncated response on as a complete one. */
  void checkChunkedEncoding() {
    if (!supportsChunks()) {
      throw new Problem(
          HttpStatus.HTTP_VERSION_NOT_SUPPORTED_505,
          "a feed with end_index needs HTTP/1.1, because HTTP/1.0 cannot show that it was truncated; in nginx, set proxy_http_version 1.1");
    }
  }

  /** Sends one line of a streamed response at once. */
  void sendJsonLine(Object value) {
    if (!response.isCommitted()) {
      // nginx would otherwise hold lines back until its buffer is full.
      response.getHeaders().put("X-Accel-Buffering", "no");
      if (supportsChunks()) {
        // Jetty would use none for a request with "Connection: close".
        response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, "chunked");
      }
    }
    // Writes to a vanished reader succeed until the socket's buffer is full, and Java cannot set
    // TCP_USER_TIMEOUT.
    if (KernelSockets.countRetransmissions(getLocalAddress(), getRemoteAddress())
        >= MAX_RETRANSMISSIONS) {
      throw new UncheckedIOException(new IOException("the caller acknowledges no data"));
    }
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

  private boolean supportsChunks() {
    return request.getConnectionMetaData().getHttpVersion() != HttpVersion.HTTP_1_0;
  }

  private static void checkBodySize(long byteCount, long maxBytes) {
    if (byteCount > maxBytes) {
      throw new Problem(
          HttpStatus.PAYLOAD_TOO_LARGE_413, "the body exceeds " + maxBytes + " bytes");
    }
  }
}
