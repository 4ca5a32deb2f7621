package org.zinnia.tierlog.protocol.cluster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The part of a {@link Configuration} that lists observers and secondary sites.
 *
 * @param descriptions by {@link ObserverChange#id}
 * @param switchedMembers the members whose secondary site votes
 * @param refilledAtMs the log's time at which each token bucket that has been used is full again
 */
public record ObserverRegistry(
    Map<Integer, Member> descriptions,
    Set<Integer> switchedMembers,
    Map<Bucket, Long> refilledAtMs) {
  public static final ObserverRegistry EMPTY = new ObserverRegistry(Map.of(), Set.of(), Map.of());

  /** The capacity of a token bucket, in records. */
  public static final int MAX_BURST = 6;

  /** Every later receipt contains each boundary, so a member may add few to the scheduled ones. */
  private static final int RECORDS_PER_EPOCH_DURATION = 4;

  /** Site switches have a bucket of their own, so that adding observers never delays a failover. */
  public record Bucket(int member, boolean isForSwitches) {
    private Bucket(MemberRecord record) {
      this(record.member(), record.action() instanceof SiteSwitch);
    }
  }

  public ObserverRegistry {
    descriptions = Map.copyOf(descriptions);
    switchedMembers = Set.copyOf(switchedMembers);
    refilledAtMs = Map.copyOf(refilledAtMs);
  }

  /** Returns the ids of all observers, standbys included, in ascending order. */
  public List<Integer> listIds() {
    return descriptions.keySet().stream().sorted().toList();
  }

  public @Nullable Member findSecondarySite(int member) {
    return NodeIds.isObserver(member) ? null : descriptions.get(NodeIds.getStandbyId(member));
  }

  /** Returns the log's time from which the rate limit allows {@code record}. */
  long getAllowedAtMs(MemberRecord record, Parameters parameters) {
    return isRevocation(record)
        ? 0
        : refilledAtMs.getOrDefault(new Bucket(record), 0L)
            - (MAX_BURST - 1) * getIntervalMs(parameters);
  }

  ObserverRegistry applyRecord(MemberRecord record, long timestampMs, Parameters parameters) {
    int member = record.member();
    Map<Integer, Member> nextDescriptions = new HashMap<>(descriptions);
    Set<Integer> nextSwitched = new HashSet<>(switchedMembers);
    switch (record.action()) {
      case ObserverChange change -> {
        List<Integer> ids = NodeIds.listObserverIds(member);
        Checks.checkArgument(
            ids.contains(change.id()),
            "the observer's id is %d, expected one of %s for member %d",
            change.id(),
            ids,
            member);
        applyChange(change, nextDescriptions);
      }
      case SiteSwitch _ -> {
        Checks.checkArgument(
            findSecondarySite(member) != null, "member %d has no secondary site", member);
        if (!nextSwitched.remove(member)) {
          nextSwitched.add(member);
        }
      }
    }

    Map<Bucket, Long> nextRefills = new HashMap<>(refilledAtMs);
    if (!isRevocation(record)) {
      Bucket bucket = new Bucket(record);
      nextRefills.put(
          bucket,
          Math.max(refilledAtMs.getOrDefault(bucket, 0L), timestampMs) + getIntervalMs(parameters));
    }
    return new ObserverRegistry(nextDescriptions, nextSwitched, nextRefills);
  }

  /**
   * Also removes a member's observer whose certificate the proposal lists. A member could otherwise
   * void any proposal by authorising an observer with one of its certificates.
   *
   * @param refillsBuckets whether the interval changes, in whose units {@link #refilledAtMs} counts
   */
  ObserverRegistry applyProposal(GovernanceProposal proposal, boolean refillsBuckets) {
    Map<Integer, Member> next = new HashMap<>(descriptions);
    Set<Bytes> certificates = new HashSet<>();
    proposal.listDescriptions().forEach(member -> certificates.add(member.tlsCertificate()));
    for (ObserverChange change : proposal.listObserverChanges()) {
      Checks.checkArgument(
          !NodeIds.isMemberAuthorized(change.id()),
          "only member %d changes observer %d",
          NodeIds.getOwner(change.id()),
          change.id());
      applyChange(change, next);
    }
    next.entrySet()
        .removeIf(
            entry ->
                proposal.removedMembers().contains(NodeIds.getOwner(entry.getKey()))
                    || (NodeIds.isMemberAuthorized(entry.getKey())
                        && certificates.contains(entry.getValue().tlsCertificate())));

    Set<Integer> nextSwitched = new HashSet<>(switchedMembers);
    nextSwitched.removeIf(member -> !next.containsKey(NodeIds.getStandbyId(member)));
    return new ObserverRegistry(next, nextSwitched, refillsBuckets ? Map.of() : refilledAtMs);
  }

  /** Returns the descriptions that governance has approved, in the order of their ids. */
  List<Member> listGoverned() {
    return listIds().stream()
        .filter(id -> !NodeIds.isMemberAuthorized(id))
        .map(descriptions::get)
        .toList();
  }

  private static void applyChange(ObserverChange change, Map<Integer, Member> descriptions) {
    Member description = change.description();
    if (description == null) {
      Checks.checkArgument(
          descriptions.remove(change.id()) != null, "there is no observer %d", change.id());
    } else {
      Checks.checkArgument(
          !description.equals(descriptions.put(change.id(), description)),
          "observer %d already has this description",
          change.id());
    }
  }

  /** A revocation is never delayed. Each follows an authorisation, which bounds their number. */
  private static boolean isRevocation(MemberRecord record) {
    return record.action() instanceof ObserverChange change && change.description() == null;
  }

  private static long getIntervalMs(Parameters parameters) {
    return parameters.epochDurationMs() / RECORDS_PER_EPOCH_DURATION;
  }
}
