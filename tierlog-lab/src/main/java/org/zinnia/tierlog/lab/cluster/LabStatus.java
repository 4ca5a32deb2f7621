package org.zinnia.tierlog.lab.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of {@code lab status}. The epoch and the roles are absent if no replica reports. */
public record LabStatus(
    @Nullable Long epoch,
    @Nullable Integer topLayerLeader,
    List<Integer> laneLeaders,
    List<Integer> suspendedLanes,
    List<Replica> replicas,
    List<Observer> observers) {

  /** An observer, or the site of a member that does not vote. */
  public record Observer(
      int id,
      @Nullable Long pid,
      ReplicaState state,
      @Nullable Long logSize,
      @Nullable String logRoot) {}

  /** The log's size and root are the last that the replica reported, and null if it never did. */
  public record Replica(
      int member,
      @Nullable Long pid,
      ReplicaState state,
      @Nullable Integer committee,
      @Nullable Long logSize,
      @Nullable String logRoot) {}
}
