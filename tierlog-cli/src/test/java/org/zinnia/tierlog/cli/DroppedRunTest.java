package org.zinnia.tierlog.cli;

import org.junit.jupiter.api.Test;

/** Bug 1264: a recovery plan has dropped two runs of {@code submit} that share a stream. */
class DroppedRunTest extends ClientCommandsTestBase {
  @Test
  void aTokenFileRepeatsItsRunWithoutTheEarlierOne() {
    var backup = cluster.copyLog();
    assertExit(submit("--stream 7 --token-file @first @a"), 0, "0:7:0 saved");
    assertExit(submit("--stream 7 --token-file @second @b"), 0, "0:7:1 saved");
    cluster.resumeLog(backup, 7, 0);

    assertExit(submit("--retry 0:7:1:0000000000000001 @b"), 2, "would leave a gap");
    assertExit(submit("--token-file @second @b"), 0, "0:7:1 saved at index 1");
    assertExit(submit("--token-file @second @b"), 0, "0:7:1 saved at index 1");
    assertExit(submit("--token-file @first @a"), 1, "0:7:0 conflict");
  }
}
