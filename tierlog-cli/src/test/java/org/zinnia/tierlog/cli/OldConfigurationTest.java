package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** Bug 52: a new client knows only the genesis, and must not take that for the latest. */
@Timeout(180)
class OldConfigurationTest {
  @TempDir Path directory;
  @AutoClose private GovernanceCluster cluster;
  @AutoClose private ClientContext context;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new GovernanceCluster(directory);
    context = new ClientContext(cluster.getGenesis(), GovernanceCluster.CRYPTO, 1);
  }

  @Test
  void aRotatedKeyIsNotCalledInvalidWhileNoReplicaAnswers() throws IOException {
    cluster.updateMember(1, "--rotate client");
    IntStream.range(0, 4).forEach(cluster::stopReplica);

    CommandResult read =
        CommandResult.runCommand(
            "read --timeout-s 1 --genesis %s --member 1 --key %s/client.key",
            cluster.getGenesisFile(), cluster.getKeyDirectory(1));

    assertThat(read.err()).contains("too few replicas");
    assertThat(read.exitCode()).isEqualTo(ExitCodes.FAILURE);
  }

  @Test
  void aGenesisKeyThatIsListedAgainWithAnotherIndexSubmits() throws IOException {
    Signer genesisKey = cluster.readClientKey(1);
    Path descriptor = directory.resolve("relisted.json");
    cluster.updateMember(1, "--rotate client --retire-client-keys");
    Member member =
        cluster
            .getGenesis()
            .members()
            .get(1)
            .withClientKeys(
                List.of(cluster.readClientKey(1).getPublicKey(), genesisKey.getPublicKey()));
    Signer voteKey =
        GovernanceCluster.CRYPTO
            .bls()
            .createSigner(
                KeyFile.read(cluster.getKeyDirectory(1).resolve("vote.key"), KeyFile.Kind.VOTE));
    MemberDescriptorFile.write(descriptor, MemberDescriptor.sign(member, voteKey));
    cluster.applyChanges("--update-member 1=" + descriptor);

    TierlogClient client = context.newClient(1, genesisKey).connect().join();

    assertThat(client.submit(Bytes.EMPTY).receipt().join().getIndex()).isZero();
  }
}
