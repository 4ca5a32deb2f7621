package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.grpc.GrpcListener;
import org.zinnia.tierlog.gateway.http.HttpListener;
import org.zinnia.tierlog.gateway.payment.PaymentWriter;
import org.zinnia.tierlog.gateway.payment.RocksKeyTable;
import org.zinnia.tierlog.protocol.cluster.Parameters;

/** A running gateway: its key table, its client, its writer thread and its two listeners. */
public final class Gateway implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(Gateway.class.getName());
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

  /** Covers a certified timestamp that is ahead of time, and requests that overtake each other. */
  private static final Duration RETENTION_MARGIN = Duration.ofMinutes(5);

  private final Admission admission = new Admission();

  /** What {@link #close} must do, last step first. */
  private final ArrayDeque<Runnable> closeSteps = new ArrayDeque<>();

  private final int httpPort;
  private final int grpcPort;
  private final CompletableFuture<Void> termination;

  /**
   * Starts a gateway, and blocks until it has recovered its keys. The listeners refuse requests
   * meanwhile. The data directory and the ports are taken before the streams, so that starting a
   * gateway twice by mistake leaves the first one running.
   */
  public Gateway(GatewaySettings settings, ClientContext context, ClientBuilder clientBuilder)
      throws IOException {
    try {
      RocksKeyTable table =
          RocksKeyTable.open(
              settings.dataDirectory().resolve("keys"),
              context.getGenesis().computeClusterId(),
              settings.streams().member(),
              settings.retention());
      closeSteps.push(table::close);
      ScheduledExecutorService writerThread =
          Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("gateway-writer").factory());
      closeSteps.push(writerThread::close);
      HttpListener http = new HttpListener(settings.httpAddress(), settings.tls(), admission);
      closeSteps.push(http::close);
      httpPort = http.getPort();
      GrpcListener grpc = new GrpcListener(settings.grpcAddress(), settings.tls(), admission);
      closeSteps.push(grpc::close);
      grpcPort = grpc.getPort();
      TierlogClient client = clientBuilder.setStreams(0, 0).connect().join();
      closeSteps.push(client::close);

      PaymentWriter writer =
          PaymentWriter.start(
              new SdkLogAccess(client),
              settings.streams(),
              table,
              settings.retention().plus(RETENTION_MARGIN),
              writerThread);
      termination = writer.getTermination();
      closeSteps.push(() -> stopWriter(writer, writerThread));
      Parameters parameters = context.getEpochs().getLatestEpoch().getConfiguration().parameters();
      Duration linger = Duration.ofMillis(Math.max(1, parameters.bundleLingerMs()));
      schedulePeriodically(writer, writerThread, linger, writer::sendPayments);
      schedulePeriodically(writer, writerThread, MAINTENANCE_INTERVAL, writer::runMaintenance);
      admission.open(
          new GatewayService(
              settings.streams().member(),
              client,
              writer,
              writerThread,
              settings.requestTimeout()));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public int getHttpPort() {
    return httpPort;
  }

  public int getGrpcPort() {
    return grpcPort;
  }

  /** Blocks until the gateway is closed, or throws the failure that has stopped it. */
  public void awaitTermination() {
    termination.join();
  }

  /** Refuses new requests, saves the pending payments and releases the streams. */
  @Override
  public synchronized void close() {
    admission.close();
    while (!closeSteps.isEmpty()) {
      closeSteps.pop().run();
    }
  }

  private static void schedulePeriodically(
      PaymentWriter writer, ScheduledExecutorService writerThread, Duration period, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            writer.fail(e);
          }
        };
    var _ =
        writerThread.scheduleWithFixedDelay(
            guardedTask, period.toMillis(), period.toMillis(), TimeUnit.MILLISECONDS);
  }

  private static void stopWriter(PaymentWriter writer, ScheduledExecutorService writerThread) {
    writerThread.execute(writer::releaseStreams);
    try {
      writer.getTermination().get(RELEASE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      LOGGER.log(Logger.Level.WARNING, "stopping without releasing the streams");
      writerThread.execute(
          () -> writer.fail(new IllegalStateException("the gateway has stopped", e)));
    }
  }
}
