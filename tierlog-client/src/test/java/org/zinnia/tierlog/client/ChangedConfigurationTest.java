package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/** Bug 52: governance has changed what the genesis says, before the client starts. */
class ChangedConfigurationTest extends ClientTestBase {
  @Test
  void theDefaultStreamsIncludeThoseOfEveryEarlierRun() {
    Parameters parameters = cluster.getGenesis().parameters();
    orderRecord(IntStream.range(8, 12).mapToObj(this::createMember).toList(), 2, parameters);
    Bytes signature = Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES]);
    IntStream.range(8, 12)
        .forEach(id -> cluster.getLog().endEpoch(new Promotion(id, 0, new Nonce(1, 2), signature)));
    orderRecord(List.of(), 3, parameters);
    orderRecord(List.of(), 2, parameters);
    cluster.setRefusingBundles(true);
    TierlogClient client = newClient().connect().join();

    assertThat(client.retryAll(Map.of(FakeCluster.createToken("0:2:0"), Bytes.EMPTY))).hasSize(1);
  }

  @Test
  void aNewClientLingersAsTheLatestConfigurationSays() throws Exception {
    Parameters parameters =
        new Parameters(1000, 1000, 1000, 20_000, 20_000, 60_000, 500, 8 << 20, 3_600_000, "");
    orderRecord(List.of(), 2, parameters);
    TierlogClient client = connectFifoClient();
    long startMs = ClusterAccess.getNowMs();

    for (int count = 0; count < 8; count++) {
      saveText(client, "a");
    }

    assertThat(ClusterAccess.getNowMs() - startMs).isGreaterThan(4L * parameters.bundleLingerMs());
  }

  /** Bug 490: the state before the join has the same log size, so it passes the floor. */
  @Test
  void aStateFromBeforeAMemberJoinedDoesNotAnswerForItsAccounts() throws Exception {
    int member = FakeCluster.MEMBER_COUNT;
    orderRecord(List.of(createMember(member)), 2, cluster.getGenesis().parameters());
    TierlogClient client = newClient().setStreams(0, 0).connect().join();
    getOwnReplica().behavior = FakeReplica.Behavior.STALE;

    assertThat(client.getBalance(new AccountId(member, 0)).get().amount()).isOne();
  }

  private MemberChange createMember(int id) {
    Bytes secret = FakeCluster.createHash("member " + id).toBytes();
    BlsScheme bls = FakeCluster.CRYPTO.bls();
    Address address = cluster.getGenesis().members().getFirst().clientAddress();
    return new MemberChange(
        id,
        new Member(
            "bank-" + id,
            "east",
            address,
            address,
            bls.createSigner(secret).getPublicKey(),
            bls.provePossession(secret),
            secret,
            secret.slice(0, 8),
            List.of(secret),
            1,
            0));
  }

  private void orderRecord(List<MemberChange> changes, int committeeCount, Parameters parameters) {
    Epoch epoch = cluster.getLog().getLatest().epoch;
    GovernanceProposal proposal =
        new GovernanceProposal(
            epoch.getConfiguration().number() + 1,
            1_000_000,
            changes,
            List.of(),
            committeeCount,
            parameters);
    Bytes message = proposal.createMessage(epoch.getClusterId());
    Map<Integer, Bytes> signatures =
        IntStream.range(0, FakeCluster.MEMBER_COUNT)
            .boxed()
            .collect(
                Collectors.toMap(id -> id, id -> FakeCluster.getKeys(id).vote().sign(message)));
    cluster.getLog().endEpoch(GovernanceRecord.assemble(epoch, proposal, signatures));
  }
}
