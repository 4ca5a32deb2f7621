package org.zinnia.tierlog.cli;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.FakeCluster;
import org.zinnia.tierlog.client.FakeLog;

/** Bug 264: member 0 has ended the epoch in which the other members' backups end. */
class IgnoredMemberTest extends ClientCommandsTestBase {
  @Override
  FakeCluster createCluster() throws Exception {
    return FakeCluster.createWithLongTimeouts();
  }

  @Test
  void aPlanIsDraftedAndShownWithoutTheBoundaryOfAnIgnoredMember() throws Exception {
    FakeLog backup = cluster.copyLog();
    cluster.endEpoch();
    cluster.restoreLog(backup, 1);
    String options =
        "--genesis @genesis.json --member 0 --key @client.key --give-up-from-index 0 --ignore-member 0 --give-up-height 100";

    // The members that a command asks are random.
    for (int attempt = 0; attempt < 4; attempt++) {
      assertExit(execute("recovery propose " + options + " --out @plan-" + attempt), 0, "");
      assertExit(execute("recovery show " + options + " @plan-" + attempt), 0, "");
    }
  }

  /** Bug 470: a lying proposer writes the same plan for an intact member that is offline. */
  @Test
  void showRefusesAPlanThatListsAnOfflineMemberAsLost() throws Exception {
    String options =
        " --genesis @genesis.json --member 0 --key @client.key --give-up-from-index 0 ";
    assertExit(execute("recovery propose" + options + "--out @plan"), 0, "");

    cluster.stopReplica(3);

    assertExit(execute("recovery show" + options + "@plan"), 2, "members [3] do not answer");
  }

  /** Bug 333. */
  @Test
  void everyStepRefusesUnlessItNamesTheOfflineMember() throws Exception {
    cluster.stopReplica(3);
    String options =
        " --genesis @genesis.json --member 0 --key @client.key --give-up-from-index 0 ";

    assertExit(
        execute("recovery propose" + options + "--out @plan"), 2, "members [3] do not answer");
    assertExit(
        execute("recovery propose" + options + "--ignore-member 3 --out @plan"), 0, "members [3]");

    for (String command :
        List.of("show%s@plan", "sign%s--out @signature @plan", "submit%s@plan @signature")) {
      assertExit(
          execute("recovery " + command.replace("%s", options)),
          2,
          "was proposed with --ignore-member 3");
    }
    assertExit(execute("recovery show" + options + "--ignore-member 3 @plan"), 0, "members [3]");
  }
}
