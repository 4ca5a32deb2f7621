package org.zinnia.tierlog.gateway.access;

import java.net.InetSocketAddress;

/** The sender of one request that {@link AccessControl} has allowed. */
public final class Caller {
  private final String name;
  private final InetSocketAddress address;
  private final Runnable roleCheck;

  Caller(String name, InetSocketAddress address, Runnable roleCheck) {
    this.name = name;
    this.address = address;
    this.roleCheck = roleCheck;
  }

  public String getName() {
    return name;
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Throws {@link ForbiddenException} if the caller has lost its role since the request began. */
  public void checkRole() {
    roleCheck.run();
  }
}
