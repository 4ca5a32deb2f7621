package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.lang.System.Logger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.AuditLog;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.grpc.GrpcListener;
import org.zinnia.tierlog.gateway.http.HttpListener;
import org.zinnia.tierlog.gateway.iso20022.WarmUpFile;
import org.zinnia.tierlog.gateway.payment.CheckpointDirectory;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.RocksKeyTable;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.gateway.writer.WriterElection;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A running gateway: its key table, its client, its role and its listeners. */
public final class Gateway implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(Gateway.class.getName());
  private static final Duration TERM_CHECK_INTERVAL = Duration.ofMillis(500);

  private final Admission admission = new Admission();

  /** What {@link #close} must do, last step first. */
  private final ArrayDeque<Runnable> closeSteps = new ArrayDeque<>();

  private final int httpPort;
  private final int grpcPort;
  private final AuditLog auditLog;
  private final LogSession.Parts parts;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** It is replaced under the lock of this gateway. */
  private volatile LogSession session;

  /**
   * Starts a gateway, and blocks until it is the writer or has reached it. The listeners refuse
   * requests meanwhile.
   *
   * @param decryptionSecrets the current and earlier keys that decrypt the member's messages
   * @param auditSink takes the lines that name each payment's caller
   */
  public Gateway(
      GatewaySettings settings,
      ClientContext context,
      ClientBuilder clientBuilder,
      List<Bytes> decryptionSecrets,
      AuditLog.Sink auditSink)
      throws IOException {
    try {
      AccessControl access = new AccessControl(settings.tls(), settings.rolesFile());
      closeSteps.push(access::close);
      admission.getMetrics().registerAccess(access);
      auditLog = new AuditLog(auditSink, settings.dataDirectory().resolve("callers"));
      closeSteps.push(auditLog::close);
      RocksKeyTable table =
          RocksKeyTable.open(
              settings.dataDirectory().resolve("keys"),
              context.getGenesis().computeClusterId(),
              settings.member());
      closeSteps.push(table::close);
      CheckpointDirectory checkpointDirectory =
          new CheckpointDirectory(
              Objects.requireNonNullElse(
                  settings.checkpointDirectory(), settings.dataDirectory().resolve("checkpoints")),
              context.getGenesis().computeClusterId(),
              settings.member());
      HttpListener http = new HttpListener(settings.httpAddress(), access, admission);
      closeSteps.push(http::close);
      httpPort = http.getPort();
      GrpcListener grpc = new GrpcListener(settings.grpcAddress(), access, admission);
      closeSteps.push(grpc::close);
      grpcPort = grpc.getPort();
      SdkLogAccess log = SdkLogAccess.connect(clientBuilder, context);
      closeSteps.push(log::close);
      RetentionGuard guard =
          new RetentionGuard(
              settings.checkpointDirectory() == null ? log::findLastLogRetention : Optional::empty);
      closeSteps.push(guard::close);
      MemberIdentity identity =
          new MemberIdentity(context.getEpochs(), settings.member(), clientBuilder.getSigner());
      MessageCipher cipher = new MessageCipher(decryptionSecrets, identity::getConfiguration);
      Optional<String> missingKey = cipher.findMissingKey(settings.member());
      Checks.checkArgument(missingKey.isEmpty(), "%s", missingKey.orElse(""));
      if (identity.epochs().getLatestEpoch().getDefaultCurrency() != null) {
        WarmUpFile.startProcessing(settings.member(), cipher);
      }
      parts =
          new LogSession.Parts(
              settings, identity, cipher, table, checkpointDirectory, access::findFailure);
      session = LogSession.start(parts, log);
      closeSteps.push(() -> session.close());
      admission
          .getMetrics()
          .registerCheckpoints(() -> session.checkpoints().hasFailed() || guard.isUnsafe());
      admission
          .getMetrics()
          .registerKeys(
              () -> session.keys().getGap().isPresent(), () -> session.keys().isIncomplete());
      terminateOnFailure(guard.getTermination());
      terminateOnFailure(session.election().getTermination());
      admission.setStartFailure(session.election()::findFailure);
      CompletableFuture<Void> firstOpening = new CompletableFuture<>();
      Thread.ofPlatform()
          .name("gateway-session")
          .daemon()
          .start(
              () -> runSessions(() -> SdkLogAccess.connect(clientBuilder, context), firstOpening));
      CompletableFuture.anyOf(firstOpening, termination).join();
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

  /** Refuses new requests, and saves the pending payments. */
  @Override
  public synchronized void close() {
    admission.close();
    termination.complete(null);
    while (!closeSteps.isEmpty()) {
      closeSteps.pop().run();
    }
  }

  /** Opens each session once it has a writer, and replaces it when its term ends. */
  private void runSessions(Supplier<SdkLogAccess> connector, CompletableFuture<Void> firstOpening) {
    try {
      while (!termination.isDone()) {
        waitInTerm(session.election().getWriter());
        if (tryOpenSession()) {
          firstOpening.complete(null);
        }
        waitInTerm(termination);
        suspendSession();
        replaceSession(connector);
      }
    } catch (IOException | RuntimeException e) {
      termination.completeExceptionally(e);
    }
  }

  private void waitInTerm(CompletableFuture<?> event) {
    while (!event.isDone() && !termination.isDone() && !session.hasTermEnded()) {
      WriterElection.waitForEvent(TERM_CHECK_INTERVAL, event);
    }
  }

  private synchronized boolean tryOpenSession() {
    if (termination.isDone() || session.hasTermEnded()) {
      return false;
    }
    admission.open(
        new GatewayService(
            parts.identity(),
            session.log().getClient(),
            session.log(),
            session.election(),
            admission.getMetrics(),
            auditLog,
            parts.cipher(),
            parts.settings().requestTimeout()));
    return true;
  }

  private synchronized void suspendSession() {
    if (!termination.isDone()) {
      String reason = "a recovery plan has resumed the log, and the gateway is connecting again";
      LOGGER.log(Logger.Level.WARNING, reason);
      admission.suspend(reason);
      session.close();
    }
  }

  private void replaceSession(Supplier<SdkLogAccess> connector) throws IOException {
    while (!termination.isDone()) {
      try {
        startSession(connector.get());
        return;
      } catch (CompletionException e) {
        LOGGER.log(Logger.Level.WARNING, "connecting again after a failure: " + e.getMessage());
        WriterElection.waitForEvent(TERM_CHECK_INTERVAL, termination);
      }
    }
  }

  private synchronized void startSession(SdkLogAccess log) throws IOException {
    if (termination.isDone()) {
      log.close();
      return;
    }
    session = LogSession.start(parts, log);
    terminateOnFailure(session.election().getTermination());
    admission.setStartFailure(session.election()::findFailure);
  }

  private void terminateOnFailure(CompletableFuture<?> partTermination) {
    var _ =
        partTermination.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                termination.completeExceptionally(failure);
              }
            });
  }
}
