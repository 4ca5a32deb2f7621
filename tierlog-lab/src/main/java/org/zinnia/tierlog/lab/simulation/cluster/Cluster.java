package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.lab.simulation.crypto.MeteredBlsScheme;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The machines, network and clients of one run. Everything random in it comes from one generator.
 */
public final class Cluster {
  private static final Observer NO_OBSERVER = new Observer() {};

  private final ClusterSpec spec;
  private final SplittableRandom random;
  private UnaryOperator<StateMachine> ledgerDecorator = UnaryOperator.identity();
  private final Scheduler scheduler = new Scheduler();
  private final ObserverList observers = new ObserverList();
  private final MeteredBlsScheme bls = new MeteredBlsScheme();
  private final EpochChain epochs;
  private final List<Machine> machines = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final Map<EngineId, Boolean> corruptedEngines = new HashMap<>();

  private final SimulatedNetwork network;

  private @Nullable BatchCache batchCache;
  private long committedHeight;

  /** Creates machines with formatted disks. None is running yet. */
  public Cluster(ClusterSpec spec, long seed) {
    this.spec = spec;
    this.random = new SplittableRandom(seed);
    epochs =
        new EpochChain(
            Epoch.createFirst(
                SimulatedKeys.createGenesis(spec, seed),
                new Crypto(bls, SimulatedKeys.CRYPTO.ed25519())));
    for (ClusterSpec.MachineSpec machine : spec.machines()) {
      machines.add(
          new Machine(
              this, machines.size(), machine, machine.isHonest() ? observers : NO_OBSERVER));
    }
    this.network = new SimulatedNetwork(this);
    observers.addObserver(new SignatureTap(this, observers));
  }

  public void addObserver(Observer observer) {
    observers.addObserver(observer);
  }

  /** Starts a client that submits to {@code stream} for as long as the run lasts. */
  public SimulatedClient addClient(StreamId stream, int meanIntervalMs, int attachmentBytes) {
    SimulatedClient client =
        new SimulatedClient(this, observers, stream, meanIntervalMs, attachmentBytes);
    clients.add(client);
    client.startSubmitting();
    return client;
  }

  /**
   * Prepares a run at a real byte rate, before any machine starts. Each machine gets a {@link
   * Processor}, which replaces its bandwidth, and all share one {@link BatchCache}.
   */
  public void limitProcessors(DoubleSupplier megabytesPerS) {
    batchCache = new BatchCache();
    machines.forEach(
        machine -> machine.setProcessor(new Processor(scheduler, megabytesPerS.getAsDouble())));
  }

  public LoadClient addLoadClient(int member, LoadClient.SavedListener savedListener) {
    return new LoadClient(this, member, savedListener);
  }

  /** Returns null unless processors are limited. */
  @Nullable BatchCache getBatchCache() {
    return batchCache;
  }

  public void reportMilestone(String description) {
    observers.onMilestone(description);
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Wraps the ledger of each process that starts later. */
  public void setLedgerDecorator(UnaryOperator<StateMachine> decorator) {
    ledgerDecorator = decorator;
  }

  StateMachine createLedger() {
    return ledgerDecorator.apply(new SettlementLedger(getEpoch(0).getGenesis()));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<Machine> getMachines() {
    return Collections.unmodifiableList(machines);
  }

  /**
   * Returns the first machine of a member's primary site, of a secondary site or of an observer.
   */
  public Machine getSite(int siteId) {
    return NodeIds.isObserver(siteId)
        ? machines.stream()
            .filter(machine -> machine.getSiteId() == siteId)
            .findFirst()
            .orElseThrow()
        : machines.get(siteId);
  }

  /** Returns the machine of the site that votes for {@code member}. */
  public Machine getVotingSite(int member) {
    return getSite(getLatestEpoch().getConfiguration().getNodeId(member));
  }

  /** Returns the honest machines of the current members, without their standbys. */
  public List<Machine> getHonestMachines() {
    Configuration configuration = getLatestEpoch().getConfiguration();
    return machines.stream()
        .filter(
            machine ->
                machine.isHonest()
                    && configuration.isActive(configuration.getNodeId(machine.getSiteId())))
        .toList();
  }

  public List<SimulatedClient> getClients() {
    return Collections.unmodifiableList(clients);
  }

  /** Returns the greatest height that any replica has committed. */
  public long getCommittedHeight() {
    return committedHeight;
  }

  /** Returns an epoch that some replica has entered. */
  public Epoch getEpoch(long number) {
    return epochs.getEpoch(number);
  }

  public Epoch getLatestEpoch() {
    return epochs.getLatestEpoch();
  }

  MeteredBlsScheme getBls() {
    return bls;
  }

  /** Returns every boundary that has committed, as the files beside the marks retain them. */
  public EpochChain getEpochs() {
    return epochs;
  }

  public ValidatorSet getValidators(EngineId engine) {
    Epoch epoch = getEpoch(engine.epoch());
    return engine.isTopLayer() ? epoch.getValidators() : epoch.getCommittees().get(engine.lane());
  }

  /** Returns whether the engine has more than f liars, so that nothing is promised of it. */
  public boolean isCorrupted(EngineId engine) {
    return corruptedEngines.computeIfAbsent(
        engine,
        _ -> {
          List<Integer> members = getValidators(engine).getMembers();
          return members.stream().filter(member -> !machines.get(member).isHonest()).count()
              > Quorums.getFaultTolerance(members.size());
        });
  }

  void onCommitted(CommittedBlock block) {
    Checkpoint checkpoint = block.getCheckpoint();
    committedHeight = Math.max(committedHeight, checkpoint.height());
    if (checkpoint.isBoundary()) {
      OrderCertificate boundary = Objects.requireNonNull(block.getOrderCertificate());
      if (Objects.requireNonNull(checkpoint.nextEpoch()).getTerm().number() > epochs.getLatestTerm()
          && epochs.hasCurrentSigners(boundary)) {
        epochs.discardBoundaries(checkpoint.epoch(), _ -> true);
      }
      epochs.addVerifiedBoundaries(List.of(boundary));
    }
  }

  void onSaved(Machine entry, LogStore store, SavedCheckpoint checkpoint) {
    clients.forEach(client -> client.onSaved(entry, store, checkpoint));
    entry.getSubmitCalls().forEach(call -> call.onSaved(store, checkpoint));
  }
}
