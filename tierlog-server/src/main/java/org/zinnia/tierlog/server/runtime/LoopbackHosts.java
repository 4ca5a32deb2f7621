package org.zinnia.tierlog.server.runtime;

import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Addresses for clusters whose replicas all run on this machine. */
public final class LoopbackHosts {
  private static final RandomGenerator RANDOM = new SecureRandom();

  private LoopbackHosts() {}

  /**
   * Returns a random address in 127.0.0.0/8. Neither another cluster nor an outgoing connection,
   * which uses 127.0.0.1, takes a port of that address while its replica is down.
   */
  public static String chooseHost() {
    return "127.%d.%d.%d"
        .formatted(RANDOM.nextInt(1, 255), RANDOM.nextInt(256), RANDOM.nextInt(1, 255));
  }
}
