package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.FakeHorizons;

/** Bug 1394: a recovery plan has dropped two runs of one stream, and the log is pruned. */
class PrunedFillerTest extends ClientCommandsTestBase {
  @Override
  FakeCluster createCluster() throws Exception {
    return FakeCluster.createWithRetention(3600);
  }

  @BeforeEach
  void dropTwoRuns() {
    var backup = cluster.copyLog();
    assertExit(submit("--stream 7 --token-file @first @a"), 0, "0:7:0 saved");
    assertExit(submit("--stream 7 --token-file @second @b"), 0, "0:7:1 saved");
    cluster.resumeLog(backup, 7, 0);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 1394: a pruned empty instruction cannot be told from the run's own",
      withExceptions = AssertionError.class)
  void aRunWhoseIdentifierAnotherRunHasFilledReportsAConflict() {
    submit("--token-file @second @b");
    FakeHorizons.pruneAllReplicas(cluster);

    assertThat(submit("--token-file @first @a").out()).contains("0:7:0 conflict");
  }
}
