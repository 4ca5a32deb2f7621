package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/**
 * Tells a few neighbours which committed batches this replica holds. A replica whose relay parent
 * is dead or lying learns from them what it lacks, and who nearby has it.
 */
public final class TipGossip {
  /** The distances to the neighbours, each way, on a ring that keeps each region together. */
  private static final List<Integer> NEIGHBOR_OFFSETS = List.of(1, 4, 13);

  private final Outbox outbox;
  private final Epoch epoch;
  private final List<Lane> lanes;
  private final Set<Integer> neighbors = new LinkedHashSet<>();
  private final long[] announcedHeights;
  private final Deadline nextAnnouncement;

  public TipGossip(StepClock clock, Outbox outbox, Epoch epoch, List<Lane> lanes) {
    this.outbox = outbox;
    this.epoch = epoch;
    this.lanes = lanes;
    this.announcedHeights = new long[lanes.size()];
    this.nextAnnouncement = new Deadline(clock);

    // The candidates' order is a shuffle that no member chooses, so nobody picks its neighbours.
    List<Integer> shuffled = epoch.getValidators().getCandidates(0);
    List<Integer> ring =
        Stream.concat(shuffled.stream(), epoch.getValidators().getMembers().stream())
            .distinct()
            .sorted(Comparator.comparing(member -> epoch.getMember(member).region()))
            .toList();
    int index = ring.indexOf(outbox.getSelf());
    for (int offset : NEIGHBOR_OFFSETS) {
      neighbors.add(ring.get(Math.floorMod(index + offset, ring.size())));
      neighbors.add(ring.get(Math.floorMod(index - offset, ring.size())));
    }
    neighbors.remove(outbox.getSelf());
  }

  public boolean isNeighbor(int member) {
    return neighbors.contains(member);
  }

  /**
   * Announces the lanes that have advanced, at most once in a block interval. A lane leader
   * announces nothing, since it has no capacity for answers.
   */
  public void poll() {
    if (!nextAnnouncement.hasExpired()
        || lanes.get(epoch.getLane(outbox.getSelf())).getLeader() == outbox.getSelf()) {
      return;
    }

    List<QuorumCertificate> commits = new ArrayList<>();
    for (Lane lane : lanes) {
      QuorumCertificate commit = lane.getHighestHeldCommit();
      if (commit != null && commit.getCommitted().height() != announcedHeights[lane.getIndex()]) {
        announcedHeights[lane.getIndex()] = commit.getCommitted().height();
        commits.add(commit);
      }
    }
    if (!commits.isEmpty()) {
      nextAnnouncement.restart(epoch.getParameters().blockIntervalMs());
      outbox.multicast(
          neighbors, new DisseminationMessage.LaneTips(epoch.getValidators().getEngine(), commits));
    }
  }
}
