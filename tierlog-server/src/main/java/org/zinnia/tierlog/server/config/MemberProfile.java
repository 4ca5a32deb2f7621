package org.zinnia.tierlog.server.config;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.GovernanceKey;
import org.zinnia.tierlog.protocol.cluster.Member;

/**
 * The components of a {@link Member} that an operator chooses: all except the keys of its key
 * directory.
 */
public record MemberProfile(
    String name,
    String region,
    Address peerAddress,
    Address clientAddress,
    int accountCount,
    long openingBalance,
    @Nullable GovernanceKey governanceKey) {
  /** Creates the profile of a member without a governance key. */
  public MemberProfile(
      String name,
      String region,
      Address peerAddress,
      Address clientAddress,
      int accountCount,
      long openingBalance) {
    this(name, region, peerAddress, clientAddress, accountCount, openingBalance, null);
  }

  public static MemberProfile copyOf(Member member) {
    return new MemberProfile(
        member.name(),
        member.region(),
        member.peerAddress(),
        member.clientAddress(),
        member.accountCount(),
        member.openingBalance(),
        member.governanceKey());
  }
}
