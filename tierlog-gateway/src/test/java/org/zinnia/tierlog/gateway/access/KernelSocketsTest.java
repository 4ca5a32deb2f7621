package org.zinnia.tierlog.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class KernelSocketsTest {
  /** The kernel reports root as the user of a closed socket, whose request may still be unread. */
  @Test
  void findsAnOwnerOnlyWhileTheConnectedSocketIsOpen() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var server = (InetSocketAddress) listener.getLocalSocketAddress();
      InetSocketAddress caller;
      try (Socket socket = new Socket(server.getAddress(), server.getPort())) {
        caller = (InetSocketAddress) socket.getLocalSocketAddress();
        assertThat(KernelSockets.findOwner(caller, server)).hasValue(KernelSockets.getOwnUserId());
      }

      assertThat(KernelSockets.findOwner(caller, server)).isEmpty();
      assertThat(KernelSockets.findOwner(server, server)).isEmpty();
    }
  }
}
