package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.api.ReadBaseSnapshotResponse;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.replica.audit.Auditor;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.SegmentStore;

/** Bug 1014: the result of an audit whose source has no horizon, or a later one than at first. */
class AuditHorizonTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SOURCE = 3;

  /** These replace the source's next answers to ReadBaseSnapshot. */
  private final Queue<ReadBaseSnapshotResponse> nextResponses = new ConcurrentLinkedQueue<>();

  private volatile Map<String, Status> errorsByMethod = Map.of();
  @TempDir Path directory;
  private GovernanceCluster cluster;

  private final class SourceInterceptor implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      Status error = errorsByMethod.get(call.getMethodDescriptor().getBareMethodName());
      if (error != null) {
        call.close(error, new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return next.startCall(
          new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
            @Override
            public void sendMessage(R message) {
              super.sendMessage(
                  message instanceof ReadBaseSnapshotResponse && !nextResponses.isEmpty()
                      ? call.getMethodDescriptor()
                          .parseResponse(nextResponses.remove().toByteString().newInput())
                      : message);
            }
          },
          headers);
    }
  }

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new GovernanceCluster(directory);
    cluster.stopReplica(SOURCE);
    cluster.setInterceptor(new SourceInterceptor());
    cluster.startReplica(SOURCE);
    cluster.waitUntilActive(SOURCE);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void passesAReplicaThatHasNoMethodForItsHorizon() {
    errorsByMethod = Map.of("ReadBaseSnapshot", Status.UNIMPLEMENTED);

    assertThat(runAudit().assertSuccess().out()).contains("PASSED for blocks 1 to");
  }

  @Test
  void failsAReplicaThatClaimsPruningWithoutAHorizon() {
    errorsByMethod = Map.of("ReadBlocks", Status.OUT_OF_RANGE);

    checkAudit(ExitCodes.FAILURE, "did not supply block 1:");
  }

  @Test
  void givesNoVerdictOnlyIfAProvenHorizonHasPassedTheMissingData() throws Exception {
    cluster.applyChanges("--parameter retention_s=2");
    assertThat(Polling.waitUntil(TIMEOUT, () -> SegmentStore.findHorizon(openDisk()) != null))
        .isTrue();
    Epoch epoch = Epoch.createFirst(cluster.getGenesis(), GovernanceCluster.CRYPTO);
    LogCursor cursor = new LogCursor(openDisk(), epoch.getClusterId());
    Horizon first = Objects.requireNonNull(cursor.findPrunedStart()).horizon();
    Path firstBase =
        cluster.getDataDirectory(SOURCE).resolve("base-" + first.getHeight() + ".snapshot");
    assertThat(Polling.waitUntil(TIMEOUT, () -> !Files.exists(firstBase))).isTrue();
    cluster.applyChanges("--parameter retention_s=0");

    nextResponses.add(ReadBaseSnapshotResponse.getDefaultInstance());
    checkAudit(ExitCodes.INVALID_INPUT, "was pruned up to block");

    nextResponses.add(createResponse(first));
    checkAudit(ExitCodes.INVALID_INPUT, "was pruned up to block");

    Auditor auditor = new Auditor(epoch, new SettlementLedger(epoch.getGenesis()), List::stream);
    assertThatThrownBy(() -> AuditCommand.startAtHorizon(auditor, cursor))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("was pruned up to block");

    nextResponses.add(ReadBaseSnapshotResponse.getDefaultInstance());
    nextResponses.add(createResponse(new Horizon(first.base(), first.base().certificate())));
    checkAudit(ExitCodes.FAILURE, "did not supply block 1:");

    nextResponses.add(createResponse(first));
    nextResponses.add(ReadBaseSnapshotResponse.getDefaultInstance());
    nextResponses.add(createResponse(first));
    checkAudit(ExitCodes.FAILURE, "did not supply the state");
  }

  private FileDisk openDisk() {
    return new FileDisk(cluster.getDataDirectory(SOURCE));
  }

  private static ReadBaseSnapshotResponse createResponse(Horizon horizon) {
    return ReadBaseSnapshotResponse.newBuilder().setHorizon(WireBytes.encodeField(horizon)).build();
  }

  private void checkAudit(int expectedExitCode, String expectedError) {
    CommandResult result = runAudit();
    assertThat(result.err()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  private CommandResult runAudit() {
    return CommandResult.runCommand(
        "audit --replica %d --genesis %s --member 0 --key %s/client.key",
        SOURCE, cluster.getGenesisFile(), cluster.getKeyDirectory(0));
  }
}
