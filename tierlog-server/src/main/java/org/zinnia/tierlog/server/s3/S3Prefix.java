package org.zinnia.tierlog.server.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** The objects of a bucket whose keys start with {@code prefix}, and the way to call for them. */
record S3Prefix(S3Client client, String bucket, String prefix) {
  S3Prefix resolveChild(String name) {
    return new S3Prefix(client, bucket, getKey(name) + "/");
  }

  String getKey(String name) {
    return prefix + name;
  }

  /** Reports a failure as an {@link UncheckedIOException} that names the object. */
  <T> T call(String verb, String name, Function<S3Client, T> request) {
    try {
      return request.apply(client);
    } catch (SdkException e) {
      throw new UncheckedIOException(
          "cannot " + verb + " " + this + name + ": " + e.getMessage(), new IOException(e));
    }
  }

  /** Starts a {@link #call}. One connection carries less than the log's peak rate. */
  <T> CompletableFuture<T> startCall(String verb, String name, Function<S3Client, T> request) {
    return CompletableFuture.supplyAsync(
        () -> call(verb, name, request), Thread::startVirtualThread);
  }

  /** Returns the result of a started call, or throws what it threw. */
  static <T> T awaitResult(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + prefix;
  }
}
