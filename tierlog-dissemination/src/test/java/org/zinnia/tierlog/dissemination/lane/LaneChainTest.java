package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Proposal;

class LaneChainTest {
  private static final int BATCH_BYTES = 10_000;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final ProposalRef root = cluster.getLaneGenesis(0);
  private final Proposal sample = createBatch(root, -1);
  private final long batchSize = HeldBatch.computeSize(sample);

  /** A window of one batch, which makes a source's quota three batches. */
  private final LaneChain chain =
      new LaneChain(root, new SourceQuotas(new StepClock(0, 0), (int) batchSize));

  private int batchCount;

  @Test
  void ancestryFollowsHashesAndNotHeights() {
    ProposalRef left = add(1, root);
    ProposalRef leftChild = add(1, left);
    ProposalRef right = add(2, root);

    assertThat(chain.isAncestor(root, leftChild)).isTrue();
    assertThat(chain.isAncestor(leftChild, leftChild)).isTrue();
    assertThat(chain.isAncestor(right, leftChild)).isFalse();
    assertThat(chain.isAncestor(leftChild, left)).isFalse();
    assertThat(chain.getPath(0, leftChild))
        .extracting(HeldBatch::getRef)
        .containsExactly(left, leftChild);
    assertThat(chain.getPath(1, leftChild))
        .extracting(HeldBatch::getRef)
        .containsExactly(leftChild);
  }

  /** Bug 830. */
  @Test
  void ancestorsThatTheRootHasPassedStayKnownForOnePipelineDepth() {
    ProposalRef first = add(1, root);
    ProposalRef sibling = add(2, root);
    ProposalRef tip = add(1, first);
    for (int depth = 1; depth <= EngineConfig.PIPELINE_DEPTH; depth++) {
      chain.advanceRoot(tip);
      tip = add(1, tip);

      assertThat(chain.isKnownAncestor(first, tip)).isTrue();
      assertThat(chain.isKnownAncestor(sibling, tip)).isFalse();
    }
    assertThat(chain.isKnownAncestor(first, sibling)).isFalse();

    chain.advanceRoot(tip);
    assertThat(chain.isKnownAncestor(first, tip)).isFalse();
  }

  @Test
  void aHeldHashUnderAnotherHeightIsNotHeld() {
    ProposalRef misnumbered = new ProposalRef(7, add(1, root).hash());

    assertThat(chain.holds(misnumbered)).isFalse();
    assertThat(chain.getPath(0, misnumbered)).isEmpty();
  }

  @Test
  void advancingTheRootKeepsOnlyItsDescendantsAndMeasuresSizeFromIt() {
    ProposalRef first = add(1, root);
    ProposalRef second = add(1, first);
    ProposalRef third = add(1, second);
    ProposalRef losingTip = add(2, add(2, add(2, root)));
    assertThat(chain.getSize(third)).isEqualTo(3 * batchSize);

    chain.advanceRoot(second);

    assertThat(List.of(root, first, losingTip)).noneMatch(chain::holds);
    assertThat(chain.getNewest()).isEqualTo(third);
    assertThat(chain.getSize(add(1, third))).isEqualTo(2 * batchSize);
  }

  @Test
  void eachSourceHasItsOwnQuotaWhichDroppedBatchesReturn() {
    IntStream.range(0, 3).forEach(_ -> add(1, root));
    assertThat(chain.getQuotas().hasRoom(1, batchSize, false)).isFalse();
    assertThat(chain.getQuotas().hasRoom(2, batchSize, false)).isTrue();

    chain.advanceRoot(add(2, root));
    assertThat(chain.getQuotas().hasRoom(1, batchSize, false)).isTrue();
  }

  private ProposalRef add(int source, ProposalRef parent) {
    Proposal batch = createBatch(parent, ++batchCount);
    chain.add(source, batch, batchCount, List.of());
    return batch.getRef();
  }

  private Proposal createBatch(ProposalRef parent, int tag) {
    return cluster.createBatch(0, parent, new Batch(SigningCluster.createHash(tag), BATCH_BYTES));
  }
}
