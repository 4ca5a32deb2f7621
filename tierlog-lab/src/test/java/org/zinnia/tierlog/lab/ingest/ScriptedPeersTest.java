package org.zinnia.tierlog.lab.ingest;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.LabCreator;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Crypto;

class ScriptedPeersTest {
  /** Five rounds can be unread. The sixth is a margin. */
  private static final int ROUND_COUNT = 6;

  @TempDir Path directory;

  @Test
  void noBatchOfTheDefaultLoadIsDroppedWhileTheReplicaReadsNothing() throws IOException {
    IngestOptions options =
        new IngestOptions(directory, null, 1, null, 1, 1, 300, 300, 100, 400, 1.2, List.of());
    LabDirectory lab = LabCreator.createLab(directory, IngestBench.createLabOptions(options));
    Epoch epoch = Epoch.createFirst(lab.getGenesis(), Crypto.createNative());
    int member = ScriptedPeers.selectFollower(epoch);
    ScriptedLog log = new ScriptedLog(lab, epoch, member);

    try (RoundSource rounds = new RoundSource(lab, epoch, options, log);
        ScriptedPeers peers = new ScriptedPeers(lab, epoch, member, log)) {
      for (int index = 0; index < ROUND_COUNT; index++) {
        assertThatCode(() -> peers.sendRound(rounds.takeRound(true))).doesNotThrowAnyException();
      }
    }
  }
}
