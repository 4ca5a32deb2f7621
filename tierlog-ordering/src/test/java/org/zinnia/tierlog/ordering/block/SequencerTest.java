package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

class SequencerTest {
  private static final StreamId STREAM = new StreamId(3, 0);

  private final LaneFixture fixture =
      new LaneFixture(new SigningCluster(8, 2), RecoveryMarker.NONE);
  private final Map<StreamId, Long> nextSequences = new HashMap<>();
  private LogState log =
      new BlockChain(fixture.start, fixture.counters, fixture.lanes).getRootBlock().log();
  private long height;

  @Test
  void aBundleThatTwoLanesCarryIsOrderedOnce() {
    fixture.addBatch(0, createBundle(STREAM, 0, 3));
    fixture.addBatch(1, createBundle(STREAM, 0, 3));

    assertThat(sequenceBlock()).containsExactly(createRun(0, 3, 0, 0));
    assertThat(log.batches()).hasSize(2);
  }

  @Test
  void aBundleThatOverlapsAnEarlierBlockIsTrimmed() {
    fixture.addBatch(0, createBundle(STREAM, 0, 3));
    sequenceBlock();
    fixture.addBatch(0, createBundle(STREAM, 1, 4));

    assertThat(sequenceBlock()).containsExactly(createRun(1, 4, 2, 3));
    assertThat(log.logSize()).isEqualTo(5);
  }

  @Test
  void aBundleAfterAGapIsDroppedAndMustBeResent() {
    fixture.addBatch(0, createBundle(STREAM, 1, 1), createBundle(STREAM, 0, 1));
    assertThat(sequenceBlock()).containsExactly(createRun(0, 1, 0, 0));

    fixture.addBatch(1, createBundle(STREAM, 1, 1));
    assertThat(sequenceBlock()).containsExactly(createRun(1, 1, 0, 1));
  }

  @Test
  void aBlockThatOrdersNoInstructionAddsNoLeaf() {
    fixture.addBatch(0, createBundle(STREAM, Limits.MAX_COUNTER, 1));

    assertThat(sequenceBlock()).isEmpty();
    assertThat(log.accumulator()).isEqualTo(MerkleAccumulator.EMPTY);
  }

  @Test
  void theFirstLaneRotatesWithTheHeight() {
    for (int sequence = 0; sequence < 4; sequence++) {
      fixture.addBatch(0, createBundle(new StreamId(0, 0), sequence, 1));
      fixture.addBatch(1, createBundle(new StreamId(1, 0), sequence, 1));

      int firstMember = sequenceBlock().getFirst().bundle().stream().member();
      assertThat(firstMember).isEqualTo(height % 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anyMixOfBundlesGivesConsecutiveIndexesAndSequences(int seed) {
    Random random = new Random(seed);
    Map<StreamId, Long> expectedSequences = new HashMap<>();
    long expectedIndex = 0;
    for (int block = 0; block < 30; block++) {
      for (int batch = 0; batch < 4; batch++) {
        StreamId stream = new StreamId(random.nextInt(2), 0);
        long first =
            Math.max(0, expectedSequences.getOrDefault(stream, 0L) + random.nextInt(-4, 4));
        fixture.addBatch(random.nextInt(2), createBundle(stream, first, random.nextInt(1, 6)));
      }
      for (Run run : sequenceBlock()) {
        assertThat(run.firstIndex()).isEqualTo(expectedIndex);
        assertThat(run.getFirstSequence())
            .isEqualTo(expectedSequences.getOrDefault(run.bundle().stream(), 0L));
        expectedIndex = run.getEndIndex();
        expectedSequences.put(run.bundle().stream(), run.bundle().getEndSequence());
      }
    }
    assertThat(log.logSize()).isPositive().isEqualTo(expectedIndex);
    assertThat(nextSequences).isEqualTo(expectedSequences);
  }

  /** Orders every held batch, and checks that each run points at its bundle in the store. */
  private List<Run> sequenceBlock() {
    List<LaneTip> cut =
        fixture.lanes.stream().map(lane -> new LaneTip(lane.getChain().getNewest(), null)).toList();
    log =
        Sequencer.sequence(
            ++height, log, stream -> nextSequences.getOrDefault(stream, 0L), cut, fixture.lanes);
    nextSequences.putAll(log.nextSequences());
    for (StoredRun run : log.runs()) {
      Bytes body = fixture.store.readBatch(log.batches().get(run.batchIndex()).position()).body();
      assertThat(
              Decoder.decodeAll(body.slice(run.offset(), run.length()), Bundle::decode)
                  .computeHeader())
          .isEqualTo(run.run().bundle());
    }
    return log.runs().stream().map(StoredRun::run).toList();
  }

  private Run createRun(
      long firstSequence, int instructionCount, int skippedCount, long firstIndex) {
    return new Run(
        createBundle(STREAM, firstSequence, instructionCount).getHeader(),
        skippedCount,
        firstIndex);
  }

  private VerifiedBundle createBundle(StreamId stream, long firstSequence, int instructionCount) {
    return fixture.cluster.createBundle(stream, firstSequence, instructionCount, 4);
  }
}
