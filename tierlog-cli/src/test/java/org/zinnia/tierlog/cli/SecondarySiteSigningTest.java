package org.zinnia.tierlog.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.KeyFile;

@Timeout(180)
class SecondarySiteSigningTest {
  /** Bug 650. */
  @Test
  void thePrimarySitesVoteKeyApprovesWhileTheSecondarySiteVotes(@TempDir Path directory)
      throws Exception {
    try (FakeCluster cluster = FakeCluster.createWithLongTimeouts()) {
      cluster.addSecondarySite(1);
      cluster.switchSite(1);
      GenesisFile.write(directory.resolve("genesis.json"), cluster.getGenesis());
      KeyFile.write(directory.resolve("vote.key"), KeyFile.Kind.VOTE, FakeCluster.getVoteSecret(1));

      CommandResult.runCommand(
              "governance propose --genesis %s/genesis.json --remove-secondary-site 1 --out %1$s/proposal.json",
              directory)
          .assertSuccess();
      CommandResult.runCommand(
              "governance sign --genesis %s/genesis.json --member 1 --key %1$s/vote.key --out %1$s/signature.json %1$s/proposal.json",
              directory)
          .assertSuccess();
    }
  }
}
