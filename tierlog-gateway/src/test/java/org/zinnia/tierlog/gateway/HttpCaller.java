package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls one gateway over HTTP. */
record HttpCaller(int port) {
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  HttpCaller(Gateway gateway) {
    this(gateway.getHttpPort());
  }

  static JsonNode parseJson(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }

  HttpResponse<String> sendGet(String path) {
    return CLIENT.sendAsync(createRequest(path).build(), BodyHandlers.ofString()).join();
  }

  CompletableFuture<HttpResponse<String>> postPayment(String key, long amount) {
    String body = "{\"from\":\"0:0\",\"to\":\"1:0\",\"amount\":" + amount + "}";
    return sendPost(
        createRequest("/v1/payments").header("Idempotency-Key", key),
        "application/json",
        body.getBytes(UTF_8));
  }

  HttpResponse<String> postJson(String path, String body) {
    return sendPost(createRequest(path), "application/json", body.getBytes(UTF_8)).join();
  }

  HttpResponse<String> postXml(byte[] body) {
    return postXml(body, "", "application/xml");
  }

  HttpResponse<String> postXml(byte[] body, String query, String contentType) {
    return sendPost(createRequest("/v1/iso20022" + query), contentType, body).join();
  }

  private static CompletableFuture<HttpResponse<String>> sendPost(
      HttpRequest.Builder request, String contentType, byte[] body) {
    return CLIENT.sendAsync(
        request.header("Content-Type", contentType).POST(BodyPublishers.ofByteArray(body)).build(),
        BodyHandlers.ofString());
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }
}
