package org.zinnia.tierlog.cli;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.protocol.crypto.KeyFile;

/** Bug 471: every replica reports a trusted disk as soon as it has received the plan. */
class RecoverySubmitTest extends ClientCommandsTestBase {
  private static final String OPTIONS =
      " --genesis @genesis.json --member 0 --key @client.key --give-up-from-index 0 ";

  private String submitCommand = "recovery submit" + OPTIONS + "@plan";

  @Override
  FakeCluster createCluster() throws Exception {
    return FakeCluster.createWithLongTimeouts();
  }

  @BeforeEach
  void signPlan() throws Exception {
    assertExit(execute("recovery propose" + OPTIONS + "--out @plan"), 0, "");
    for (int member = 0; member < 6; member++) {
      KeyFile.write(
          directory.resolve("vote-" + member),
          KeyFile.Kind.VOTE,
          FakeCluster.getVoteSecret(member));
      assertExit(
          execute(
              "recovery sign --genesis @genesis.json --member %d --key @vote-%d --give-up-from-index 0 --out @signature-%d @plan"
                  .formatted(member, member, member)),
          0,
          "signed");
      submitCommand += " @signature-" + member;
    }
  }

  @Test
  void succeedsOnceItsNonceHasCommitted() {
    assertExit(execute(submitCommand), 0, "the log has resumed");
  }

  @Test
  void failsIfTheLogCommitsNoNonce() {
    cluster.stopLog();

    assertExit(execute(submitCommand + " --timeout-s 3"), 1, "no proof of freshness");
  }
}
