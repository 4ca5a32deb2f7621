package org.zinnia.tierlog.dissemination.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

class ChunkAssemblerTest {
  private static final int CHUNK_COUNT = 7;

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(4, 1), RecoveryMarker.NONE);
  private final Epoch epoch = fixture.start.epoch();
  private final ValidatorSet committee = epoch.getCommittees().getFirst();
  private final VerifiedBundle largeBundle =
      fixture.cluster.createBundle(new StreamId(1, 0), 0, 1, 200_000);
  private final VerifiedBundle smallBundle =
      fixture.cluster.createBundle(new StreamId(2, 0), 0, 1, 100);
  private final BatchBody body = BatchBody.concatenate(List.of(largeBundle, smallBundle));
  private final Proposal proposal =
      fixture.cluster.createBatch(0, fixture.cluster.getLaneGenesis(0), body.getBatch());
  private final ChunkAssembler assembler =
      new ChunkAssembler(epoch, committee, fixture.misbehavior);

  @ParameterizedTest
  @ValueSource(ints = {0, 3, CHUNK_COUNT})
  void anotherPeerResumesAnInterruptedAnswer(int receivedCount) {
    assertThat(receiveMessages(1, requestAnswer().subList(0, receivedCount))).isNull();

    List<PeerMessage> answer = requestAnswer();

    assertThat(answer).hasSize(CHUNK_COUNT - receivedCount + 1);
    assertThat(receiveMessages(2, answer)).isEqualTo(body.getEncoding());
    assertThat(assembler.prepareResumption()).isNull();
  }

  @Test
  void anAnswerResumesAnInterruptedPush() {
    assertThat(assembler.addPushedChunk(1, signChunk(getLeader(), 1, 0))).isTrue();

    List<PeerMessage> answer = requestAnswer();

    assertThat(answer).hasSize(CHUNK_COUNT);
    assertThat(receiveMessages(2, answer)).isEqualTo(body.getEncoding());
  }

  @Test
  void wrongChunksOfOnePeerDoNotSpoilTheNextAnswer() {
    assembler.addPulledChunk(1, createWrongChunk(0), /* isLate= */ false);

    assertThat(receiveMessages(2, requestAnswer())).isEqualTo(body.getEncoding());
  }

  @Test
  void lateAnswersOfOtherPeersDoNotEvictTheCurrentOne() {
    List<PeerMessage> answer = requestAnswer();
    assertThat(receiveMessages(1, answer.subList(0, 2))).isNull();

    assembler.addPulledChunk(2, createWrongChunk(0), /* isLate= */ true);
    assembler.addPulledChunk(3, createWrongChunk(0), /* isLate= */ true);

    assertThat(receiveMessages(1, answer.subList(2, answer.size()))).isEqualTo(body.getEncoding());
  }

  @Test
  void anAnswerWithAWrongChunkYieldsNoBody() {
    List<PeerMessage> answer = requestAnswer();
    answer.set(1, createWrongChunk(Limits.CHUNK_BYTES));

    assertThat(receiveMessages(1, answer)).isNull();
  }

  @Test
  void aSignedBundleThatTheProposalDoesNotNameYieldsNoBody() {
    VerifiedBundle otherBundle = fixture.cluster.createBundle(new StreamId(3, 0), 0, 1, 200_000);
    Bytes otherBody = BatchBody.concatenate(List.of(otherBundle, smallBundle)).getEncoding();

    assertThat(
            receiveMessages(
                1, BatchAnswers.createMessages(new BatchRecord(proposal, otherBody), null)))
        .isNull();
  }

  @Test
  void onlyTheLeadersNextChunkMayBeRelayed() {
    int leader = getLeader();

    assertThat(assembler.addPushedChunk(1, signChunk((leader + 1) % 4, 2, 0)))
        .as("forged")
        .isFalse();
    assertThat(assembler.addPushedChunk(1, signChunk(leader, 2, Limits.CHUNK_BYTES)))
        .as("after a gap")
        .isFalse();
    assertThat(assembler.addPushedChunk(1, signChunk(leader, 2, 0))).isTrue();
    assertThat(assembler.addPushedChunk(1, signChunk(leader, 2, 0))).as("duplicate").isFalse();
    assertThat(assembler.addPushedChunk(1, signChunk(leader, 1, 0))).as("earlier bundle").isFalse();
    assertThat(assembler.addPushedChunk(1, signChunk(leader, 2, Limits.CHUNK_BYTES))).isTrue();
  }

  private int getLeader() {
    return committee.getLeader(View.FIRST);
  }

  private DisseminationMessage.PulledChunk createWrongChunk(int offset) {
    byte[] bytes = new byte[Limits.CHUNK_BYTES];
    fixture.random.nextBytes(bytes);
    return new DisseminationMessage.PulledChunk(committee.getEngine(), offset, Bytes.wrap(bytes));
  }

  private DisseminationMessage.PushedChunk signChunk(int signer, long height, int offset) {
    Bytes bytes = ChunkBuffer.sliceChunk(largeBundle.getBundle().toBytes(), offset);
    DisseminationMessage.PushedChunk chunk =
        new DisseminationMessage.PushedChunk(
            committee.getEngine(), View.FIRST, height, offset, bytes, Bytes.EMPTY);
    return chunk.withSignature(
        fixture.cluster.getEd25519Signer(signer).sign(chunk.createMessage(epoch)));
  }

  private List<PeerMessage> requestAnswer() {
    return BatchAnswers.createMessages(
        new BatchRecord(proposal, body.getEncoding()), assembler.prepareResumption());
  }

  /** Returns the encoding of the assembled body, if there is one. */
  private @Nullable Bytes receiveMessages(int sender, List<PeerMessage> messages) {
    BatchBody assembled = null;
    for (PeerMessage message : messages) {
      if (message instanceof DisseminationMessage.PulledChunk chunk) {
        assertThat(assembler.addPulledChunk(sender, chunk, /* isLate= */ false)).isTrue();
      } else {
        assembled =
            assembler.assembleBody(
                sender, (DisseminationMessage.BatchDelivery) message, List.of(smallBundle));
      }
    }
    return assembled == null ? null : assembled.getEncoding();
  }
}
