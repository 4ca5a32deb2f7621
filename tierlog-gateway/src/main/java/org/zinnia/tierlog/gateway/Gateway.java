package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.access.AccessControl;
import org.zinnia.tierlog.gateway.api.Admission;
import org.zinnia.tierlog.gateway.api.AuditLog;
import org.zinnia.tierlog.gateway.api.GatewayService;
import org.zinnia.tierlog.gateway.grpc.GrpcListener;
import org.zinnia.tierlog.gateway.http.HttpListener;
import org.zinnia.tierlog.gateway.iso20022.WarmUpFile;
import org.zinnia.tierlog.gateway.payment.CheckpointDirectory;
import org.zinnia.tierlog.gateway.payment.KeyCheckpoints;
import org.zinnia.tierlog.gateway.payment.KeyIndex;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.RocksKeyTable;
import org.zinnia.tierlog.gateway.writer.LogProbe;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.gateway.writer.WriterElection;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A running gateway: its key table, its client, its role and its listeners. */
public final class Gateway implements AutoCloseable {
  private final Admission admission = new Admission();

  /** What {@link #close} must do, last step first. */
  private final ArrayDeque<Runnable> closeSteps = new ArrayDeque<>();

  private final int httpPort;
  private final int grpcPort;
  private final CompletableFuture<?> termination;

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
      AuditLog auditLog = new AuditLog(auditSink, settings.dataDirectory().resolve("callers"));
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
      TierlogClient client = clientBuilder.setStreams(0, 0).connect().join();
      closeSteps.push(client::close);

      SdkLogAccess log = new SdkLogAccess(client, context);
      // A stale read would make the key table seem ahead of the log.
      log.refreshFloor().join();
      RetentionGuard guard =
          new RetentionGuard(
              settings.checkpointDirectory() == null ? log::findLastLogRetention : Optional::empty);
      closeSteps.push(guard::close);
      MemberIdentity identity =
          new MemberIdentity(context.getEpochs(), settings.member(), clientBuilder.getSigner());
      MessageCipher cipher = new MessageCipher(decryptionSecrets, identity::getConfiguration);
      Optional<String> missingKey = cipher.findMissingKey(settings.member());
      Checks.checkArgument(missingKey.isEmpty(), "%s", missingKey.orElse(""));
      if (settings.participants() != null) {
        WarmUpFile.startProcessing(settings.member(), cipher);
      }
      LogProbe probe =
          new LogProbe(
              log::refreshFloor,
              identity::isRevoked,
              () ->
                  LogProbe.computeTimeout(
                      identity.getConfiguration().computeEffectiveParameters()));
      closeSteps.push(probe::close);
      KeyCheckpoints checkpoints =
          new KeyCheckpoints(log, settings.member(), table, checkpointDirectory);
      admission.getMetrics().registerCheckpoints(() -> checkpoints.hasFailed() || guard.isUnsafe());
      KeyIndex keys =
          new KeyIndex(log, settings.member(), table, cipher, settings.retention(), checkpoints);
      admission.getMetrics().registerKeys(() -> keys.getGap().isPresent(), keys::isIncomplete);
      WriterElection election =
          new WriterElection(
              log,
              probe,
              identity,
              keys,
              access::findFailure,
              settings.peerAddress(),
              settings.instance());
      closeSteps.push(
          () -> {
            election.resignWriter();
            probe.close();
            log.close();
            election.close();
          });
      termination = CompletableFuture.anyOf(election.getTermination(), guard.getTermination());
      admission.setStartFailure(election::findFailure);
      CompletableFuture.anyOf(election.getWriter(), termination).join();
      admission.open(
          new GatewayService(
              identity,
              client,
              log::getLogTerm,
              election,
              admission.getMetrics(),
              auditLog,
              cipher,
              settings.participants(),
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

  /** Refuses new requests, and saves the pending payments. */
  @Override
  public synchronized void close() {
    admission.close();
    while (!closeSteps.isEmpty()) {
      closeSteps.pop().run();
    }
  }
}
