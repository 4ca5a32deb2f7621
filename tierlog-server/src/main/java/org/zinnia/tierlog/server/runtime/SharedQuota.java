package org.zinnia.tierlog.server.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * A number of bytes that members share. None may hold more than remains free, so {@code k} greedy
 * members leave a share of {@code 1 / (k + 1)} for the others once their bytes have turned over.
 * Thread-safe.
 */
public final class SharedQuota {
  private final Map<Integer, Integer> heldBytesByMember = new HashMap<>();
  private int freeBytes;

  public SharedQuota(int totalBytes) {
    this.freeBytes = totalBytes;
  }

  public synchronized boolean tryAcquire(int member, int byteCount) {
    int heldBytes = heldBytesByMember.getOrDefault(member, 0) + byteCount;
    if (heldBytes > freeBytes - byteCount) {
      return false;
    }
    heldBytesByMember.put(member, heldBytes);
    freeBytes -= byteCount;
    return true;
  }

  public synchronized void releaseBytes(int member, int byteCount) {
    heldBytesByMember.merge(member, -byteCount, Integer::sum);
    freeBytes += byteCount;
  }
}
