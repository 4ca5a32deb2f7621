package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.NonceRequest;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryQuery;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.EngineMessage.Resignation;
import org.zinnia.tierlog.consensus.message.EngineMessage.RoundStart;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewAnswer;
import org.zinnia.tierlog.consensus.message.EngineMessage.ViewConflict;
import org.zinnia.tierlog.consensus.message.EngineMessage.Vote;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.RollCallStatement;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;

@ParameterizedClass
@EnumSource(Tier.class)
class EncodingTest {
  private final List<EngineMessage> messages;
  private final EngineState state;

  EncodingTest(Tier tier) {
    ValidatorFixture fixture = new ValidatorFixture(new SigningCluster(4, 1), tier, 0);
    View view = new View(3, 2);
    Propose proposal = fixture.createProposal(view, fixture.genesis, ValidatorFixture.NONCE);
    QuorumCertificate commit =
        fixture.certify(fixture.createProposal(view, fixture.certify(proposal)));
    Progress progress = new Progress(commit, commit, fixture.certifyTimeoutVotes(2));
    Vote vote = fixture.createVote(0, proposal);
    messages =
        List.of(
            proposal,
            vote,
            new Heartbeat(commit),
            fixture.createTimeoutVote(0, 3),
            new RoundStart(progress),
            new Report(progress),
            new NewView(2, progress.timeoutVotes(), commit),
            new ViewAnswer(proposal.viewCertificate().statement(), vote.signature()),
            new ViewConflict(vote.getEngine(), view),
            new EngineMessage.Keepalive(vote.getEngine(), view, 7, 3, true),
            new EngineMessage.LostQuorumVote(vote.getEngine(), vote.signature()),
            new Resignation(vote.getEngine(), view),
            new NonceRequest(vote.getEngine(), ValidatorFixture.NONCE, true),
            new EngineMessage.RollCall(Hash.ZERO, progress),
            new EngineMessage.RollCallAnswer(
                new RollCallStatement(Hash.ZERO, vote.statement()), vote.signature()),
            fixture.createRollCallResult(ValidatorFixture.NONCE, progress, fixture.others),
            new RecoveryQuery(vote.getEngine(), ValidatorFixture.NONCE, true),
            new RecoveryAnswer(ValidatorFixture.NONCE, progress, true));
    state = new EngineState(view, vote.statement(), commit, progress.timeoutVotes());
  }

  @Test
  void everyMessageTypeAndTheStoredStateHaveOneEncoding() {
    assertThat(messages)
        .<Class<?>>extracting(Object::getClass)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(EngineMessage.class.getDeclaredClasses()).filter(Class::isRecord).toList());
    messages.forEach(message -> CodecAssertions.assertCanonical(message, EngineMessage::decode));
    CodecAssertions.assertCanonical(state, EngineState::decode);
  }

  @Test
  void mutatedBytesDecodeCanonicallyOrNotAtAll() {
    MutationFuzzer.assertDecoderIsTotal(messages, EngineMessage::decode);
    MutationFuzzer.assertDecoderIsTotal(List.of(state), EngineState::decode);
  }
}
