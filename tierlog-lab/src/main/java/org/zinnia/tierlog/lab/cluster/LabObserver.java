package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.protocol.cluster.CommitteeAssignment;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Combines the replicas' own views into the status and the roles of a lab. */
public final class LabObserver {
  /** How many replicas every host asks for the roles. Asking all would be all-to-all traffic. */
  private static final int REFERENCE_REPLICA_COUNT = 5;

  private final LabDirectory lab;
  private @Nullable EpochChain epochs;

  public LabObserver(LabDirectory lab) {
    this.lab = lab;
  }

  public LabStatus readStatus() throws IOException {
    Map<Boolean, List<ReplicaObservation>> byKind =
        observeNodes().stream()
            .collect(Collectors.partitioningBy(node -> NodeIds.isObserver(node.member())));
    List<ReplicaObservation> observations = Objects.requireNonNull(byKind.get(false));
    Optional<ClusterRoles> roles = deriveRoles(observations);
    Optional<ReplicaReport> latest =
        observations.stream()
            .flatMap(observation -> Stream.ofNullable(observation.report()))
            .max(ReplicaReport.BY_PROGRESS);
    List<List<Integer>> committees = latest.map(this::assignCommittees).orElse(List.of());
    Map<Integer, Integer> laneByMember = new HashMap<>();
    for (int lane = 0; lane < committees.size(); lane++) {
      for (int member : committees.get(lane)) {
        laneByMember.put(member, lane);
      }
    }
    return new LabStatus(
        roles.map(ClusterRoles::epoch).orElse(null),
        roles.map(ClusterRoles::topLayerLeader).orElse(null),
        roles.map(ClusterRoles::laneLeaders).orElse(List.of()),
        latest.map(ReplicaReport::suspendedLanes).orElse(List.of()),
        observations.stream()
            .map(replica -> describeReplica(replica, laneByMember.get(replica.member())))
            .toList(),
        Objects.requireNonNull(byKind.get(true)).stream()
            .map(node -> describeReplica(node, null))
            .map(
                row ->
                    new LabStatus.Observer(
                        row.member(), row.pid(), row.state(), row.logSize(), row.logRoot()))
            .toList());
  }

  /**
   * Observes every process under its node id, so that a promoted secondary site is its member's
   * replica.
   */
  private List<ReplicaObservation> observeNodes() throws IOException {
    List<Integer> observers = lab.listObservers();
    List<ReplicaObservation> sites =
        observeReplicas(Stream.concat(lab.getMembers().stream(), observers.stream()).toList());
    if (observers.stream().noneMatch(NodeIds::isStandby)) {
      return sites;
    }

    Configuration configuration =
        fetchConfiguration(
            sites.stream()
                .flatMap(site -> Stream.ofNullable(site.report()))
                .mapToLong(ReplicaReport::epoch)
                .max()
                .orElse(0));
    return sites.stream()
        .map(
            site ->
                new ReplicaObservation(
                    configuration.getNodeId(site.member()),
                    site.pid(),
                    site.state(),
                    site.report()))
        .sorted(Comparator.comparingInt(ReplicaObservation::member))
        .toList();
  }

  /**
   * Returns the present roles. With several hosts it asks the same few replicas wherever it runs,
   * so that hosts that call it at the same time get the same answer.
   *
   * @throws IOException if no replica reports
   */
  public ClusterRoles readRoles() throws IOException {
    List<Integer> members = lab.getMembers();
    int groupSize = lab.hasSeveralHosts() ? REFERENCE_REPLICA_COUNT : members.size();
    for (int start = 0; start < members.size(); start += groupSize, groupSize *= 4) {
      Optional<ClusterRoles> roles =
          deriveRoles(
              observeReplicas(members.subList(start, Math.min(members.size(), start + groupSize))));
      if (roles.isPresent()) {
        return roles.get();
      }
    }
    throw new IOException(
        "the roles are unknown: no replica of the lab in " + lab.getRoot() + " reports its status");
  }

  private List<ReplicaObservation> observeReplicas(List<Integer> members) throws IOException {
    List<ReplicaObservation> observations = new ArrayList<>();
    List<Integer> remoteMembers = new ArrayList<>();
    for (int member : members) {
      if (lab.hasSeveralHosts() && !lab.getReplica(member).isLocal()) {
        remoteMembers.add(member);
      } else {
        observations.add(ReplicaObservation.observeLocal(lab, member));
      }
    }
    if (!remoteMembers.isEmpty()) {
      observations.addAll(RemoteStatus.queryReplicas(lab, remoteMembers));
    }
    observations.sort(Comparator.comparingInt(ReplicaObservation::member));
    return observations;
  }

  private Optional<ClusterRoles> deriveRoles(List<ReplicaObservation> observations) {
    Map<Integer, ReplicaReport> reports = new HashMap<>();
    for (ReplicaObservation observation : observations) {
      observation
          .findCurrentReport()
          .ifPresent(report -> reports.put(observation.member(), report));
    }
    return reports.values().stream()
        .max(ReplicaReport.BY_PROGRESS)
        .map(latest -> createRoles(latest, reports));
  }

  /** A lane's own members learn of a new leader first, so their word is preferred. */
  private ClusterRoles createRoles(ReplicaReport latest, Map<Integer, ReplicaReport> reports) {
    List<List<Integer>> committees = assignCommittees(latest);
    List<Integer> laneLeaders =
        IntStream.range(0, committees.size())
            .mapToObj(
                lane ->
                    committees.get(lane).stream()
                        .flatMap(member -> Stream.ofNullable(reports.get(member)))
                        .filter(report -> report.epoch() == latest.epoch() && report.isActive())
                        .max(ReplicaReport.BY_PROGRESS)
                        .orElse(latest)
                        .laneLeaders()
                        .get(lane))
            .toList();
    return new ClusterRoles(
        latest.epoch(),
        latest.topLayerLeader(),
        laneLeaders,
        committees,
        latest.laneOrderedBytes());
  }

  private List<List<Integer>> assignCommittees(ReplicaReport report) {
    Configuration configuration =
        report.epoch() == 0
            ? Configuration.createFirst(lab.getGenesis())
            : fetchConfiguration(report.epoch());
    return CommitteeAssignment.assignCommittees(configuration, report.epochSeed());
  }

  /**
   * Returns the latest known configuration if no replica shows the boundaries up to {@code epoch}.
   */
  private synchronized Configuration fetchConfiguration(long epoch) {
    if (epochs == null) {
      epochs = new EpochChain(Epoch.createFirst(lab.getGenesis(), Crypto.createNative()));
    }
    EpochChain chain = epochs;
    BoundaryFetcher.fetchUntil(chain, _ -> chain.getLatestEpoch().getNumber() >= epoch);
    return chain.getEpoch(Math.min(epoch, chain.getLatestEpoch().getNumber())).getConfiguration();
  }

  private static LabStatus.Replica describeReplica(
      ReplicaObservation observation, @Nullable Integer committee) {
    ReplicaReport report = observation.report();
    return new LabStatus.Replica(
        observation.member(),
        observation.pid(),
        observation.state(),
        committee,
        report == null ? null : report.checkpoint().logSize(),
        report == null ? null : report.checkpoint().logRoot().toHex());
  }
}
