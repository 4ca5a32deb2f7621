package org.zinnia.tierlog.server;

import io.grpc.ServerServiceDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.replica.sync.NodeIdentity;
import org.zinnia.tierlog.replica.sync.SyncOptions;
import org.zinnia.tierlog.server.api.LogService;
import org.zinnia.tierlog.server.api.ReplicaHandle;
import org.zinnia.tierlog.server.config.ArchiveConfig;
import org.zinnia.tierlog.server.config.CredentialCache;
import org.zinnia.tierlog.server.config.DataDirectory;
import org.zinnia.tierlog.server.config.MarkFile;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.ReplicaKeyring;
import org.zinnia.tierlog.server.config.RetainedBoundaries;
import org.zinnia.tierlog.server.config.StagedBuild;
import org.zinnia.tierlog.server.monitoring.DurationRecorder;
import org.zinnia.tierlog.server.monitoring.MonitoredReplica;
import org.zinnia.tierlog.server.runtime.BuildInfo;
import org.zinnia.tierlog.server.runtime.EventLoops;
import org.zinnia.tierlog.server.runtime.LogEvent;
import org.zinnia.tierlog.server.transport.TlsIdentity;
import org.zinnia.tierlog.server.transport.TrafficCounters;
import org.zinnia.tierlog.server.transport.Transport;
import org.zinnia.tierlog.server.transport.TransportSettings;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.MarkStorage;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.TieredDisk;

/**
 * A running replica: the core, wired to its store, its peers and its clients. After a failure it
 * does no more work, and {@link #awaitTermination} tells its owner to close it. Thread-safe.
 */
public final class ReplicaServer implements MonitoredReplica, AutoCloseable {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());
  private static final Duration ARCHIVE_READ_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_READ_THREADS = 4;
  private static final int MAX_QUEUED_CLIENT_READS = 1024;

  private final Lifecycle lifecycle = new Lifecycle();
  private final ReplicaTimers timers = new ReplicaTimers();

  /** Closed in reverse order of creation, so the store is last. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final ProtocolThread protocol;
  private final ReplicaWorkers workers;
  private final @Nullable Archiver archiver;
  private final FileCheckThread fileCheck;
  private final Transport transport;
  private final LogService service;
  private volatile boolean isUpgradeDue;

  /**
   * Opens the store and starts to listen. The replica then recovers by itself; see {@link
   * ReplicaStatus#isActive}.
   *
   * @throws IllegalArgumentException if the genesis or a key is invalid, or does not fit the config
   */
  public static ReplicaServer start(ReplicaConfig config, ServerHooks hooks) throws IOException {
    return new ReplicaServer(config, readFirstEpoch(config), hooks, new CredentialCache());
  }

  /** Like {@link #start}, but waits for the record that adds the member. */
  public static ReplicaServer startOnceListed(ReplicaConfig config, ServerHooks hooks)
      throws IOException, InterruptedException {
    return startOnceListed(config, hooks, new CredentialCache());
  }

  /** {@code credentials} has the keys that earlier servers of this process have read. */
  static ReplicaServer startOnceListed(
      ReplicaConfig config, ServerHooks hooks, CredentialCache credentials)
      throws IOException, InterruptedException {
    Epoch firstEpoch = readFirstEpoch(config);
    try {
      return new ReplicaServer(config, firstEpoch, hooks, credentials);
    } catch (UnlistedMemberException e) {
      LOGGER.log(Level.WARNING, "waiting: " + e.getMessage());
      new EpochDiscovery(EpochChain.createReplaceable(firstEpoch), config.member())
          .waitUntilListed(config.bootstrapAddress());
      return new ReplicaServer(config, firstEpoch, hooks, credentials);
    }
  }

  private ReplicaServer(
      ReplicaConfig config, Epoch firstEpoch, ServerHooks hooks, CredentialCache credentials)
      throws IOException {
    int self = config.member();
    int coreCount = Runtime.getRuntime().availableProcessors();
    int readThreadCount = Math.clamp(coreCount / 2, 1, MAX_READ_THREADS);
    EpochChain epochs = new EpochChain(firstEpoch);
    ReplicaKeyring keyring =
        new ReplicaKeyring(self, config.keyDirectory(), firstEpoch.getCrypto(), credentials);
    ReplicaEndpoints endpoints;
    try {
      // A new store is bound to the member id, so a wrong id or key must fail before it is created.
      if (DataDirectory.isEmpty(config.dataDirectory())) {
        fetchIdentity(config, epochs, keyring);
      }
      TieredDisk disk = config.openDisk(hooks.decorateDisk(new FileDisk(config.dataDirectory())));
      disk.setArchiveReadRunner(new TimedArchiveReads(ARCHIVE_READ_TIMEOUT));
      SegmentStore store = openStore(disk, config, epochs, hooks);
      TlsIdentity identity = fetchIdentity(config, epochs, keyring);
      Configuration configuration = epochs.getLatestEpoch().getConfiguration();
      TransportSettings settings =
          TransportSettings.derive(
              configuration.computeEffectiveParameters(),
              configuration.listActiveMembers().size(),
              Runtime.getRuntime().maxMemory());
      EventLoops loops = addResource(new EventLoops(coreCount));
      protocol = new ProtocolThread(loops.getControlLoop(), lifecycle, hooks, timers);
      ExecutionSupervisor execution =
          new ExecutionSupervisor(config, epochs, store, protocol, lifecycle);
      transport = new Transport(epochs, self, identity, settings, loops, protocol, hooks);
      // Clients have their own pool, so that they cannot delay a peer that catches up.
      WorkerPool clientReads =
          addResource(new WorkerPool("client-read", readThreadCount, MAX_QUEUED_CLIENT_READS));
      RetainedBoundaries retained = addResource(RetainedBoundaries.open(config, epochs));
      service =
          addResource(
              new LogService(
                  epochs,
                  retained::getBoundaries,
                  self,
                  protocol,
                  store,
                  store,
                  clientReads,
                  transport.getEgress()));
      workers =
          addResource(
              new ReplicaWorkers(
                  execution,
                  store,
                  protocol,
                  service,
                  lifecycle,
                  hooks,
                  transport::chargeMisbehavior,
                  transport.getEgress(),
                  readThreadCount));
      // The new status may end a deferral of DeferringRunner, and no commit need follow.
      protocol.setSyncingStatusListener(workers::requestExecution);
      Network network = hooks.decorateNetwork(transport);
      ClockReferenceFile clockReference = new ClockReferenceFile(config, firstEpoch.getClusterId());
      protocol.startReplica(
          clockReference.readOffsetMs(),
          (nowMs, wallClockMs) ->
              new Replica(
                  epochs,
                  keyring,
                  store,
                  network,
                  workers,
                  workers.getStateTransfer(),
                  SyncOptions.derive(configuration.computeEffectiveParameters())
                      .withSources(config.sources()),
                  new SecureRandom(),
                  nowMs,
                  wallClockMs));

      workers.requestExecution();
      addResource(new BackgroundTask("the application watch", lifecycle, execution::watchJars));
      addResource(
          new BackgroundTask(
              "saving the clock reference",
              lifecycle,
              () -> clockReference.followReplica(protocol)));
      ConfirmedDateFile confirmedDate = new ConfirmedDateFile(config.dataDirectory());
      addResource(
          new BackgroundTask(
              "the confirmed date's watch", lifecycle, () -> confirmedDate.watchFile(protocol)));
      fileCheck = addResource(new FileCheckThread(store, disk, lifecycle));
      addResource(
          new ScrubThread(
              store, () -> protocol.getStatus().caughtUpAtMs() != Long.MIN_VALUE, lifecycle));
      addResource(new PruneThread(store, epochs, workers.getStateTransfer(), lifecycle));
      ArchiveConfig archive = config.archive();
      archiver =
          archive == null
              ? null
              : addResource(new ArchiveThread(disk, archive, store)).getArchiver();
      ServerServiceDefinition api = hooks.decorateService(service.bindService());
      ClientConnections clients = new ClientConnections(hooks);
      endpoints =
          addResource(
              new ReplicaEndpoints(
                  config,
                  epochs,
                  configuration,
                  keyring,
                  transport,
                  (address, tls) ->
                      new ClientListener(address, tls, api, loops.getBulkGroup(), clients)));
      EpochDiscovery discovery = new EpochDiscovery(epochs, self);
      try {
        endpoints.bindAddresses();
      } catch (IOException _) {
        // The replica may have missed a change of its addresses.
        BoundaryFetcher.fetchFromQuorum(epochs);
        endpoints.applyConfiguration(discovery.fetchConfiguration(keyring));
        endpoints.bindAddresses();
      }
      addResource(
          new BackgroundTask("listening on a new address", lifecycle, endpoints::retryAddresses));
      Runnable update =
          lifecycle.guardTask(
              "a change of the configuration",
              () -> updateEndpoints(endpoints, discovery, keyring));
      epochs.addListener(_ -> Thread.startVirtualThread(update));
      // The protocol thread may have committed a record meanwhile.
      update.run();
      new CandidateConnector(epochs, self, protocol::getStatus, transport::openLink)
          .startTimer(loops.getControlLoop());
      addResource(new BackgroundTask("dialling peers", lifecycle, () -> dialPeers(epochs, self)));
      addResource(
          new BackgroundTask("epoch discovery", lifecycle, () -> watchProgress(discovery, hooks)));
      NextEpochConnector connector =
          new NextEpochConnector(epochs, self, protocol::getStatus, transport::openLink);
      addResource(
          new BackgroundTask("dialling the next epoch's peers", lifecycle, connector::dialLinks));
      UpgradeWatch upgrade = new UpgradeWatch(new StagedBuild(config), epochs, protocol);
      addResource(
          new BackgroundTask("the upgrade watch", lifecycle, () -> stopForUpgrade(upgrade)));
    } catch (IOException | RuntimeException | Error e) {
      close();
      throw e;
    }
    long height = getStatus().checkpoint().height();
    new LogEvent(
            "started",
            "member %d of cluster %s started at height %d, with %s"
                .formatted(self, firstEpoch.getClusterId(), height, endpoints.formatAddresses()),
            Map.of(
                "height",
                height,
                "cluster_id",
                firstEpoch.getClusterId().toHex(),
                "version",
                BuildInfo.getVersion()))
        .log(LOGGER);
    protocol.startStatusLog();
  }

  @Override
  public ReplicaStatus getStatus() {
    return protocol.getStatus();
  }

  @Override
  public Parameters getParameters() {
    return protocol.getIdentity().epochs().getLatestEpoch().getParameters();
  }

  @Override
  public int getPeerCount() {
    NodeIdentity identity = protocol.getIdentity();
    List<Integer> voters = identity.epochs().getLatestEpoch().getConfiguration().listVoters();
    return voters.size() - (voters.contains(identity.getLatestId()) ? 1 : 0);
  }

  @Override
  public TrafficCounters getTrafficCounters() {
    return transport.getCounters();
  }

  @Override
  public Optional<Archiver> getArchiver() {
    return Optional.ofNullable(archiver);
  }

  @Override
  public Optional<String> findArchiveFailure() {
    return fileCheck.findArchiveFailure();
  }

  @Override
  public Optional<String> findApplicationFault() {
    return workers.findApplicationFault();
  }

  @Override
  public void recordDurations(DurationRecorder recorder) {
    protocol.queueEvent(replica -> timers.startRecording(recorder, replica, transport));
  }

  @Override
  public long getQueuedBytes() {
    return transport.getQueuedBytes();
  }

  @Override
  public double getUploadCapacityBytesPerS() {
    return transport.getEgress().getCapacityBytesPerS();
  }

  @Override
  public CompletableFuture<Void> probeProtocolThread() {
    CompletableFuture<Void> response = new CompletableFuture<>();
    protocol.queueEvent(_ -> response.complete(null));
    return response;
  }

  @Override
  public boolean commitFreshNonce(Duration timeout) throws InterruptedException {
    return service.commitFreshNonce(timeout);
  }

  @Override
  public CompletableFuture<Void> probeDisk() {
    return workers.probeDisk();
  }

  @Override
  public long getMisbehaviorCount() {
    return workers.getMisbehaviorCount() + transport.getRejectionCount();
  }

  /**
   * Returns once {@link #close} has been called, or {@link #isUpgradeDue}.
   *
   * @throws ReplicaFailureException as soon as the replica has failed
   */
  public void awaitTermination() throws InterruptedException {
    lifecycle.awaitTermination();
  }

  /** Stops the threads, then closes the store. It must not be called from a hook. */
  @Override
  public synchronized void close() {
    lifecycle.stop();
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOGGER.log(Level.WARNING, "shutdown continues after an error: " + e);
      }
    }
  }

  /** Returns whether the replica has stopped because its {@link StagedBuild} must take over. */
  public boolean isUpgradeDue() {
    return isUpgradeDue;
  }

  private void dialPeers(EpochChain epochs, int self) throws InterruptedException {
    RestartConnector.dialPeers(
        epochs.getLatestEpoch(),
        self,
        protocol::getStatus,
        peer -> transport.openLink(peer, TrafficClass.BULK));
  }

  /** Under a slow clock, a lack of commits is no reason to ask peers for boundaries. */
  private void watchProgress(EpochDiscovery discovery, ServerHooks hooks)
      throws InterruptedException {
    while (hooks.isClockSlow()) {
      Thread.sleep(Duration.ofSeconds(1));
    }
    discovery.watchProgress(protocol);
  }

  private void stopForUpgrade(UpgradeWatch upgrade) throws InterruptedException {
    upgrade.waitUntilSwitchIsDue();
    isUpgradeDue = true;
    lifecycle.stop();
  }

  ReplicaHandle getHandle() {
    return protocol;
  }

  private synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  private static Epoch readFirstEpoch(ReplicaConfig config) throws IOException {
    return Epoch.createFirst(
        GenesisFile.read(config.genesisFile()), Crypto.createNative().withSignatureCache());
  }

  private static void updateEndpoints(
      ReplicaEndpoints endpoints, EpochDiscovery discovery, ReplicaKeyring keyring) {
    try {
      endpoints.applyConfiguration(discovery.fetchConfiguration(keyring));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Extends {@code epochs} until its latest configuration lists the replica's keys. */
  private static TlsIdentity fetchIdentity(
      ReplicaConfig config, EpochChain epochs, ReplicaKeyring keyring) throws IOException {
    // The first peer may supply the boundaries of a discarded log, which a later term replaces.
    EpochChain fetched =
        epochs.getLatestEpoch().getNumber() == 0
            ? EpochChain.createReplaceable(epochs.getEpoch(0))
            : epochs;
    Address bootstrap = config.bootstrapAddress();
    if (bootstrap != null && !BoundaryFetcher.fetchBoundaries(fetched, bootstrap)) {
      LOGGER.log(
          Level.WARNING, "no replica of this cluster answers on bootstrap_address " + bootstrap);
    }
    // The disk of a new member, or a replaced one, lacks the record that names its keys.
    EpochDiscovery discovery =
        new EpochDiscovery(
            fetched, config.member(), new RetainedBoundaries(config, epochs)::getBoundaries);
    discovery.fetchConfiguration(keyring);
    Checks.checkArgument(
        !discovery.isRemovalComplete(), "member %d has been removed", config.member());
    epochs.addVerifiedBoundaries(fetched.getBoundaries(fetched.getLatestEpoch().getNumber()));
    return keyring.loadLatestCredentials(epochs).tls();
  }

  /** Opens the store, and extends {@code epochs} by its boundaries. */
  private SegmentStore openStore(
      Disk disk, ReplicaConfig config, EpochChain epochs, ServerHooks hooks) throws IOException {
    Hash clusterId = epochs.getLatestEpoch().getClusterId();
    SegmentStore store =
        addResource(
            SegmentStore.open(disk, clusterId, config.member(), config.createStoreOptions()));
    epochs.addVerifiedBoundaries(store.getBoundaries());
    MarkFile markFile = new MarkFile(config, clusterId);
    MarkStorage mark = new TimedMarkStorage(markFile, timers);
    LOGGER.log(Level.INFO, "the high-water mark is " + markFile.getPath());
    Checks.checkArgument(
        !store.needsMigration() || hooks.isMigrationConfirmed(),
        "%s was last used before release 0.3.0, and may be an old copy. Run 'tierlog migrate --latest' if it is the directory on which this member's replica last ran, and otherwise 'tierlog migrate --restored'",
        config.dataDirectory());
    if (!store.needsMigration() || store.migrateMark(mark).isPresent()) {
      store.attachMark(mark);
    }
    store.getRepairReport().ifPresent(report -> LOGGER.log(Level.WARNING, report));
    return store;
  }
}
