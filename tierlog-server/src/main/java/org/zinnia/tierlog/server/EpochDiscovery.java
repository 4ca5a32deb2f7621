package org.zinnia.tierlog.server;

import java.io.IOException;
import java.lang.System.Logger;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.BoundaryOffers;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.replica.DiscardedLogException;
import org.zinnia.tierlog.server.api.ReplicaHandle;
import org.zinnia.tierlog.server.config.ReplacedKeysException;
import org.zinnia.tierlog.server.config.ReplicaKeyring;
import org.zinnia.tierlog.server.runtime.LogEvent;

/**
 * Exchanges boundaries through the client API. After a governance record that only one of two
 * replicas has, the transport between them may refuse a certificate, an address or a wire version.
 */
final class EpochDiscovery {
  private static final Logger LOGGER = System.getLogger(ReplicaServer.class.getName());

  private static final int FIRST_COMPARISON_PERIODS = 4;

  private final EpochChain epochs;
  private final int siteId;
  private final int self;
  private final Supplier<List<OrderCertificate>> retainedBoundaries;

  EpochDiscovery(EpochChain epochs, int siteId) {
    this(epochs, siteId, List::of);
  }

  /** {@code retainedBoundaries} are those of the replica's own file, unverified. */
  EpochDiscovery(
      EpochChain epochs, int siteId, Supplier<List<OrderCertificate>> retainedBoundaries) {
    this.retainedBoundaries = retainedBoundaries;
    this.siteId = siteId;
    this.epochs = epochs;
    this.self = NodeIds.getVoterId(siteId);
  }

  /**
   * Fetches boundaries whenever the replica has committed nothing for two timeouts. Once the
   * replica has been removed, it waits until no peer needs the boundary from here.
   */
  void watchProgress(ReplicaHandle replica) throws InterruptedException {
    DiscoveryTimer timer = new DiscoveryTimer(replica.getStatus().checkpoint().height());
    while (!isRemoved()) {
      Thread.sleep(DiscoveryTimer.getCheckIntervalMs(epochs.getLatestEpoch().getParameters()));
      long height = replica.getStatus().checkpoint().height();
      if (timer.pollFetch(height)) {
        BoundaryFetcher.fetchFromPeers(epochs, self);
        if (timer.getFetchCount() > 1 && !isUnchangedFounder()) {
          BoundaryOffers.offerToPeers(epochs, self);
        }
        // A comparison verifies every boundary, so the interval doubles.
        long fetchCount = timer.getFetchCount();
        if (fetchCount >= FIRST_COMPARISON_PERIODS && Long.bitCount(fetchCount) == 1) {
          compareBoundaries(height);
        }
      }
    }
    while (!isRemovalComplete()) {
      Thread.sleep(getPeriodMs());
    }
    new LogEvent(
            "removed",
            "member %d has been removed, and its replica can be stopped".formatted(self),
            Map.of())
        .log(LOGGER);
  }

  /**
   * Blocks until a record has added this member. {@code bootstrap} is asked too, if it is given.
   */
  void waitUntilListed(@Nullable Address bootstrap) throws InterruptedException {
    while (!isListed(epochs.getLatestEpoch().getConfiguration())) {
      Thread.sleep(epochs.getLatestEpoch().getParameters().blockTimeoutMs());
      if (bootstrap != null) {
        BoundaryFetcher.fetchBoundaries(epochs, bootstrap);
      }
      BoundaryFetcher.fetchFromPeers(epochs, self);
    }
  }

  /**
   * Returns the latest known configuration, after fetching later ones if {@code keyring} lacks its
   * keys. It blocks.
   *
   * @throws IllegalArgumentException if a quorum knows of no later one, so a restart cannot help
   * @throws IOException if a later one may list the keys
   */
  Configuration fetchConfiguration(ReplicaKeyring keyring) throws IOException {
    Configuration known = epochs.getLatestEpoch().getConfiguration();
    if (known.isRemoved(self) || keyring.findCredentials(known).isPresent()) {
      return known;
    }
    boolean isConfirmed =
        BoundaryFetcher.fetchUntil(
                epochs,
                later -> later.isRemoved(self) || keyring.findCredentials(later).isPresent())
            || BoundaryFetcher.fetchFromQuorum(epochs);
    Configuration latest = epochs.getLatestEpoch().getConfiguration();
    if (!latest.equals(known) || adoptLostBoundaries(keyring)) {
      return fetchConfiguration(keyring);
    }
    try {
      keyring.loadLatestCredentials(epochs);
      return fetchConfiguration(keyring);
    } catch (IllegalArgumentException e) {
      if (!isListed(latest) && !(e instanceof ReplacedKeysException)) {
        throw new UnlistedMemberException(e);
      }
      if (isConfirmed) {
        throw e;
      }
      throw new IOException(
          e.getMessage() + "; too few peers answer to rule out a later configuration", e);
    }
  }

  /**
   * After a loss of disks, no voter may have committed the record that lists the keys. Follows the
   * boundaries that lead to it, if a replica has retained or been offered them, and returns whether
   * it does. It adopts no later one, since it would then ignore a plan that resumes an epoch before
   * that boundary.
   */
  private boolean adoptLostBoundaries(ReplicaKeyring keyring) {
    EpochChain lost = BoundaryOffers.fetchRetainedBoundaries(epochs);
    try {
      List<OrderCertificate> own = retainedBoundaries.get();
      EpochChain retained = epochs.copyUntil(0);
      own.forEach(retained::addBoundary);
      lost.adoptIfLater(retained);
    } catch (InvalidProofException e) {
      LOGGER.log(Logger.Level.WARNING, "the retained boundaries are invalid: " + e.getMessage());
    }
    Epoch known = epochs.getLatestEpoch();
    Epoch latest = lost.getLatestEpoch();
    if (latest.getNumber() <= known.getNumber()
        || !lost.getEpoch(known.getNumber()).getStartCheckpoint().equals(known.getStartCheckpoint())
        || keyring.findCredentials(latest.getConfiguration()).isEmpty()) {
      return false;
    }
    try {
      for (OrderCertificate boundary :
          lost.getBoundaries(latest.getNumber()).stream().skip(known.getNumber()).toList()) {
        epochs.addBoundary(boundary);
        if (keyring.findCredentials(epochs.getLatestEpoch().getConfiguration()).isPresent()) {
          break;
        }
      }
      return true;
    } catch (InvalidProofException _) {
      // A pending plan has given them up.
      return false;
    }
  }

  /**
   * Returns whether a quorum of the remaining members has committed this one's removal. It blocks.
   */
  boolean isRemovalComplete() {
    return isRemoved()
        && BoundaryFetcher.countBoundaryHolders(epochs)
            >= epochs.getLatestEpoch().getValidators().getQuorum();
  }

  /**
   * Looks for a recovery plan that has discarded the record with this replica's certificate. Peers
   * then refuse its connections, and so cannot announce their term.
   *
   * @throws DiscardedLogException if a plan has discarded a boundary up to {@code height}
   */
  private void compareBoundaries(long height) {
    Epoch first = epochs.getEpoch(0);
    Epoch latest = epochs.getLatestEpoch();
    if (isListed(first.getConfiguration())
        && first
            .getMember(siteId)
            .tlsCertificate()
            .equals(latest.getMember(siteId).tlsCertificate())) {
      return;
    }
    EpochChain other = EpochChain.createReplaceable(first);
    for (int peer :
        BoundaryFetcher.drawPeers(latest.getConfiguration(), self, ThreadLocalRandom.current())) {
      BoundaryFetcher.fetchBoundaries(other, latest.getMember(peer).clientAddress());
    }
    if (other.getLatestTerm() <= latest.getTerm().number() || !epochs.acceptsBranch(other)) {
      return;
    }
    for (OrderCertificate boundary : epochs.getBoundaries(latest.getNumber())) {
      if (boundary.checkpoint().height() <= height && other.isDiscarded(boundary.certificate())) {
        throw new DiscardedLogException(boundary.checkpoint().height());
      }
    }
  }

  /** Returns whether the genesis lists this replica at its present client address. */
  private boolean isUnchangedFounder() {
    Member founder = epochs.getEpoch(0).getConfiguration().findSite(siteId);
    Member current = epochs.getLatestEpoch().getConfiguration().findSite(siteId);
    return founder != null
        && current != null
        && founder.clientAddress().equals(current.clientAddress());
  }

  private boolean isListed(Configuration configuration) {
    return configuration.findSite(siteId) != null;
  }

  private boolean isRemoved() {
    return epochs.getLatestEpoch().getConfiguration().isRemoved(self);
  }

  private long getPeriodMs() {
    return 2L * epochs.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
