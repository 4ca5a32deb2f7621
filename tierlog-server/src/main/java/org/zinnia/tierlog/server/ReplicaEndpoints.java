package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.config.ReplacedKeysException;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.ReplicaKeyring;
import org.zinnia.tierlog.server.transport.TlsIdentity;
import org.zinnia.tierlog.server.transport.Transport;

/**
 * The replica's two listeners, which follow its own TLS certificate and addresses through
 * governance. Thread-safe.
 */
final class ReplicaEndpoints implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());

  private static final int BIND_RETRY_INTERVAL_MS = 2000;

  /** Starts the gRPC server. */
  interface ClientListenerFactory {
    ClientListener createListener(Address address, TlsIdentity identity) throws IOException;
  }

  private final ReplicaConfig config;

  private final EpochChain epochs;
  private final ReplicaKeyring keyring;
  private final Transport transport;
  private final ClientListenerFactory listenerFactory;

  /** The transport keeps listening on each earlier address until the replica restarts. */
  private final Set<Address> peerAddresses = new LinkedHashSet<>();

  private Configuration configuration;
  private TlsIdentity identity;
  private Address clientAddress;
  private @Nullable ClientListener clientListener;
  private boolean isClosed;

  ReplicaEndpoints(
      ReplicaConfig config,
      EpochChain epochs,
      Configuration configuration,
      ReplicaKeyring keyring,
      Transport transport,
      ClientListenerFactory listenerFactory)
      throws IOException {
    this.config = config;
    this.epochs = epochs;

    this.keyring = keyring;
    this.transport = transport;
    this.listenerFactory = listenerFactory;
    this.configuration = configuration;
    identity = keyring.loadCredentials(configuration).tls();
    clientAddress = getClientAddress();
  }

  /** Listens on each of the configuration's addresses that it does not listen on yet. */
  synchronized void bindAddresses() throws IOException {
    if (isClosed || configuration.findSite(config.member()) == null) {
      return;
    }
    try {
      listenForPeers();
    } finally {
      listenForClients(getClientAddress());
    }
  }

  /** Keeps trying addresses that were in use, or not on this host, when a record named them. */
  void retryAddresses() throws InterruptedException {
    while (true) {
      Thread.sleep(BIND_RETRY_INTERVAL_MS);
      followAddresses(Level.DEBUG);
    }
  }

  /**
   * Applies a configuration, unless it is in effect or is no longer the latest. It blocks.
   *
   * @throws ReplacedKeysException if the replica lacks the keys that the configuration lists
   */
  synchronized void applyConfiguration(Configuration later) {
    if (isClosed
        || later.equals(configuration)
        || !later.equals(epochs.getLatestEpoch().getConfiguration())) {
      return;
    }

    Configuration previous = configuration;
    configuration = later;
    if (configuration.isRemoved(keyring.member())) {
      LOGGER.log(
          Level.WARNING,
          "member %d has been removed, but its replica must run until a quorum has the boundary"
              .formatted(keyring.member()));
      return;
    }
    try {
      TlsIdentity next = keyring.loadCredentials(configuration).tls();
      // A site that has lost its vote ends all calls, so that their clients move at once.
      boolean isDemoted =
          configuration.getNodeId(config.member()) > previous.getNodeId(config.member());
      if (!next.equals(identity) || isDemoted) {
        identity = next;
        transport.setIdentity(next);
        if (clientListener != null) {
          clientListener.close();
          clientListener = listenerFactory.createListener(clientAddress, next);
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException(
          "cannot adopt the keys of configuration "
              + configuration.number()
              + ": "
              + e.getMessage(),
          e);
    }
    followAddresses(Level.WARNING);
    LOGGER.log(
        Level.INFO,
        "configuration %d has %d members; %s"
            .formatted(
                configuration.number(),
                configuration.listActiveMembers().size(),
                formatAddresses()));
  }

  synchronized String formatAddresses() {
    return "peers on "
        + peerAddresses.stream().map(Address::toString).collect(Collectors.joining(", "))
        + " and clients on "
        + clientAddress;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (clientListener != null) {
      clientListener.close();
    }
  }

  /** A new address may be that of the host that the replica is about to move to. */
  private void followAddresses(Level failureLevel) {
    try {
      bindAddresses();
    } catch (IOException e) {
      LOGGER.log(
          failureLevel,
          "the replica stays on its previous address, and keeps trying the new one: "
              + e.getMessage());
    }
  }

  private void listenForClients(Address address) throws IOException {
    ClientListener previous = clientListener;
    if (previous == null || !address.equals(clientAddress)) {
      clientListener = listenerFactory.createListener(address, identity);
      clientAddress = address;
      if (previous != null) {
        previous.close();
      }
    }
  }

  private void listenForPeers() throws IOException {
    Address address =
        Objects.requireNonNullElse(config.peerListenAddress(), getOwnDescription().peerAddress());
    if (!peerAddresses.contains(address)) {
      transport.listen(address);
      peerAddresses.add(address);
    }
  }

  private Address getClientAddress() {
    return Objects.requireNonNullElse(
        config.clientListenAddress(), getOwnDescription().clientAddress());
  }

  private Member getOwnDescription() {
    return Objects.requireNonNull(configuration.findSite(config.member()));
  }
}
