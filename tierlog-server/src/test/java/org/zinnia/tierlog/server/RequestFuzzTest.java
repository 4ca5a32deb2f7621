package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.server.Conditions.waitUntil;

import com.google.protobuf.Descriptors.Descriptor;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.LossConsent;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.ClientToken;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/**
 * No request from a client stops a replica. Four replicas with real sockets, files and signatures
 * get drawn requests of every method of log.proto.
 */
class RequestFuzzTest {
  private static final int CALLS_PER_METHOD = 120;
  private static final int REQUESTS_PER_STREAM = 20;

  /** Calls that wait for a later state of the log, or stream without end, are then cancelled. */
  private static final int CALL_DURATION_MS = 100;

  private final List<ReplicaServer> servers = new ArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final Queue<String> internalErrors = new ConcurrentLinkedQueue<>();
  private final Set<String> answeredMethods = ConcurrentHashMap.newKeySet();
  private final AtomicLong orderedSequence = new AtomicLong();
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    for (int member = 0; member < TestCluster.MEMBER_COUNT; member++) {
      ReplicaConfig config = cluster.getConfig(member);
      DataDirectory.format(config.dataDirectory(), cluster.getEpoch().getGenesis(), member);
      servers.add(ReplicaServer.start(config, new SequenceTracker()));
      channels.add(cluster.openChannel(member));
    }
    for (ReplicaServer server : servers) {
      waitUntil("the replica votes", () -> server.getStatus().isActive());
    }
  }

  @AfterEach
  void closeServersAndReportFailures() throws InterruptedException {
    channels.forEach(ManagedChannel::shutdownNow);
    servers.forEach(ReplicaServer::close);
    for (ReplicaServer server : servers) {
      server.awaitTermination();
    }
  }

  @Test
  void replicasKeepCommittingUnderRequestsOfEveryMethod() throws Exception {
    RequestGenerator generator =
        new RequestGenerator(Long.getLong("tierlog.fuzzSeed", 0), cluster, createSamples());
    Collection<MethodDescriptor<?, ?>> methods = LogGrpc.getServiceDescriptor().getMethods();

    for (int round = 0; round < CALLS_PER_METHOD * MutationFuzzer.getScale(); round++) {
      generator.setNextSequence(orderedSequence.get());
      List<ClientCall<?, ?>> calls = new ArrayList<>();
      for (MethodDescriptor<?, ?> method : methods) {
        calls.add(startCall(round % servers.size(), method, generator));
      }
      Thread.sleep(CALL_DURATION_MS);
      calls.forEach(call -> call.cancel("the round has ended", null));
    }

    assertThat(internalErrors).isEmpty();
    assertThat(answeredMethods)
        .containsExactlyInAnyOrderElementsOf(
            methods.stream().map(MethodDescriptor::getFullMethodName).toList());
    long height =
        servers.stream()
            .mapToLong(server -> server.getStatus().checkpoint().height())
            .max()
            .orElseThrow();
    for (ReplicaServer server : servers) {
      waitUntil(
          "later blocks are executed",
          () -> server.getStatus().checkpoint().executedHeight() > height);
      waitUntil(
          "mutated transfers are ordered", () -> server.getStatus().checkpoint().logSize() > 0);
    }
  }

  /** The record and the plan claim a quorum, whose signatures no single member can make. */
  private Map<String, Encodable> createSamples() throws Exception {
    Epoch epoch = cluster.getEpoch();
    Map<Integer, RecoveryReport> reports = new HashMap<>();
    Map<Integer, Bytes> shares = new HashMap<>();
    for (int member = 0; member < servers.size(); member++) {
      RecoveryReport report = servers.get(member).getHandle().createRecoveryReport().get();
      reports.put(member, new RecoveryReport(report.nonce(), false, report.highest(), true));
      shares.put(member, epoch.getMember(member).possessionProof());
    }
    AggregateSignature signature = epoch.getValidators().aggregate(shares);
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            Limits.MAX_COUNTER,
            List.of(new MemberChange(0, epoch.getMember(0))),
            List.of(),
            1,
            epoch.getParameters());
    return Map.of(
        "QueryStateRequest.first_key",
        new AccountId(0, 0),
        "QueryStateRequest.last_key",
        new AccountId(3, 7),
        "ProveFreshnessRequest.nonce",
        new Nonce(1, 2),
        "SubmitGovernanceRequest.record",
        new GovernanceRecord(proposal, signature),
        "SubmitMemberRecordRequest.record",
        new MemberRecord(
            RequestGenerator.MEMBER,
            0,
            new ObserverChange(2001, null),
            0,
            Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES])),
        "RecoverRequest.boundaries",
        new OrderCertificate(
            Checkpoint.GENESIS, Hash.ZERO, epoch.getValidators().getGenesisCertificate()),
        "GetBoundariesRequest.offered_certificates",
        new OrderCertificate(
            Checkpoint.GENESIS, Hash.ZERO, epoch.getValidators().getGenesisCertificate()),
        "RecoverRequest.certificate",
        new RecoveryCertificate(
            new RecoveryPlanner(epoch, reports).draftPlan(LossConsent.NONE, Instant.now()),
            signature));
  }

  private <Q, R> ClientCall<Q, R> startCall(
      int replica, MethodDescriptor<Q, R> method, RequestGenerator generator) throws IOException {
    Descriptor requestType =
        ((ProtoMethodDescriptorSupplier) method.getSchemaDescriptor())
            .getMethodDescriptor()
            .getInputType();
    boolean isStream = !method.getType().clientSendsOneMessage();
    List<Q> requests = new ArrayList<>();
    while (requests.size() < (isStream ? REQUESTS_PER_STREAM : 1)) {
      requests.add(
          method.parseRequest(generator.drawRequest(requestType).toByteString().newInput()));
    }
    Metadata headers = new Metadata();
    headers.put(ClientToken.METADATA_KEY, generator.drawToken(replica).toArray());
    ClientCall<Q, R> call = channels.get(replica).newCall(method, CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            answeredMethods.add(method.getFullMethodName());
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            switch (status.getCode()) {
              case INTERNAL, UNKNOWN ->
                  internalErrors.add(method.getFullMethodName() + requests + ": " + status);
              case INVALID_ARGUMENT, FAILED_PRECONDITION ->
                  answeredMethods.add(method.getFullMethodName());
              default -> {}
            }
          }
        },
        headers);
    call.request(REQUESTS_PER_STREAM);
    requests.forEach(call::sendMessage);
    call.halfClose();
    return call;
  }

  private final class SequenceTracker implements ServerHooks {
    @Override
    public void onCommitted(CommittedBlock block) {
      block.runs().stream()
          .map(stored -> stored.run().bundle())
          .filter(header -> header.stream().stream() == 0)
          .forEach(header -> orderedSequence.accumulateAndGet(header.getEndSequence(), Math::max));
    }
  }
}
