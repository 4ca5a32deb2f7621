package org.zinnia.tierlog.server.config;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The keys that a process has used. Its replica starts again to repair its store, when their files
 * may have been encrypted with a passphrase that the process lacks. Thread-safe.
 */
public final class CredentialCache {
  private final Map<List<Bytes>, ReplicaCredentials> credentialsByKeys = new ConcurrentHashMap<>();

  void addCredentials(Member description, ReplicaCredentials credentials) {
    credentialsByKeys.put(description.listReplicaKeys(), credentials);
  }

  @Nullable ReplicaCredentials findCredentials(Member description) {
    return credentialsByKeys.get(description.listReplicaKeys());
  }
}
