package org.zinnia.tierlog.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/**
 * Collects a quorum of signatures on one statement. It verifies their sum with one pairing check,
 * and bisects only if that fails. The senders of bad shares are marked as faulty, so each costs one
 * search.
 */
final class SignatureCollector {
  private final ValidatorSet validators;
  private final Peers peers;
  private final Statement statement;
  private final Map<Integer, Bytes> shares = new HashMap<>();

  /** The members whose shares have not been part of a valid sum yet. */
  private final List<Integer> uncheckedMembers = new ArrayList<>();

  /** The members whose shares came through another replica, which may have altered them. */
  private final Set<Integer> forwardedMembers = new HashSet<>();

  private int threshold;

  SignatureCollector(ValidatorSet validators, Peers peers, Statement statement) {
    this.validators = validators;
    this.peers = peers;
    this.statement = statement;
    this.threshold = validators.getQuorum();
  }

  /** Returns no further aggregate until every validator has a valid share. */
  void requireAllValidators() {
    threshold = validators.getSize();
  }

  boolean hasShare(int member) {
    return shares.containsKey(member);
  }

  /** Adds a share, and returns the verified aggregate if there is a quorum of valid shares. */
  @Nullable AggregateSignature addShare(int member, Bytes signature) {
    if (shares.putIfAbsent(member, signature) != null) {
      return null;
    }
    uncheckedMembers.add(member);
    if (shares.size() >= threshold) {
      uncheckedMembers.stream().filter(other -> !peers.isAccepted(other)).forEach(shares::remove);
      uncheckedMembers.removeIf(other -> !peers.isAccepted(other));
    }
    if (shares.size() < threshold) {
      return null;
    }
    if (!uncheckedMembers.isEmpty() && !isSumValid(uncheckedMembers)) {
      removeInvalidShares(uncheckedMembers);
    }
    uncheckedMembers.clear();
    return shares.size() >= threshold ? validators.aggregate(shares) : null;
  }

  /** Does the same, but does not hold an invalid share against {@code member} if it was forwarded. */
  @Nullable AggregateSignature addShare(int member, Bytes signature, boolean isForwarded) {
    if (isForwarded && !hasShare(member)) {
      forwardedMembers.add(member);
    }
    return addShare(member, signature);
  }

  /** Searches {@code members}, whose sum is invalid. */
  private void removeInvalidShares(List<Integer> members) {
    if (members.size() == 1) {
      int member = members.getFirst();
      shares.remove(member);
      if (forwardedMembers.remove(member)) {
        peers.onInvalidForwardedShare(member);
      } else {
        peers.markFaulty(member, "invalid signature on " + statement);
      }
      return;
    }
    List<Integer> left = members.subList(0, members.size() / 2);
    List<Integer> right = members.subList(members.size() / 2, members.size());
    boolean isLeftValid = isSumValid(left);
    if (!isLeftValid) {
      removeInvalidShares(left);
    }
    if (isLeftValid || !isSumValid(right)) {
      removeInvalidShares(right);
    }
  }

  private boolean isSumValid(List<Integer> members) {
    Map<Integer, Bytes> subset = HashMap.newHashMap(members.size());
    members.forEach(member -> subset.put(member, shares.get(member)));
    AggregateSignature sum = validators.aggregate(subset);
    return sum != null && validators.verifySignature(statement, sum);
  }
}
