package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * A replica's credentials in each configuration. It reads them when a configuration first names
 * them: from the key directory, or else from the {@link #resolveNextDirectory next one}. A rotation
 * therefore needs no restart. Thread-safe.
 */
public final class ReplicaKeyring implements Keyring {
  private final int siteId;
  private final Path keyDirectory;
  private final Crypto crypto;
  private final CredentialCache cache;

  /** By {@link Member#listReplicaKeys}, in the order of loading. */
  private final SequencedMap<List<Bytes>, ReplicaCredentials> loaded = new LinkedHashMap<>();

  private final Map<Long, ReplicaKeys> keysByConfiguration = new ConcurrentHashMap<>();

  public ReplicaKeyring(int siteId, Path keyDirectory, Crypto crypto, CredentialCache cache) {
    this.cache = cache;
    this.siteId = siteId;
    this.keyDirectory = keyDirectory;
    this.crypto = crypto;
  }

  /** Returns where the keys that are to replace those in {@code keyDirectory} are kept. */
  public static Path resolveNextDirectory(Path keyDirectory) {
    Path normalized = keyDirectory.toAbsolutePath().normalize();
    return normalized.resolveSibling(normalized.getFileName() + ".next");
  }

  @Override
  public int member() {
    return NodeIds.getVoterId(siteId);
  }

  @Override
  public int getSiteId() {
    return siteId;
  }

  /** A call of {@link #loadCredentials} must have succeeded before. */
  @Override
  public ReplicaKeys selectKeys(Configuration configuration) {
    return keysByConfiguration.computeIfAbsent(
        configuration.number(),
        _ -> findCredentials(configuration).orElseGet(this::getLastLoaded).keys());
  }

  /**
   * Returns the credentials that {@code configuration} lists, or empty if {@link #loadCredentials}
   * fails.
   */
  public Optional<ReplicaCredentials> findCredentials(Configuration configuration) {
    try {
      return Optional.of(loadCredentials(configuration));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /**
   * Returns the credentials that {@code configuration} lists.
   *
   * @throws IllegalArgumentException if it does not have the member, or lists other keys
   */
  public synchronized ReplicaCredentials loadCredentials(Configuration configuration)
      throws IOException {
    Member description = configuration.findSite(siteId);
    if (description == null) {
      throw loaded.isEmpty() || !NodeIds.isObserver(siteId)
          ? new IllegalArgumentException(
              "configuration %d has no %s; a new %s starts once the record that adds it is in effect"
                  .formatted(
                      configuration.number(),
                      NodeIds.formatSite(siteId),
                      NodeIds.isObserver(siteId) ? "observer" : "member"))
          : new ReplacedKeysException(siteId);
    }

    ReplicaCredentials credentials = loaded.get(description.listReplicaKeys());
    if (credentials == null) {
      try {
        credentials = readCredentials(description);
      } catch (IllegalArgumentException e) {
        throw loaded.isEmpty()
            ? e
            : new ReplacedKeysException(siteId, configuration.number(), keyDirectory, e);
      }
      loaded.put(description.listReplicaKeys(), credentials);
      cache.addCredentials(description, credentials);
    }
    return credentials;
  }

  /**
   * Returns the credentials of the latest configuration of {@code epochs}.
   *
   * @throws ReplacedKeysException if the key directory holds those of an earlier one
   */
  public ReplicaCredentials loadLatestCredentials(EpochChain epochs) throws IOException {
    Epoch latest = epochs.getLatestEpoch();
    for (long number = latest.getNumber(); number >= 0; number--) {
      if (findCredentials(epochs.getEpoch(number).getConfiguration()).isPresent()) {
        break;
      }
    }
    return loadCredentials(latest.getConfiguration());
  }

  @Override
  public synchronized boolean hasKeys(Member description) {
    if (loaded.containsKey(description.listReplicaKeys())) {
      return true;
    }
    try {
      readCredentials(description);
      return true;
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  private ReplicaCredentials readCredentials(Member description) throws IOException {
    ReplicaCredentials cached = cache.findCredentials(description);
    if (cached != null) {
      return cached;
    }
    try {
      return ReplicaCredentials.load(keyDirectory, member(), description, crypto);
    } catch (IOException | IllegalArgumentException e) {
      Path next = resolveNextDirectory(keyDirectory);
      if (!Files.isDirectory(next)) {
        throw e;
      }
      return ReplicaCredentials.load(next, member(), description, crypto);
    }
  }

  private synchronized ReplicaCredentials getLastLoaded() {
    return loaded.lastEntry().getValue();
  }
}
