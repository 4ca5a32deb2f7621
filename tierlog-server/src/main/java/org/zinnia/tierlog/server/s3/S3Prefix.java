package org.zinnia.tierlog.server.s3;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** The objects of a bucket whose keys start with {@code prefix}, and the way to call for them. */
record S3Prefix(S3Client client, Supplier<S3Client> copyClient, String bucket, String prefix) {
  S3Prefix resolveChild(String name) {
    return new S3Prefix(client, copyClient, bucket, getKey(name) + "/");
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

  /**
   * Starts a {@link #call}. One connection carries less than the log's peak rate. A timeout of the
   * future closes the connection.
   */
  <T> CompletableFuture<T> startCall(String verb, String name, Function<S3Client, T> request) {
    ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor();
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(() -> call(verb, name, request), thread);
    // Interrupting a virtual thread closes the socket on which it is blocked.
    var _ =
        result.whenComplete(
            (_, error) -> {
              if (error instanceof TimeoutException) {
                thread.shutdownNow();
              } else {
                thread.shutdown();
              }
            });
    return result;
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
