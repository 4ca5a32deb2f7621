package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * What a {@link Configuration} holds for one member id.
 *
 * @param clientKeySlots the member's client keys by key index. A key keeps its index for as long as
 *     it is valid, so bundles in flight survive the revocation of another key. A free slot is
 *     empty.
 */
public record Membership(Member member, List<Bytes> clientKeySlots, Role role) {
  /** What the configuration lets a member do. */
  public enum Role {
    /**
     * It has accounts and clients, and its replica follows the log, but it counts toward no quorum.
     */
    LEARNER,
    /** It counts toward the quorums of tier 2, of one committee and of governance. */
    VOTER,
    REMOVED
  }

  public Membership {
    clientKeySlots = List.copyOf(clientKeySlots);
  }

  /** Returns false once the member has been removed. */
  public boolean isActive() {
    return role != Role.REMOVED;
  }

  static Membership create(Member member, Role role) {
    return new Membership(member, member.clientKeys(), role);
  }

  Membership promoteToVoter() {
    return new Membership(member, clientKeySlots, Role.VOTER);
  }

  /**
   * Frees the slots of the keys that {@code next} omits, and gives each new key the lowest free
   * slot.
   */
  Membership replaceMember(Member next) {
    Checks.checkArgument(
        next.accountCount() == member.accountCount()
            && next.openingBalance() == member.openingBalance(),
        "member %s has accountCount %d and openingBalance %d, which cannot change",
        member.name(),
        member.accountCount(),
        member.openingBalance());
    Checks.checkArgument(
        next.governanceKey() != null || member.governanceKey() == null,
        "member %s has a governance key, which can be replaced but not dropped",
        member.name());
    List<Bytes> slots = new ArrayList<>(clientKeySlots);
    slots.replaceAll(key -> next.clientKeys().contains(key) ? key : Bytes.EMPTY);
    for (Bytes key : next.clientKeys()) {
      if (slots.contains(key)) {
        continue;
      }
      if (slots.contains(Bytes.EMPTY)) {
        slots.set(slots.indexOf(Bytes.EMPTY), key);
      } else {
        slots.add(key);
      }
    }
    return new Membership(next, slots, role);
  }

  Membership deactivate() {
    return new Membership(member, List.of(), Role.REMOVED);
  }
}
