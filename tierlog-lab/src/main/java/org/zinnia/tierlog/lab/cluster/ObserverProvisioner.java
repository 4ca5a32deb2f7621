package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.ObserverAdmin;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/**
 * Gives a running lab its observers and secondary sites, by the records that banks would order.
 * Each has a directory like a replica's, and gets its config last, so an interrupted run can be
 * repeated.
 */
public final class ObserverProvisioner {
  /** Their descriptors fit in one proposal. */
  private static final int MAX_SITES_PER_PROPOSAL = 30;

  private static final int TIMEOUT_MS = 300_000;

  private final LabDirectory lab;
  private final List<Integer> missingIds;

  /**
   * Observer {@code i} belongs to member {@code i % n}, and the first {@code standbyCount} members
   * have a secondary site.
   */
  public ObserverProvisioner(LabDirectory lab, int observerCount, int standbyCount)
      throws IOException {
    int memberCount = lab.getMemberCount();
    Checks.checkRange(
        "--observers", observerCount, 0, (long) NodeIds.MAX_OBSERVERS_PER_MEMBER * memberCount);
    Checks.checkRange("--standbys", standbyCount, 0, memberCount);
    Checks.checkArgument(
        observerCount + standbyCount == 0 || !lab.hasSeveralHosts(),
        "--observers and --standbys need a lab on one machine");

    List<Integer> existingIds = lab.listObservers();
    this.lab = lab;
    this.missingIds =
        IntStream.concat(
                IntStream.range(0, standbyCount).map(NodeIds::getStandbyId),
                IntStream.range(0, observerCount)
                    .map(
                        index ->
                            NodeIds.listObserverIds(index % memberCount).get(index / memberCount)))
            .boxed()
            .filter(id -> !existingIds.contains(id))
            .toList();
  }

  public int getMissingCount() {
    return missingIds.size();
  }

  /** Has the configuration list the missing ones, and writes their configs. It starts none. */
  public void provisionObservers() throws IOException {
    List<ObserverChange> changes = new ArrayList<>();
    for (int id : missingIds) {
      changes.add(new ObserverChange(id, readOrGenerateKeys(id)));
    }

    try (LabClients clients = LabClients.open(lab, 1)) {
      Checks.checkState(
          BoundaryFetcher.fetchFromQuorum(clients.getEpochs()),
          "no quorum of the lab states its configuration");
      for (List<ObserverChange> sites :
          changes.stream()
              .filter(change -> NodeIds.isStandby(change.id()))
              .gather(Gatherers.windowFixed(MAX_SITES_PER_PROPOSAL))
              .toList()) {
        registerSites(clients, sites);
      }
      // Records of different members share a boundary.
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        lab.getMembers().stream()
            .map(
                member ->
                    CompletableFuture.runAsync(
                        () -> authorizeObservers(clients, member, changes), threads))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }

    for (int id : missingIds) {
      ReplicaDirectory replica = LabDirectory.resolveReplica(lab.getRoot(), id);
      new ReplicaConfig(
              id,
              replica.root().relativize(lab.getGenesisFile()),
              replica.root().relativize(replica.getKeyDirectory()),
              selectDataDirectory(id))
          .withSegmentMib(lab.getSettings().selectSegmentMib())
          .write(replica.getConfigFile());
    }
  }

  private void registerSites(LabClients clients, List<ObserverChange> sites) throws IOException {
    Epoch epoch = clients.getEpochs().getLatestEpoch();
    Configuration current = epoch.getConfiguration();
    List<ObserverChange> unlisted =
        sites.stream().filter(site -> !current.hasNode(site.id())).toList();
    if (unlisted.isEmpty()) {
      return;
    }

    GovernanceProposal proposal =
        new GovernanceProposal(
                current.number() + 1,
                Limits.MAX_COUNTER,
                List.of(),
                List.of(),
                current.committeeCount(),
                current.parameters())
            .withObserverChanges(unlisted);
    try (TierlogClient client =
        clients.configureDirectClient(current.listVoters().getFirst()).createStatusClient()) {
      client
          .submitGovernance(
              GovernanceRecord.assemble(
                  epoch, proposal, LabUpgrade.signProposal(lab, epoch, proposal)))
          .join();
    }
  }

  private static void authorizeObservers(
      LabClients clients, int member, List<ObserverChange> changes) {
    for (ObserverChange change : changes) {
      if (NodeIds.listObserverIds(member).contains(change.id())) {
        try (TierlogClient client = clients.configureDirectClient(member).createStatusClient()) {
          int id =
              new ObserverAdmin(client, TIMEOUT_MS)
                  .addObserver(Objects.requireNonNull(change.description()));
          Checks.checkArgument(
              id == change.id(), "observer %d exists outside the lab", change.id());
        }
      }
    }
  }

  /** An observer's data is beside its member's, if that is under a {@code --data-root}. */
  private Path selectDataDirectory(int id) throws IOException {
    ReplicaDirectory owner = lab.getReplica(NodeIds.getOwner(id));
    Path ownerData = owner.findDataDirectory();
    return ownerData.startsWith(owner.root())
        ? Path.of("data")
        : ownerData.resolveSibling("replica-" + id);
  }

  /** Each kind of observer has a range of ports above the members'. */
  private Member readOrGenerateKeys(int id) throws IOException {
    Crypto crypto = Crypto.createNative();
    Path keyDirectory = LabDirectory.resolveReplica(lab.getRoot(), id).getKeyDirectory();
    Path descriptorFile = KeyGenerator.resolveDescriptorFile(keyDirectory);
    if (Files.exists(descriptorFile)) {
      return MemberDescriptorFile.read(descriptorFile, crypto.bls()).member();
    }

    Member owner = lab.getGenesis().members().get(NodeIds.getOwner(id));
    String host = owner.peerAddress().host();
    int port =
        owner.peerAddress().port()
            + LabCreator.PORTS_PER_MEMBER * lab.getMemberCount() * (id / Limits.MAX_MEMBERS);
    return KeyGenerator.generateMember(
        new MemberProfile(
            "observer-" + id,
            owner.region(),
            new Address(host, port),
            new Address(host, port + 1),
            0,
            0),
        keyDirectory,
        crypto);
  }
}
