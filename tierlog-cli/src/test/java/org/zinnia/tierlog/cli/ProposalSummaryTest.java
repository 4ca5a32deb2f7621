package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.governance.ProposalFile;

/** Bug 40: text that a proposer chooses must not hide or imitate a change. */
class ProposalSummaryTest extends ClientCommandsTestBase {
  private static final Address ADDRESS = new Address("host", 1);

  @ParameterizedTest
  @ValueSource(strings = {"a\u009b4A", "a\u202eb", "b\u0430nk", "a\nb", "a    name: b"})
  void aNameRegionOrHostThatADescriptorCannotHaveIsRefused(String text) {
    for (Member member :
        List.of(
            changeMember(text, "region", ADDRESS),
            changeMember("name", text, ADDRESS),
            changeMember("name", "region", new Address(text, 1)))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> createSummary(member, ""))
          .withMessageMatching(".*invalid (name or region|host).*");
    }
  }

  @Test
  void aLeaderRegionMustBeAValidName() {
    Member member = changeMember("name", "region", ADDRESS);

    assertThat(createSummary(member, "region").changes())
        .contains("leader_region: \"\" -> \"region\"");
    assertThatIllegalArgumentException().isThrownBy(() -> createSummary(member, "a\u009b4A"));
  }

  /** Bug 205. */
  @Test
  void aMemberCannotTakeAnotherMembersNameAddressOrClientKey() {
    Member other = getEpoch().getMember(2);
    for (Member member :
        List.of(
            changeMember(other.name(), "region", ADDRESS),
            changeMember("name", "region", other.clientAddress()),
            changeMember("name", "region", ADDRESS).withClientKeys(other.clientKeys()))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> createSummary(member, ""))
          .withMessageContaining("have the same");
    }
  }

  /** Bug 205. */
  @ParameterizedTest
  @ValueSource(strings = {"reply key", "TLS certificate", "client key"})
  void aMalformedKeyOrCertificateIsRefused(String field) {
    Member valid = changeMember("name", "region", ADDRESS);
    Bytes zeros = Bytes.wrap(new byte[32]);
    Member member =
        new Member(
            valid.name(),
            valid.region(),
            valid.peerAddress(),
            valid.clientAddress(),
            valid.voteKey(),
            valid.possessionProof(),
            field.equals("reply key") ? zeros : valid.replyKey(),
            field.equals("TLS certificate") ? zeros : valid.tlsCertificate(),
            field.equals("client key") ? List.of(zeros) : valid.clientKeys(),
            valid.accountCount(),
            valid.openingBalance());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> createSummary(member, ""))
        .withMessageContaining("invalid " + field);
  }

  /** Bug 205. */
  @Test
  void aRemovedMembersNameCanBeUsedAgain() {
    Member member = changeMember(getEpoch().getMember(7).name(), "region", ADDRESS);
    GovernanceProposal proposal =
        new GovernanceProposal(
            1, 0, List.of(new MemberChange(3, member)), List.of(7), 1, Parameters.derive(1, 2, 1));

    assertThat(createSummary(proposal).changes()).contains("remove member 7, \"bank-7\"");
  }

  private Epoch getEpoch() {
    return Epoch.createFirst(cluster.getGenesis(), Crypto.createNative());
  }

  private Member changeMember(String name, String region, Address peerAddress) {
    Member member = getEpoch().getMember(3);
    return new Member(
        name,
        region,
        peerAddress,
        member.clientAddress(),
        member.voteKey(),
        member.possessionProof(),
        member.replyKey(),
        member.tlsCertificate(),
        member.clientKeys(),
        member.accountCount(),
        member.openingBalance());
  }

  private ProposalSummary createSummary(Member member, String leaderRegion) {
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            0,
            List.of(new MemberChange(3, member)),
            List.of(),
            2,
            Parameters.derive(1, 2, 1).withLeaderRegion(leaderRegion));
    return createSummary(proposal);
  }

  private ProposalSummary createSummary(GovernanceProposal proposal) {
    return ProposalSummary.create(
        new ProposalFile(getEpoch().getClusterId(), proposal, List.of()), getEpoch());
  }
}
