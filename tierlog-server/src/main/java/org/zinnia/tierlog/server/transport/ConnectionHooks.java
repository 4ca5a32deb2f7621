package org.zinnia.tierlog.server.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.Address;

/**
 * Lets a test emulate links: a handler added first in a channel's pipeline lies below TLS. A method
 * that sees a channel is called on the event loop that the channel stays on.
 */
public interface ConnectionHooks {
  /**
   * Looks up a peer's address, which may block. The result is unresolved if the host is unknown.
   */
  @SuppressWarnings("AddressSelection") // A link has one connection, to the host's first address.
  default InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  /** Sees a connection to {@code peer} before it connects, while its pipeline is empty. */
  default void onPeerDialed(Channel channel, int peer, TrafficClass trafficClass) {}

  /**
   * Sees a connection from {@code peer} once it is authenticated, before anything is sent on it.
   */
  default void onPeerAccepted(Channel channel, int peer, TrafficClass trafficClass) {}
}
