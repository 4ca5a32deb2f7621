package org.zinnia.tierlog.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.lab.liar.ServerCluster.HONEST_MEMBERS;
import static org.zinnia.tierlog.lab.liar.ServerCluster.LIAR;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * No peer's bytes stop a {@link ReplicaServer}. The simulator replaces its transport, keyring and
 * cryptography, so {@code MessageFuzzTest} reaches none of their parsers.
 */
@Timeout(600)
class ServerFuzzTest {
  private static final int INSTRUCTION_COUNT = 8;

  private ServerCluster cluster;

  @BeforeEach
  void formatCluster(@TempDir Path directory) throws IOException {
    cluster = new ServerCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void replicasKeepCommittingUnderMutantsOfEveryMessageType() throws Exception {
    MessageFuzzer fuzzer =
        new MessageFuzzer(Set.of(LIAR), cluster, Long.getLong("tierlog.fuzzSeed", 0));
    AtomicBoolean resetsDenylists = new AtomicBoolean();
    for (int member : HONEST_MEMBERS) {
      cluster.startServer(member, new DenylistReset(resetsDenylists::get));
    }
    fuzzer.setEnabled(false);
    cluster.startServer(LIAR, fuzzer.createHooks(LIAR));
    cluster.commitInstruction();
    Member liar = cluster.getEpoch().getMember(LIAR);
    List<PeerMessage> samples = createCarriers(LIAR, MalformedDescriptions.varyAddresses(liar));
    cluster.callReplica(
        LIAR,
        _ -> {
          samples.forEach(sample -> fuzzer.onMessageSent(null, HONEST_MEMBERS, sample));
          fuzzer.setEnabled(true);
          return null;
        });

    List<String> types =
        MessageSchema.MESSAGE_TYPES.stream().map(MessageSchema::formatType).toList();
    for (int count = 0; count < INSTRUCTION_COUNT * MutationFuzzer.getScale(); count++) {
      resetsDenylists.set(true);
      Thread.sleep(500);
      // Progress relies on the denylists.
      resetsDenylists.set(false);
      cluster.commitInstruction();
    }
    cluster.waitUntil(
        "each message type has had a mutant",
        () -> cluster.callReplica(LIAR, _ -> fuzzer.getCoveredTargets().containsAll(types)));

    cluster.stopServer(LIAR);
    restartAndCommit();
  }

  @Test
  void malformedDescriptionInAMessageStopsNoReplica() throws Exception {
    for (int member : HONEST_MEMBERS) {
      cluster.startServer(member, new DenylistReset(() -> true));
    }
    cluster.startServer(LIAR, ServerHooks.NONE);
    cluster.commitInstruction();
    Member receiver = cluster.getEpoch().getMember(0);
    List<Member> descriptions = new ArrayList<>(MalformedDescriptions.varyCertificate(receiver));
    descriptions.addAll(MalformedDescriptions.varyAddresses(receiver));
    descriptions.add(MalformedDescriptions.corruptVoteKey(receiver));

    for (PeerMessage message : createCarriers(0, descriptions)) {
      cluster.deliverMessage(0, message);
    }
    Epoch epoch = cluster.getEpoch();
    int observerId = NodeIds.listObserverIds(LIAR).getFirst();
    for (Member description :
        MalformedDescriptions.varyKeys(cluster.generateMember(observerId, 0))) {
      // It has a valid signature, and has expired.
      MemberRecord record =
          MemberRecord.sign(
              epoch,
              LIAR,
              0,
              new ObserverChange(observerId, description),
              cluster.loadClientSigner(LIAR, epoch.getCrypto()));
      cluster.deliverMessage(
          0, new OrderingMessage.MemberRecordReport(epoch.getValidators().getEngine(), record));
    }

    cluster.commitInstruction();
  }

  /** Later versions refuse most of these records, but a log can hold them from before. */
  @Test
  void malformedDescriptionInACommittedRecordStopsNoOtherReplica(@TempDir Path directory)
      throws Exception {
    cluster.close();
    cluster = new ServerCluster(directory, ProtocolVersion.MEMBER_CHECKS - 1);
    Member observer = cluster.generateMember(NodeIds.listObserverIds(LIAR).getFirst(), 0);
    Member standby = cluster.generateMember(NodeIds.getStandbyId(LIAR), 0);
    for (int member : HONEST_MEMBERS) {
      cluster.startServer(member, ServerHooks.NONE);
    }
    cluster.commitInstruction();

    for (Member description : MalformedDescriptions.varyKeys(observer).subList(0, 2)) {
      commitObserver(description);
    }
    for (Member description :
        MalformedDescriptions.varyAddresses(cluster.getEpoch().getMember(LIAR))) {
      commitProposal(createProposal(cluster.getEpoch(), LIAR, description));
      // This is what a replica without progress does with its peers' client addresses.
      EpochChain epochs = cluster.callReplica(0, Replica::getEpochs).copy();
      assertThat(BoundaryFetcher.fetchFromAll(epochs, Set.of())).isTrue();
      assertThat(BoundaryFetcher.countBoundaryHolders(epochs)).isEqualTo(HONEST_MEMBERS.size());
    }
    Epoch epoch = cluster.getEpoch();
    Member learner =
        MalformedDescriptions.varyCertificate(cluster.generateMember(LIAR + 1, 1)).get(2);
    ObserverChange site =
        new ObserverChange(
            NodeIds.getStandbyId(LIAR), MalformedDescriptions.varyKeys(standby).getFirst());
    commitProposal(createProposal(epoch, LIAR + 1, learner).withObserverChanges(List.of(site)));

    restartAndCommit();
  }

  /** The latest version checks a record's keys and addresses, but not its certificates. */
  @Test
  void malformedCertificateInACommittedRecordStopsNoOtherReplica() throws Exception {
    int observerId = NodeIds.listObserverIds(LIAR).getFirst();
    Member observer = cluster.generateMember(observerId, 0);
    Member standby = cluster.generateMember(NodeIds.getStandbyId(LIAR), 0);
    for (int member : HONEST_MEMBERS) {
      cluster.startServer(member, ServerHooks.NONE);
    }
    cluster.commitInstruction();

    for (Member description : MalformedDescriptions.varyCertificate(observer).subList(0, 2)) {
      commitObserver(description);
    }
    for (Member description :
        MalformedDescriptions.varyCertificate(cluster.getEpoch().getMember(LIAR))) {
      commitProposal(createProposal(cluster.getEpoch(), LIAR, description));
    }
    Member learner =
        MalformedDescriptions.varyCertificate(cluster.generateMember(LIAR + 1, 1)).get(2);
    ObserverChange site =
        new ObserverChange(
            NodeIds.getStandbyId(LIAR), MalformedDescriptions.varyCertificate(standby).getFirst());
    commitProposal(
        createProposal(cluster.getEpoch(), LIAR + 1, learner).withObserverChanges(List.of(site)));

    restartAndCommit();
  }

  private void commitObserver(Member description) throws Exception {
    commitChange(
        replica -> {
          Epoch epoch = replica.getEpoch();
          ObserverChange change =
              new ObserverChange(NodeIds.listObserverIds(LIAR).getFirst(), description);
          return replica.submitMemberRecord(
              MemberRecord.sign(
                  epoch,
                  LIAR,
                  replica.getStatus().checkpoint().timestampMs(),
                  change,
                  cluster.loadClientSigner(LIAR, epoch.getCrypto())));
        });
  }

  /** Returns each message in which a peer can choose a description of {@code member}. */
  private List<PeerMessage> createCarriers(int member, List<Member> descriptions)
      throws InterruptedException {
    Epoch epoch = cluster.getEpoch();
    EngineId engine = epoch.getValidators().getEngine();
    List<PeerMessage> messages = new ArrayList<>();
    for (Member description : descriptions) {
      GovernanceProposal proposal = createProposal(epoch, member, description);
      GovernanceRecord forged =
          new GovernanceRecord(
              proposal,
              cluster
                  .signProposal(epoch, createProposal(epoch, 0, epoch.getMember(0)))
                  .signature());
      messages.add(new PeerMessage.ReadinessQuery(epoch.getNumber(), null, forged));
      messages.add(new OrderingMessage.GovernanceReport(engine, forged));
      // The fuzzer would have a signed record committed, which ends the liar's replica.
      if (member != LIAR) {
        messages.add(
            new PeerMessage.ReadinessQuery(
                epoch.getNumber(), null, cluster.signProposal(epoch, proposal)));
      }
    }
    return messages;
  }

  private static GovernanceProposal createProposal(Epoch epoch, int member, Member description) {
    Configuration current = epoch.getConfiguration();
    return new GovernanceProposal(
        current.number() + 1,
        Limits.MAX_COUNTER,
        List.of(new MemberChange(member, description)),
        List.of(),
        current.committeeCount(),
        current.parameters());
  }

  private void commitProposal(GovernanceProposal proposal) throws InterruptedException {
    Epoch epoch = cluster.getEpoch();
    GovernanceRecord record = cluster.signProposal(epoch, proposal);
    assertThat(record.findFault(epoch, 0)).isNull();
    commitChange(
        replica -> {
          replica.submitGovernance(record, _ -> {});
          return Optional.empty();
        });
  }

  /**
   * Repeats {@code submission}, which returns the cause of a refusal, until its epoch has ended.
   */
  private void commitChange(Function<Replica, Optional<String>> submission)
      throws InterruptedException {
    long number = cluster.getEpoch().getNumber();
    cluster.waitUntil(
        "epoch " + number + " ends",
        () ->
            cluster.callReplica(
                0,
                replica ->
                    replica.getEpoch().getNumber() > number
                        || submission.apply(replica).isPresent()));
    for (int member : HONEST_MEMBERS) {
      cluster.waitUntil(
          "replica " + member + " has the boundary of epoch " + number,
          () -> cluster.callReplica(member, Replica::getEpoch).getNumber() > number);
    }
  }

  /** What the replicas have stored must not stop their next start. */
  private void restartAndCommit() throws IOException, InterruptedException {
    HONEST_MEMBERS.forEach(cluster::stopServer);
    for (int member : HONEST_MEMBERS) {
      cluster.startServer(member, ServerHooks.NONE);
    }
    cluster.commitInstruction();
  }
}
