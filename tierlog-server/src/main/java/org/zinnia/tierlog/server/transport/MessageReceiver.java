package org.zinnia.tierlog.server.transport;

import org.zinnia.tierlog.core.message.InboundMessage;

/** Where the transport delivers. Its methods must not throw or block. */
public interface MessageReceiver {
  /** Called on the control loop, for messages of both traffic classes. */
  void onMessage(int sender, InboundMessage message);

  /** Called on the control loop when a control connection to {@code peer} has failed. */
  default void onConnectionLost(int peer) {}

  /**
   * Reports, on any loop, an error that is not confined to one connection, such as lack of memory.
   */
  void onTransportFailure(Throwable cause);
}
