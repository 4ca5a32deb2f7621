package org.zinnia.tierlog.cli;

import org.junit.jupiter.api.Test;

/** Bug 200: a fresh checkpoint can be missing for other reasons than a stopped log. */
class AuditEndTest extends ClientCommandsTestBase {
  @Test
  void anAuditIsRefusedIfTheLogCommitsButNoCheckpointVerifies() {
    cluster.refuseAllCalls();

    assertExit(
        execute("audit --genesis @genesis.json --key @client.key --replica 0"),
        1,
        "the log commits, but no fresh checkpoint verifies");
  }
}
