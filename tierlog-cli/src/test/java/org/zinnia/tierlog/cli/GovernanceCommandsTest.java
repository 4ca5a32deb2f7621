package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Runs the procedures of docs/governance.md on replicas with real sockets, keys and disks. */
@Timeout(180)
class GovernanceCommandsTest {
  @TempDir Path directory;
  private GovernanceCluster cluster;
  private ClientContext context;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    context = createContext();
  }

  @AfterEach
  void stopCluster() {
    context.close();
    cluster.close();
  }

  @Test
  void aMemberJoinsAndAnotherIsRemoved() throws Exception {
    TierlogClient founder = connect(context, 0);
    Receipt first = pay(founder, 0, 1).join();
    Signer removedKey = cluster.readClientKey(1);

    cluster.generateKeys(4);
    assertThatThrownBy(() -> cluster.startReplica(4))
        .hasMessage(
            "configuration 0 has no member 4; a new member starts once the record that adds it is in effect");
    cluster.applyChanges("--add-member " + cluster.getKeyDirectory(4) + "/member.json");
    cluster.startReplica(4);
    cluster.waitUntilActive(4);

    assertThat(founder.getBalance(new AccountId(4, 0)).join().amount())
        .isEqualTo(GovernanceCluster.OPENING_BALANCE);
    assertThatThrownBy(() -> founder.getBalance(new AccountId(5, 0)).join())
        .hasRootCauseMessage("member is 5, expected 0 to 4");
    cluster.applyChanges("--remove-member 1 --parameter resend_timeout_ms=1200");
    // The quorum now needs the new member's votes.
    cluster.stopReplica(2);

    try (ClientContext fresh = createContext()) {
      TierlogClient joined = connect(fresh, 4);
      Receipt last = pay(joined, 4, 0).join();
      assertThat(joined.getOutcome(last.getIndex()).join()).isEqualTo(Outcome.SETTLED);
      assertThat(joined.getOutcome(pay(joined, 4, 1).join().getIndex()).join())
          .isEqualTo(Outcome.UNKNOWN_ACCOUNT);
      assertThat(fresh.getEpochs().getLatestEpoch().getParameters().resendTimeoutMs())
          .isEqualTo(1200);
      assertThatThrownBy(() -> fresh.newClient(1, removedKey))
          .hasMessage("member 1 has been removed");
      verifyOffline(first, last);
    }
    try (ClientContext stale = createContext()) {
      TierlogClient removed = stale.newClient(1, removedKey).createStatusClient();
      assertThatThrownBy(() -> removed.fetchReplicaStatus(0, 30_000).join())
          .hasMessageContaining("UNAUTHENTICATED");
    }

    cluster.stopReplica(1);
    assertThatThrownBy(() -> cluster.startReplica(1)).hasMessage("member 1 has been removed");
    assertThat(
            cluster
                .runGovernance("show", "--json")
                .parseJson()
                .at("/members/1/state")
                .stringValue())
        .isEqualTo("removed");
  }

  @Test
  void clientsAndAnEmptyDiskFollowTheRotationOfEveryReplicaKey() throws Exception {
    TierlogClient client = connect(context, 0);
    Receipt first = pay(client, 0, 1).join();
    for (int member = 0; member < 4; member++) {
      CompletableFuture<Receipt> concurrent = pay(client, 0, 1);
      cluster.updateMember(member, "--rotate replica");
      assertThat(concurrent.join().getIndex()).isEqualTo(1 + member);
      cluster.waitUntilActive(member);
    }

    cluster.stopReplica(3);
    FileTrees.deleteTree(cluster.getDataDirectory(3));
    cluster.startReplica(3);
    cluster.waitUntilActive(3);
    cluster.stopReplica(0);

    try (ClientContext fresh = createContext()) {
      verifyOffline(first, pay(connect(fresh, 1), 1, 0).join());
    }
  }

  @Test
  void onceEveryAddressHasChangedABootstrapAddressLeadsToTheCluster() throws Exception {
    TierlogClient client = connect(context, 0);
    Address last = null;
    for (int member = 0; member < 4; member++) {
      last = cluster.findFreeAddress();
      cluster.updateMember(
          member, "--peer-address " + cluster.findFreeAddress() + " --client-address " + last);
      assertThat(pay(client, 0, 1).join().getIndex()).isEqualTo(member);
    }
    cluster.stopReplica(1);
    FileTrees.deleteTree(cluster.getDataDirectory(1));

    cluster.startReplica(1, last);

    cluster.waitUntilActive(1);
    assertThat(cluster.runGovernance("show", "").err()).contains("pass --bootstrap");
    assertThat(cluster.runGovernance("show", "--bootstrap " + last).assertSuccess().out())
        .contains("configuration 4");
  }

  @Test
  void aClientKeyKeepsWorkingWhileItsPredecessorIsRevoked() throws Exception {
    TierlogClient revoked = context.newClient(0, cluster.readClientKey(0)).createStatusClient();
    cluster.updateMember(0, "--rotate client");
    TierlogClient client = connect(context, 0);
    pay(client, 0, 1).join();

    cluster.updateMember(0, "--retire-client-keys");

    assertThat(pay(client, 0, 1).join().getIndex()).isOne();
    cluster.waitUntilActive(0);
    assertThatThrownBy(() -> revoked.fetchReplicaStatus(0, 30_000).join())
        .hasMessageContaining("UNAUTHENTICATED");
  }

  @Test
  void onlyAQuorumOfSignaturesOfTheNextConfigurationIsSubmitted() {
    Path proposal = cluster.propose("--parameter bundle_linger_ms=60");
    Path rival = cluster.propose("--parameter bundle_linger_ms=70");
    String rivalSignatures = cluster.sign(rival, List.of(0, 1, 2));
    String twoSignatures = cluster.sign(proposal, List.of(0, 1));

    cluster
        .submit(0, proposal, twoSignatures + " " + twoSignatures)
        .assertInvalidInput("has 2 signatures, expected at least 3");
    cluster
        .submit(0, proposal, rivalSignatures)
        .assertInvalidInput("is not member 0's signature of this proposal");
    cluster
        .runGovernance("propose", "--out %s/p --remove-member 0".formatted(directory))
        .assertInvalidInput("member count is 3");
    cluster
        .runGovernance("propose", "--out %s/p --parameter speed=1".formatted(directory))
        .assertInvalidInput("unknown parameter speed");
    cluster
        .runGovernance("propose", "--out %s/p --parameter round_trip_ms=0".formatted(directory))
        .assertInvalidInput("roundTripMs is 0");
    assertThat(cluster.runGovernance("show", proposal.toString()).assertSuccess().out())
        .contains("bundle_linger_ms: 50 -> 60");

    String signatures = twoSignatures + " " + cluster.sign(proposal, List.of(3));
    String result = cluster.submit(0, proposal, signatures).assertSuccess().out();

    assertThat(cluster.submit(1, proposal, signatures).assertSuccess().out())
        .isEqualTo(result)
        .contains("configuration 1 is in effect");
    cluster.submit(0, rival, rivalSignatures).assertInvalidInput("the next one is 2");
  }

  private ClientContext createContext() {
    return new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1);
  }

  private TierlogClient connect(ClientContext owner, int member) throws IOException {
    return owner.newClient(member, cluster.readClientKey(member)).connect().join();
  }

  private static CompletableFuture<Receipt> pay(TierlogClient client, int payer, int payee) {
    return client
        .submit(
            new Transfer(new AccountId(payer, 0), new AccountId(payee, 0), 1, Bytes.EMPTY)
                .toBytes())
        .receipt();
  }

  private void verifyOffline(Receipt... receipts) {
    ReceiptVerifier verifier = new ReceiptVerifier(cluster.getGenesis(), GovernanceCluster.CRYPTO);
    for (Receipt receipt : List.of(receipts).reversed()) {
      assertThat(verifier.verifyReceipt(receipt.toFile()).getIndex()).isEqualTo(receipt.getIndex());
    }
  }
}
