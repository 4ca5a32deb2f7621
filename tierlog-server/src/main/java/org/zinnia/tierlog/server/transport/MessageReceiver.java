package org.zinnia.tierlog.server.transport;

import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.cluster.Epoch;

/** Where the transport delivers. Its methods must not throw or block. */
public interface MessageReceiver {
  /** Called on the control loop, for messages of both traffic classes. */
  void onMessage(int sender, InboundMessage message);

  /** Returns false if the bundles of {@code message} need no verification. Called on any thread. */
  default boolean needsBundles(int sender, PeerMessage.Scoped message, Epoch epoch) {
    return true;
  }

  /**
   * Called on the control loop when {@code peer} has closed or refused a control connection. The
   * transport's own timeouts are not reported: they are fixed, and would cap the protocol's
   * backoff.
   */
  default void onConnectionLost(int peer) {}

  /**
   * Reports, on any loop, an error that is not confined to one connection, such as lack of memory.
   */
  void onTransportFailure(Throwable cause);
}
