package org.zinnia.tierlog.server.config;

import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Member;

/** The components of a {@link Member} that an operator chooses: all except its keys. */
public record MemberProfile(
    String name,
    String region,
    Address peerAddress,
    Address clientAddress,
    int accountCount,
    long openingBalance) {
  public static MemberProfile copyOf(Member member) {
    return new MemberProfile(
        member.name(),
        member.region(),
        member.peerAddress(),
        member.clientAddress(),
        member.accountCount(),
        member.openingBalance());
  }
}
