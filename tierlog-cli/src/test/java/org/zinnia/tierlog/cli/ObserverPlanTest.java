package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanFile;
import org.zinnia.tierlog.replica.ReplicaLifecycle;

/** Only an observer has the log, and none of its offers has reached the emptied voters. */
@Timeout(300)
class ObserverPlanTest {
  private static final int OBSERVER = 2000;
  private static final List<Integer> VOTERS = List.of(0, 1, 2, 3);

  @TempDir Path directory;
  private GovernanceCluster cluster;
  private Path planFile;
  private long observerHeight;

  private static final class OfferRemover implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
          next.startCall(call, headers)) {
        @Override
        public void onMessage(Q message) {
          super.onMessage(
              message instanceof GetBoundariesRequest request
                  ? call.getMethodDescriptor()
                      .parseRequest(
                          request.toBuilder()
                              .clearOfferedCertificates()
                              .build()
                              .toByteString()
                              .newInput())
                  : message);
        }
      };
    }
  }

  @BeforeEach
  void emptyVoters() throws Exception {
    cluster = new GovernanceCluster(directory);
    planFile = directory.resolve("plan.json");
    Path keys = cluster.getKeyDirectory(OBSERVER);
    CommandResult.runCommand(
            "keygen --plain --observer --dir %s --name observer --region local --peer-address %s --client-address %s",
            keys, cluster.findFreeAddress(), cluster.findFreeAddress())
        .assertSuccess();
    runClient("observer add", keys + "/member.json").assertSuccess();
    cluster.startReplica(OBSERVER);
    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(60),
                () ->
                    cluster.getServer(OBSERVER).getStatus().lifecycle()
                        == ReplicaLifecycle.LEARNER))
        .isTrue();
    observerHeight = cluster.getServer(OBSERVER).getStatus().checkpoint().height();
    VOTERS.forEach(cluster::stopReplica);
    cluster.setInterceptor(new OfferRemover());
    for (int member : VOTERS) {
      FileTrees.deleteTree(cluster.getDataDirectory(member));
      cluster.startReplica(member);
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Bug 1400. */
  @Test
  void aPlanKeepsTheLogOfAnObserverThatOnlyTheRetainedBoundariesList() throws Exception {
    proposePlan("").assertSuccess();

    assertThat(readPlan().getHeight()).isPositive().isGreaterThanOrEqualTo(observerHeight);
  }

  /** Bug 1400. */
  @Test
  void suchAnObserverCanBeIgnored() throws Exception {
    proposePlan("--ignore-observer " + OBSERVER + " ").assertSuccess();

    assertThat(readPlan().getHeight()).isZero();
  }

  /** Bug 1400. */
  @Test
  void suchAnObserverIsNamedIfItDoesNotAnswer() {
    cluster.stopReplica(OBSERVER);

    CommandResult result = proposePlan("");

    result.assertSuccess();
    assertThat(result.err()).contains("[" + OBSERVER + "] do not answer");
  }

  /** Bug 1402. */
  @Test
  void aCompletedPlanCanBeSubmittedAgainWhileTheLogCommits() {
    proposePlan("").assertSuccess();
    String arguments = "--give-up-from-index 0 " + planFile;
    for (int member : List.of(0, 1, 2)) {
      Path signature = directory.resolve("signature-" + member);
      CommandResult.runCommand(
              "recovery sign --genesis %s --member %d --key %s/vote.key --give-up-from-index 0 --out %s %s",
              cluster.getGenesisFile(),
              member,
              cluster.getKeyDirectory(member),
              signature,
              planFile)
          .assertSuccess();
      arguments += " " + signature;
    }
    runClient("recovery submit", arguments).assertSuccess();

    CommandResult repeated = runClient("recovery submit", arguments);

    repeated.assertSuccess();
    assertThat(repeated.out()).contains("the log has resumed");

    cluster.stopReplica(2);
    cluster.stopReplica(3);
    CommandResult stalled = runClient("recovery submit", "--timeout-s 3 " + arguments);
    assertThat(stalled.exitCode()).isEqualTo(1);
    assertThat(stalled.err()).contains("no proof of freshness");
  }

  private CommandResult proposePlan(String options) {
    return runClient("recovery propose", options + "--give-up-from-index 0 --out " + planFile);
  }

  private RecoveryPlan readPlan() throws IOException {
    return Decoder.decodeAll(RecoveryPlanFile.FORMAT.read(planFile).plan(), RecoveryPlan::decode);
  }

  private CommandResult runClient(String command, String arguments) {
    return CommandResult.runCommand(
        "%s --genesis %s --member 0 --key %s/client.key %s",
        command, cluster.getGenesisFile(), cluster.getKeyDirectory(0), arguments);
  }
}
