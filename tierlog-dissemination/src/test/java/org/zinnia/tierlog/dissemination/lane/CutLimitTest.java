package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Bug 1041. */
class CutLimitTest {
  private static final int WINDOW_BYTES = 2 * Limits.MAX_BATCH_BYTES;

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final QuorumCertificate genesis =
      cluster.getEpoch().getCommittees().getFirst().getGenesisCertificate();
  private final LaneChain chain =
      new LaneChain(genesis.getProposal(), new SourceQuotas(new StepClock(0, 0), WINDOW_BYTES));
  private final CutLimit limit = new CutLimit(chain, WINDOW_BYTES);

  @Test
  void aCorrectLeaderHasRoomForTheLargestBatchAboveAFullWindow() {
    addBatch(View.FIRST, Limits.MAX_BATCH_BYTES);
    addBatch(View.FIRST, Limits.MAX_BATCH_BYTES);

    assertThat(limit.mayPropose(chain.getNewest(), View.FIRST, genesis, Limits.MAX_BATCH_BYTES))
        .isTrue();
  }

  @Test
  void leadersThatFillTheLaneLeaveEachSuccessorRoomForAnOrderableCommit() {
    for (int round = 0; round < 400; round++) {
      View view = new View(round, 0);
      assertThat(limit.mayPropose(chain.getNewest(), view, genesis, 0)).isTrue();
      for (int byteCount = Limits.MAX_BATCH_BYTES; byteCount > 0; byteCount /= 2) {
        addWhileCertified(view, byteCount);
      }
      addWhileCertified(view, 0);

      assertThat(chain.getProposal(chain.getNewest()).getView()).isEqualTo(view);
      assertThat(limit.fitsCut(chain.getRoot(), chain.getNewest())).isTrue();
    }
  }

  /** Validators that have lost their disks send no commit votes. */
  @Test
  void aFullLaneHasRoomForAChildThatCommitsItsCertifiedParent() {
    addWhileCertified(View.FIRST, Limits.MAX_BATCH_BYTES);
    addWhileCertified(View.FIRST, 0);
    View view = new View(1, 0);
    Proposal first = createBatch(view, 0);
    chain.add(0, first, 0, List.of());
    QuorumCertificate justify =
        new QuorumCertificate(first.createVoteStatement(), genesis.signature());

    assertThat(limit.mayPropose(first.getRef(), view, genesis, 0)).isFalse();
    assertThat(limit.mayPropose(first.getRef(), view, justify, 0)).isTrue();
    assertThat(
            limit.mayCertify(
                new Proposal(view, first.getRef(), justify, List.of(), new Batch(Hash.ZERO, 0))))
        .isTrue();
  }

  @Test
  void anOrderMakesRoom() {
    addWhileCertified(View.FIRST, Limits.MAX_BATCH_BYTES);
    Proposal waiting = createBatch(View.FIRST, Limits.MAX_BATCH_BYTES);

    chain.advanceRoot(chain.getNewest());

    assertThat(limit.mayCertify(waiting)).isTrue();
  }

  private void addWhileCertified(View view, int byteCount) {
    while (limit.mayCertify(createBatch(view, byteCount))) {
      addBatch(view, byteCount);
    }
  }

  private void addBatch(View view, int byteCount) {
    chain.add(0, createBatch(view, byteCount), 0, List.of());
  }

  private Proposal createBatch(View view, int byteCount) {
    return new Proposal(
        view, chain.getNewest(), genesis, List.of(), new Batch(Hash.ZERO, byteCount));
  }
}
