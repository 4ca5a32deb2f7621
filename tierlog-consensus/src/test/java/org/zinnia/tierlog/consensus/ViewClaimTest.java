package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class ViewClaimTest {
  private static final View VIEW = new View(1, 0);

  private final ValidatorFixture fixture =
      new ValidatorFixture(new SigningCluster(4, 1), Tier.LANE, 0);
  private final ViewClaim claim =
      new ViewClaim(
          fixture.config,
          fixture.createPeers(),
          fixture.clock,
          VIEW,
          fixture.certifyTimeoutVotes(0));

  /** A corrupted committee can sign any number of ever higher certificates. */
  @Test
  void onlyTheLatestRequestsStayOpen() {
    List<QuorumCertificate> certificates =
        Stream.iterate(
                fixture.genesis, base -> fixture.certify(fixture.createProposal(View.FIRST, base)))
            .limit(ViewClaim.MAX_REQUESTS + 1)
            .toList();

    certificates.forEach(claim::poll);

    assertThat(collectAnswers(certificates.getFirst())).isEmpty();
    assertThat(collectAnswers(certificates.get(1))).containsExactly(certificates.get(1));
  }

  private List<QuorumCertificate> collectAnswers(QuorumCertificate base) {
    ViewStatement statement = new ViewStatement(VIEW, base.statement());
    return fixture.others.stream()
        .map(
            member ->
                claim.onAnswer(
                    member, new ViewAnswer(statement, fixture.cluster.sign(member, statement))))
        .filter(Objects::nonNull)
        .map(ViewClaim.Result::base)
        .toList();
  }
}
