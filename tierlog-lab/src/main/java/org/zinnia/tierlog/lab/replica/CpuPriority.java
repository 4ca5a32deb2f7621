package org.zinnia.tierlog.lab.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.tierlog.replica.ReplicaStatus;

/**
 * Gives leaders a larger share of a saturated machine. Linux divides it equally among sessions, and
 * each replica has its own. A leader, which needs several times the mean, would thus be deposed in
 * every burst of load. See journal/packed-machine.md.
 */
final class CpuPriority {
  private static final Path SESSION_NICE_FILE = Path.of("/proc/self/autogroup");

  // A difference of 5 is a factor of 3 in the share.
  private static final int TOP_LAYER_LEADER_NICE = 0;
  private static final int LANE_LEADER_NICE = 5;
  private static final int FOLLOWER_NICE = 10;

  private final int member;
  private int appliedNice;

  CpuPriority(int member) {
    this.member = member;
  }

  void followRole(ReplicaStatus status) {
    int nice = selectNice(status);
    if (nice != appliedNice) {
      try {
        Files.writeString(SESSION_NICE_FILE, Integer.toString(nice));
        appliedNice = nice;
      } catch (IOException _) {
        // Without root, the kernel accepts ten changes a second. The next call tries again.
      }
    }
  }

  private int selectNice(ReplicaStatus status) {
    if (status.topLayerLeader() == member) {
      return TOP_LAYER_LEADER_NICE;
    }
    return status.laneLeaders().get(status.lane()) == member ? LANE_LEADER_NICE : FOLLOWER_NICE;
  }
}
