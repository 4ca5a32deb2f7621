package org.zinnia.tierlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.runtime.ScriptedApplication.ACCEPTED;
import static org.zinnia.tierlog.runtime.ScriptedApplication.NOTICE;
import static org.zinnia.tierlog.runtime.ScriptedApplication.createSubmissions;

import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.runtime.state.StateSnapshot;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester;

class FeedProofTest {
  private static final int EVENT_COUNT = 200;

  private final ApplicationTester tester =
      new ScriptedApplication(
              (instruction, context) -> {
                context.emitEvent(1, NOTICE, new byte[BlockContext.MAX_EVENT_BYTES]);
                return ACCEPTED;
              })
          .createTester();
  private final List<FeedBatch> batches =
      tester.executeBlock(1, createSubmissions(new int[EVENT_COUNT])).events();
  private final MerkleTree tree =
      new MerkleTree(batches.stream().map(FeedBatch::computeLeafHash).toList());

  private EventPage verifyAnswer(
      int member, long firstBatch, List<FeedBatch> answer, MerkleRangeProof range) {
    StateSnapshot state = tester.getSnapshot();
    FeedProof proof =
        new FeedProof(
            Decoder.decodeAll(
                state.proveQuery(FeedBatch.selectAccumulator(member)), StateProof::decode),
            answer,
            range);
    return Decoder.decodeAll(proof.toBytes(), FeedProof::decode)
        .verifyBatches(member, FeedCursor.createAtBatch(firstBatch), state.getDigest());
  }

  private MerkleRangeProof proveRange(int first, int last) {
    return new MerkleRangeProof(tree.proveLeaf(first), tree.proveLeaf(last));
  }

  @Test
  void aLargeBlockHasSeveralBatchesOfWholeEvents() {
    EventPage page = verifyAnswer(1, 0, batches, proveRange(0, 3));

    assertThat(page.isLast()).isTrue();
    assertThat(
            page.batches().stream()
                .flatMap(batch -> batch.decodeEvents().stream())
                .map(FeedEvent::index))
        .isEqualTo(LongStream.range(0, EVENT_COUNT).boxed().toList());
    assertThat(verifyAnswer(1, 1, batches.subList(1, 3), proveRange(1, 2)).isLast()).isFalse();
    assertThat(verifyAnswer(2, 0, List.of(), null).feedSize()).isZero();
  }

  @Test
  void aReplicaCannotOmitReorderOrInventABatch() {
    List<ThrowingCallable> lies =
        List.of(
            () -> verifyAnswer(1, 3, List.of(), null),
            () -> verifyAnswer(1, 0, batches.subList(1, 3), proveRange(1, 2)),
            () -> verifyAnswer(1, 0, List.of(batches.get(0), batches.get(2)), proveRange(0, 2)),
            () -> verifyAnswer(1, 0, List.of(batches.get(0), batches.get(2)), proveRange(0, 1)),
            () -> verifyAnswer(1, 0, batches.reversed(), proveRange(0, 3)),
            () -> verifyAnswer(1, 4, batches, null),
            () -> verifyAnswer(2, 0, batches, proveRange(0, 3)));

    lies.forEach(lie -> assertThatThrownBy(lie).isInstanceOf(InvalidProofException.class));
  }
}
