package org.zinnia.tierlog.server;

import org.zinnia.tierlog.client.listener.InboundConnections;
import org.zinnia.tierlog.server.runtime.RateLimitedLog;

/** A replica's bounds on its clients' connections. Thread-safe. */
final class ClientConnections extends InboundConnections {
  private static final int MAX_CONNECTIONS = 4096;

  /** {@link JvmSizing} allows at least as much native memory as heap, and twice this minimum. */
  private static final long MAX_BUFFER_BYTES =
      Math.max(128 << 20, Runtime.getRuntime().maxMemory() / 4);

  ClientConnections(ServerHooks hooks) {
    this(MAX_CONNECTIONS, MAX_BUFFER_BYTES, hooks);
  }

  ClientConnections(int maxConnectionCount, long maxBufferBytes, ServerHooks hooks) {
    super(
        maxConnectionCount,
        maxBufferBytes,
        hooks::onClientAccepted,
        new RateLimitedLog(
                System.getLogger(ClientConnections.class.getName()), System.Logger.Level.WARNING)
            ::logEvent);
  }
}
