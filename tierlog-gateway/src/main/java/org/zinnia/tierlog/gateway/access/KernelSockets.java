package org.zinnia.tierlog.gateway.access;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Asks Linux about one TCP socket of this network namespace, through sock_diag(7). Java has no such
 * call, and {@code /proc/net/tcp} takes 30 ms to read even when it is empty.
 */
@SuppressWarnings("restricted")
public final class KernelSockets {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM_NONBLOCK_CLOEXEC = 2 | 0x800 | 0x80000;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;
  private static final byte IPPROTO_TCP = 6;
  private static final byte TCP_LISTEN = 10;
  private static final int ALL_STATES = -1;
  private static final long NO_COOKIE = -1;
  private static final int ADDRESS_BYTES = 16;

  /** An {@code nlmsghdr} and an {@code inet_diag_req_v2}. */
  private static final int REQUEST_BYTES = 72;

  /** An {@code nlmsghdr} and an {@code inet_diag_msg}, which has the fields below. */
  private static final int RESPONSE_BYTES = 88;

  private static final int TYPE_OFFSET = 4;
  private static final int STATE_OFFSET = 17;
  private static final int TIMER_OFFSET = 18;
  private static final int RETRANSMISSIONS_OFFSET = 19;
  private static final int USER_OFFSET = 80;
  private static final int INODE_OFFSET = 84;
  private static final byte RETRANSMISSION_TIMER = 1;

  private static final MethodHandle SOCKET =
      linkFunction("socket", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle WRITE =
      linkFunction("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle READ =
      linkFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle GETEUID = linkFunction("geteuid", JAVA_INT);

  private KernelSockets() {}

  /**
   * Returns how often in a row the socket has sent data again without an acknowledgement, or 0 if
   * that is unknown.
   */
  public static int countRetransmissions(InetSocketAddress local, InetSocketAddress remote) {
    return querySocket(local, remote)
        .filter(response -> response.get(TIMER_OFFSET) == RETRANSMISSION_TIMER)
        .map(response -> Byte.toUnsignedInt(response.get(RETRANSMISSIONS_OFFSET)))
        .orElse(0);
  }

  /** Returns the user that created the socket, or empty if no process has it open. */
  static OptionalLong findOwner(InetSocketAddress local, InetSocketAddress remote) {
    // A closed socket lingers without an inode, and the kernel then reports root as its user.
    return querySocket(local, remote).stream()
        .filter(response -> response.getInt(INODE_OFFSET) != 0)
        .mapToLong(response -> Integer.toUnsignedLong(response.getInt(USER_OFFSET)))
        .findFirst();
  }

  static long getOwnUserId() {
    try {
      return Integer.toUnsignedLong((int) GETEUID.invokeExact());
    } catch (Throwable e) {
      throw new IllegalStateException("geteuid failed", e);
    }
  }

  /** Throws {@link IllegalArgumentException} if the kernel or a sandbox hides sockets' owners. */
  static void checkAvailable() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket socket = new Socket(listener.getInetAddress(), listener.getLocalPort())) {
      Checks.checkArgument(
          findOwner(
                  (InetSocketAddress) socket.getLocalSocketAddress(),
                  (InetSocketAddress) socket.getRemoteSocketAddress())
              .isPresent(),
          "without TLS the gateway identifies callers through AF_NETLINK and the kernel's tcp_diag, which are unavailable; use --tls-cert, --tls-key, --tls-client-ca and --roles");
    }
  }

  private static Optional<ByteBuffer> querySocket(
      InetSocketAddress local, InetSocketAddress remote) {
    ByteBuffer response =
        ByteBuffer.wrap(exchangeMessages(encodeRequest(local, remote)))
            .order(ByteOrder.nativeOrder());
    // Without such a connection, the kernel returns an error or a listener on the local address.
    return response.limit() == RESPONSE_BYTES
            && response.getShort(TYPE_OFFSET) == SOCK_DIAG_BY_FAMILY
            && response.get(STATE_OFFSET) != TCP_LISTEN
        ? Optional.of(response)
        : Optional.empty();
  }

  private static byte[] encodeRequest(InetSocketAddress local, InetSocketAddress remote) {
    ByteBuffer request = ByteBuffer.allocate(REQUEST_BYTES).order(ByteOrder.nativeOrder());
    request.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST).putLong(0);
    request.put((byte) (local.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6));
    request.put(IPPROTO_TCP).putShort((short) 0).putInt(ALL_STATES);
    request.order(ByteOrder.BIG_ENDIAN);
    request.putShort((short) local.getPort()).putShort((short) remote.getPort());
    request.put(Arrays.copyOf(local.getAddress().getAddress(), ADDRESS_BYTES));
    request.put(Arrays.copyOf(remote.getAddress().getAddress(), ADDRESS_BYTES));
    return request.putInt(0).putLong(NO_COOKIE).array();
  }

  /** The kernel answers within the write, so the read never waits. A failure returns no bytes. */
  private static byte[] exchangeMessages(byte[] request) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment input = arena.allocateFrom(JAVA_BYTE, request);
      MemorySegment output = arena.allocate(RESPONSE_BYTES);
      int descriptor =
          (int) SOCKET.invokeExact(AF_NETLINK, SOCK_DGRAM_NONBLOCK_CLOEXEC, NETLINK_SOCK_DIAG);
      if (descriptor < 0) {
        return new byte[0];
      }
      var _ = (long) WRITE.invokeExact(descriptor, input, input.byteSize());
      long byteCount = (long) READ.invokeExact(descriptor, output, output.byteSize());
      var _ = (int) CLOSE.invokeExact(descriptor);
      return output.asSlice(0, Math.max(0, byteCount)).toArray(JAVA_BYTE);
    } catch (Throwable e) {
      throw new IllegalStateException("the sock_diag call failed", e);
    }
  }

  private static MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
  }
}
