package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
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

  /** Starts the gRPC server. */
  interface ClientListenerFactory {
    ClientListener createListener(Address address, TlsIdentity identity) throws IOException;
  }

  private final ReplicaConfig config;

  private final ReplicaKeyring keyring;
  private final Transport transport;
  private final ClientListenerFactory listenerFactory;

  /** The transport keeps listening on each earlier address until the replica restarts. */
  private final Set<Address> peerAddresses = new LinkedHashSet<>();

  private long configurationNumber;
  private TlsIdentity identity;
  private Address clientAddress;
  private ClientListener clientListener;
  private boolean isClosed;

  /** Starts to listen. */
  ReplicaEndpoints(
      ReplicaConfig config,
      Configuration configuration,
      ReplicaKeyring keyring,
      Transport transport,
      ClientListenerFactory listenerFactory)
      throws IOException {
    this.config = config;

    this.keyring = keyring;
    this.transport = transport;
    this.listenerFactory = listenerFactory;
    configurationNumber = configuration.number();
    identity = keyring.loadCredentials(configuration).tls();
    listenForPeers(configuration);
    clientAddress = getClientAddress(configuration);
    clientListener = listenerFactory.createListener(clientAddress, identity);
  }

  /**
   * Applies a configuration, unless it is not a later one. It blocks.
   *
   * @throws ReplacedKeysException if the replica lacks the keys that the configuration lists
   */
  synchronized void applyConfiguration(Configuration configuration) {
    if (isClosed || configuration.number() <= configurationNumber) {
      return;
    }
    configurationNumber = configuration.number();
    if (configuration.isRemoved(config.member())) {
      LOGGER.log(
          Level.WARNING,
          "member %d has been removed, but its replica must run until a quorum has the boundary"
              .formatted(config.member()));
      return;
    }
    try {
      TlsIdentity next = keyring.loadCredentials(configuration).tls();
      if (!next.equals(identity)) {
        identity = next;
        transport.setIdentity(next);
        clientListener.close();
        clientListener = listenerFactory.createListener(clientAddress, next);
      }
    } catch (IOException e) {
      throw new IllegalStateException(
          "cannot adopt the keys of configuration "
              + configuration.number()
              + ": "
              + e.getMessage(),
          e);
    }
    followAddresses(configuration);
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
    clientListener.close();
  }

  /** A new address may be that of the host that the replica is about to move to. */
  private void followAddresses(Configuration configuration) {
    try {
      listenForPeers(configuration);
      Address next = getClientAddress(configuration);
      if (!next.equals(clientAddress)) {
        ClientListener previous = clientListener;
        clientListener = listenerFactory.createListener(next, identity);
        clientAddress = next;
        previous.close();
      }
    } catch (IOException e) {
      LOGGER.log(Level.WARNING, "the replica stays on its previous address: " + e.getMessage());
    }
  }

  private void listenForPeers(Configuration configuration) throws IOException {
    Address address =
        Objects.requireNonNullElse(
            config.peerListenAddress(), configuration.getMember(config.member()).peerAddress());
    if (!peerAddresses.contains(address)) {
      transport.listen(address);
      peerAddresses.add(address);
    }
  }

  private Address getClientAddress(Configuration configuration) {
    return Objects.requireNonNullElse(
        config.clientListenAddress(), configuration.getMember(config.member()).clientAddress());
  }
}
