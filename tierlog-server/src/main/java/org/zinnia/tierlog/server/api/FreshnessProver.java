package org.zinnia.tierlog.server.api;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Answers clients' nonces with {@link FreshnessProof}s. Thread-safe.
 *
 * <p>All waiting nonces form one <em>round</em>, a Merkle tree for which tier 2 commits 16 bytes.
 * One round is in flight at a time, however many clients ask. A member may start rounds only at an
 * interval that grows with the membership, so one that asks every replica still causes at most
 * {@link #MAX_ROUNDS_PER_S} in the whole cluster.
 */
final class FreshnessProver {
  private static final int MAX_ROUNDS_PER_S = 200;

  /** A commit may outlast a call, so a retry with the same nonce finds its round among these. */
  private static final int MAX_STARTED_ROUNDS = 8;

  /** Stands for a member id. Only the single round in flight limits the replica's own checks. */
  private static final int READINESS_CHECK = MemberQuota.ANONYMOUS - 1;

  private static final class Round {
    /** By the identity of each call's leaf, so that a cancelled call removes only its own. */
    final Set<Hash> waitingLeaves = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The leaves whose calls have ended without an answer since the round started. */
    final Set<Hash> abandonedLeaves = new HashSet<>();

    /** Empty until the round starts. */
    final Map<Hash, Integer> indexesByLeaf = new HashMap<>();

    /** From the block that carries the round's nonce. */
    final List<Proposal> blocks = new ArrayList<>();

    MerkleTree tree = new MerkleTree(List.of());
    @Nullable OrderCertificate order;

    void buildTree() {
      List<Hash> leaves = List.copyOf(waitingLeaves);
      IntStream.range(0, leaves.size())
          .forEach(index -> indexesByLeaf.put(leaves.get(index), index));
      tree = new MerkleTree(leaves);
    }

    Nonce deriveBlockNonce() {
      return FreshnessProof.deriveBlockNonce(tree.computeRoot());
    }
  }

  private final EpochChain epochs;
  private final ReplicaHandle replica;
  private final FreshnessProxy proxy;
  private final Map<Integer, Long> nextStartNsByMember = new HashMap<>();
  private final Deque<Round> startedRounds = new ArrayDeque<>();
  private Round openRound = new Round();
  private volatile @Nullable Round roundInFlight;

  FreshnessProver(EpochChain epochs, ReplicaHandle replica) {
    this.epochs = epochs;
    this.replica = replica;
    this.proxy = new FreshnessProxy(epochs, replica);
  }

  /** Returns the shortest time between two rounds that one caller starts. */
  static long getRoundIntervalNs(Epoch epoch) {
    return TimeUnit.SECONDS.toNanos(epoch.getValidators().getSize()) / MAX_ROUNDS_PER_S;
  }

  void close() {
    proxy.close();
  }

  /** Blocks for the answer, or returns null once {@link System#nanoTime} passes the deadline. */
  @Nullable ProveFreshnessResponse proveFreshness(int member, Nonce clientNonce, long deadlineNs)
      throws InterruptedException {
    if (replica.getStatus().isObserver()) {
      return proxy.proveFreshness(clientNonce, deadlineNs);
    }
    Hash leaf = FreshnessProof.computeLeafHash(clientNonce);
    Round round = awaitCommittedRound(member, leaf, deadlineNs);
    if (round == null) {
      return null;
    }
    MerkleProof path = round.tree.proveLeaf(Objects.requireNonNull(round.indexesByLeaf.get(leaf)));
    return ProveFreshnessResponse.newBuilder()
        .setOrderCertificate(WireBytes.encodeField(Objects.requireNonNull(round.order)))
        .setProof(WireBytes.encodeField(new FreshnessProof(path, round.blocks)))
        .build();
  }

  /** Returns whether a round that is newer than this call has committed by the deadline. */
  boolean commitFreshNonce(long deadlineNs) throws InterruptedException {
    return proveFreshness(READINESS_CHECK, Nonce.draw(new SecureRandom()), deadlineNs) != null;
  }

  /** Returns whether {@link #onCommitted} needs the next block. It takes no lock. */
  boolean isAwaitingBlocks() {
    return roundInFlight != null;
  }

  /** Takes the next committed block, with its own order certificate if it has one. */
  synchronized void onCommitted(Proposal block, @Nullable OrderCertificate order) {
    Round round = roundInFlight;
    if (round == null
        || (round.blocks.isEmpty() && !block.getNonces().contains(round.deriveBlockNonce()))) {
      return;
    }
    boolean followsGap =
        !round.blocks.isEmpty() && !block.getParent().equals(round.blocks.getLast().getRef());
    if (followsGap
        || round.blocks.size() == FreshnessProof.MAX_BLOCKS
        || block.getBlock().checkpoint().isBoundary()) {
      round.blocks.clear();
      replica.requestNonceCommit(round.deriveBlockNonce());
      return;
    }
    round.blocks.add(block);
    if (order != null) {
      round.order = order;
      roundInFlight = null;
      notifyAll();
    }
  }

  /** The round that it returns no longer changes. */
  private synchronized @Nullable Round awaitCommittedRound(int member, Hash leaf, long deadlineNs)
      throws InterruptedException {
    Round round =
        startedRounds.stream()
            .filter(started -> started.abandonedLeaves.contains(leaf))
            .findAny()
            .orElse(openRound);
    if (round == openRound) {
      round.waitingLeaves.add(leaf);
    }
    try {
      while (round.order == null) {
        long nowNs = System.nanoTime();
        long waitNs = deadlineNs - nowNs;
        if (waitNs <= 0) {
          return null;
        }
        if (roundInFlight == null) {
          waitNs = Math.min(waitNs, nextStartNsByMember.getOrDefault(member, nowNs) - nowNs);
          if (waitNs <= 0) {
            startRound(member, nowNs);
          }
        }
        TimeUnit.NANOSECONDS.timedWait(this, waitNs);
      }
      return round;
    } finally {
      if (round == openRound) {
        round.waitingLeaves.remove(leaf);
      } else if (round.order == null) {
        round.abandonedLeaves.add(leaf);
      } else {
        round.abandonedLeaves.remove(leaf);
      }
    }
  }

  private void startRound(int member, long nowNs) {

    if (member != READINESS_CHECK) {
      nextStartNsByMember.put(member, nowNs + getRoundIntervalNs(epochs.getLatestEpoch()));
    }
    Round round = openRound;
    openRound = new Round();
    round.buildTree();
    startedRounds.add(round);
    if (startedRounds.size() > MAX_STARTED_ROUNDS) {
      startedRounds.removeFirst();
    }
    roundInFlight = round;
    replica.requestNonceCommit(round.deriveBlockNonce());
  }
}
