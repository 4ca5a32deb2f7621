package org.zinnia.tierlog.lab.network;

import java.util.List;
import java.util.Set;

/**
 * The network faults in force. Groups are listed per fault, because the members of one group still
 * reach each other.
 *
 * @param isolatedGroups members that, with their clients, exchange nothing with the rest
 * @param outboundBlockedGroups replicas that receive from the rest but cannot send to it
 * @param lossyReplicas replicas whose links lose extra packets each way
 * @param throttledReplicas replicas whose upload is capped at a fraction of its recent mean
 * @param delayedReplicas replicas whose links have three times their round trip
 */
public record LinkFaults(
    List<Set<Integer>> isolatedGroups,
    List<Set<Integer>> outboundBlockedGroups,
    Set<Integer> lossyReplicas,
    Set<Integer> throttledReplicas,
    Set<Integer> delayedReplicas) {
  public static final LinkFaults NONE =
      new LinkFaults(List.of(), List.of(), Set.of(), Set.of(), Set.of());

  boolean isBlocked(Endpoint sender, Endpoint receiver) {
    return isolatedGroups.stream()
            .anyMatch(group -> group.contains(sender.member()) != group.contains(receiver.member()))
        || outboundBlockedGroups.stream()
            .anyMatch(group -> sender.isReplicaIn(group) && !group.contains(receiver.member()));
  }

  boolean isLossy(Endpoint sender, Endpoint receiver) {
    return sender.isReplicaIn(lossyReplicas) || receiver.isReplicaIn(lossyReplicas);
  }

  boolean isDelayed(Endpoint sender, Endpoint receiver) {
    return sender.isReplicaIn(delayedReplicas) || receiver.isReplicaIn(delayedReplicas);
  }
}
