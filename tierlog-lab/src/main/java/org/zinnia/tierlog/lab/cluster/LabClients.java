package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.network.Endpoint;
import org.zinnia.tierlog.lab.network.LinkEmulator;
import org.zinnia.tierlog.lab.network.LinkFaults;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Creates SDK clients for a lab's members. Each is in its member's region, and on its member's side
 * of a partition. Closing this closes them all. Thread-safe.
 */
public final class LabClients implements AutoCloseable {
  private final LabDirectory lab;
  private final Crypto crypto = Crypto.createNative();
  private final ClientContext context;
  private final FaultStateFile faultState;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("lab-faults").factory());
  private final Future<?> polling;
  private final Map<Integer, LinkEmulator> linksByMember = new HashMap<>();
  private LinkFaults faults = LinkFaults.NONE;

  private LabClients(LabDirectory lab, int threadCount) {
    this.lab = lab;
    this.context = new ClientContext(lab.getGenesis(), crypto, threadCount);
    this.faultState = new FaultStateFile(lab.getRoot());
    refreshFaults();
    long intervalMs = FaultStateFile.POLL_INTERVAL.toMillis();
    this.polling =
        poller.scheduleWithFixedDelay(
            this::refreshFaults, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Uses a quarter of the cores beside a lab's replicas, and half of them on several hosts. */
  public static LabClients open(LabDirectory lab) {
    int coresPerThread = lab.hasSeveralHosts() ? 2 : 4;
    return open(lab, Math.max(2, Runtime.getRuntime().availableProcessors() / coresPerThread));
  }

  public static LabClients open(LabDirectory lab, int threadCount) {
    return new LabClients(lab, threadCount);
  }

  public EpochChain getEpochs() {
    return context.getEpochs();
  }

  public ReceiptVerifier getVerifier() {
    return context.getVerifier();
  }

  public long getFailoverCount() {
    return context.getFailoverCount();
  }

  /** Connects a client with the SDK's defaults. */
  public TierlogClient createClient(int member) {
    return configureClient(member).connect().join();
  }

  /** Returns a builder with the member's key and links, for other settings or parallel connects. */
  public ClientBuilder configureClient(int member) {
    LinkEmulator links = getLinks(member);
    return context
        .newClient(member, readClientKey(member))
        .setConnectionHook(
            (replica, channel) ->
                links.attachDialledChannel(
                    channel, getEpochs().getLatestEpoch().getConfiguration().getNodeId(replica)));
  }

  /** Returns a builder whose connections are free of emulation and faults. */
  public ClientBuilder configureDirectClient(int member) {
    return context.newClient(member, readClientKey(member));
  }

  /** Throws if the clients stopped following the faults, which makes their results meaningless. */
  @Override
  public void close() {
    boolean hasFailed = polling.state() == Future.State.FAILED;
    poller.close();
    context.close();
    if (hasFailed) {
      throw new IllegalStateException(
          "cannot follow the lab's faults: " + polling.exceptionNow(), polling.exceptionNow());
    }
  }

  private Signer readClientKey(int member) {
    KeyFile.Kind kind = KeyFile.Kind.CLIENT;
    try {
      return crypto
          .ed25519()
          .createSigner(
              KeyFile.read(kind.resolveFile(lab.getReplica(member).getKeyDirectory()), kind));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized LinkEmulator getLinks(int member) {
    LinkEmulator links =
        linksByMember.computeIfAbsent(
            member,
            _ ->
                new LinkEmulator(
                    lab.getSettings().selectEmulatedNetwork(), Endpoint.createClient(member)));
    links.setFaults(faults);
    return links;
  }

  private synchronized void refreshFaults() {
    try {
      faults = faultState.readFaults().toLinkFaults();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    linksByMember.values().forEach(links -> links.setFaults(faults));
  }
}
