package org.zinnia.tierlog.dissemination.lane;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;

/**
 * The commit certificates of one lane that a replica has heard of. Most are never used, so they
 * stay unverified until one is. Each source has its own short queue, and loses it with its first
 * invalid one.
 */
public final class LaneCertificates {
  private static final int MAX_PER_SOURCE = 16;

  private final Map<Source, Deque<QuorumCertificate>> unverified = new LinkedHashMap<>();

  /**
   * How often each certificate occurs in {@link #unverified}. Searches use these keys, because all
   * members may remind tier 2's leader of the same few certificates.
   */
  private final Map<QuorumCertificate, Integer> referenceCounts = new LinkedHashMap<>();

  private final Set<Source> rejectedSources = new HashSet<>();
  private final Deque<QuorumCertificate> verified = new ArrayDeque<>();

  /**
   * A correct relay parent relays headers unchecked, so their certificates do not count against its
   * own word.
   */
  record Source(int member, boolean isFromHeader) {}

  /**
   * Returns whether the set of distinct unverified certificates has changed.
   *
   * @param isSupplier whether {@code source} supplies this lane. Any member may send a reminder, so
   *     only the latest certificate of each other source is kept.
   */
  boolean offer(Source source, boolean isSupplier, QuorumCertificate certificate) {
    if (!certificate.isCommit() || rejectedSources.contains(source)) {
      return false;
    }
    Deque<QuorumCertificate> queue = unverified.computeIfAbsent(source, _ -> new ArrayDeque<>());
    if (certificate.equals(queue.peekLast())) {
      return false;
    }
    queue.add(certificate);
    boolean isChanged = referenceCounts.merge(certificate, 1, Integer::sum) == 1;
    if (queue.size() > (isSupplier ? MAX_PER_SOURCE : 1)) {
      isChanged |= releaseReference(queue.removeFirst());
    }
    return isChanged;
  }

  public boolean isVerified(QuorumCertificate certificate) {
    return verified.contains(certificate);
  }

  public void addVerified(QuorumCertificate certificate) {
    addBounded(verified, certificate);
  }

  /** Rejects and returns the sources of a certificate that has failed verification. */
  List<Source> reject(QuorumCertificate certificate) {
    List<Source> sources =
        unverified.entrySet().stream()
            .filter(entry -> entry.getValue().contains(certificate))
            .map(Map.Entry::getKey)
            .toList();
    sources.forEach(this::rejectSource);
    return sources;
  }

  /** Ignores {@code source} from now on, and returns whether any of its certificates was kept. */
  boolean rejectSource(Source source) {
    rejectedSources.add(source);
    Deque<QuorumCertificate> certificates = unverified.remove(source);
    if (certificates != null) {
      certificates.forEach(this::releaseReference);
    }
    return certificates != null;
  }

  /**
   * Returns the certificate of the highest committed batch that {@code filter} accepts, verified or
   * not.
   */
  public @Nullable QuorumCertificate findHighest(Predicate<ProposalRef> filter) {
    QuorumCertificate highestVerified = findHigher(verified.reversed(), null, filter);
    return findHigher(referenceCounts.keySet(), highestVerified, filter);
  }

  /** Returns the certificates of the batches that {@code filter} accepts, verified or not. */
  List<QuorumCertificate> listCertificates(Predicate<ProposalRef> filter) {
    return Stream.concat(verified.stream(), referenceCounts.keySet().stream())
        .filter(certificate -> filter.test(certificate.getCommitted()))
        .toList();
  }

  void removeUpTo(long height) {
    Predicate<QuorumCertificate> isOrdered =
        certificate -> certificate.getCommitted().height() <= height;
    verified.removeIf(isOrdered);
    unverified.values().forEach(certificates -> certificates.removeIf(isOrdered));
    unverified.values().removeIf(Deque::isEmpty);
    referenceCounts.keySet().removeIf(isOrdered);
  }

  /** Returns whether that was the last reference to {@code certificate}. */
  private boolean releaseReference(QuorumCertificate certificate) {
    return referenceCounts.computeIfPresent(
            certificate, (_, count) -> count == 1 ? null : count - 1)
        == null;
  }

  private static @Nullable QuorumCertificate findHigher(
      Iterable<QuorumCertificate> certificates,
      @Nullable QuorumCertificate initial,
      Predicate<ProposalRef> filter) {
    QuorumCertificate best = initial;
    for (QuorumCertificate certificate : certificates) {
      ProposalRef committed = certificate.getCommitted();
      if ((best == null || committed.height() > best.getCommitted().height())
          && filter.test(committed)) {
        best = certificate;
      }
    }
    return best;
  }

  private static void addBounded(
      Deque<QuorumCertificate> certificates, QuorumCertificate certificate) {
    if (!certificate.equals(certificates.peekLast())) {
      certificates.add(certificate);
    }
    if (certificates.size() > MAX_PER_SOURCE) {
      certificates.removeFirst();
    }
  }
}
