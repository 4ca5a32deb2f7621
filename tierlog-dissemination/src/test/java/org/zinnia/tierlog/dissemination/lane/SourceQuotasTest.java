package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.dissemination.relay.RelayPlan;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;

class SourceQuotasTest {
  private static final int JUNK_BYTES = 250_000;
  private static final int DURATION_MS = 60_000;

  private final RelayFixture relay = new RelayFixture();
  private final LaneFixture fixture = relay.shell;
  private final Epoch epoch = relay.epoch;
  private final Lane lane = relay.lane;
  private final Dissemination dissemination = relay.dissemination;

  @Test
  void aQuotaThatOneLeaderHasFilledDoesNotStopTheNext() {
    int relayParent = RelayPlan.createFirst(epoch, lane.getCommittee()).getRelayParent(0);
    for (int byteCount : List.of(Limits.MAX_BATCH_BYTES, 0)) {
      Batch junk = new Batch(SigningCluster.createHash(1), byteCount);
      for (ProposalRef parent = null; !lane.getChain().getNewest().equals(parent); ) {
        parent = lane.getChain().getNewest();
        pushBatch(relayParent, parent, junk);
      }
    }
    ProposalRef root = lane.getChain().getRoot();
    assertThat(pushBatch(relayParent, root, BatchBody.EMPTY.getBatch())).isFalse();

    lane.followView(new View(1, lane.getCommittee().getCandidates(1).indexOf(relayParent)));

    assertThat(pushBatch(relayParent, root, BatchBody.EMPTY.getBatch())).isTrue();
  }

  /** Each block discards the relay parent's branch, which frees its quota of unordered batches. */
  @Test
  void aRelayParentOfBatchesThatAreNeverOrderedCannotFillTheDisk() {
    int relayParent = RelayPlan.createFirst(epoch, lane.getCommittee()).getRelayParent(0);
    BatchBody junk =
        BatchBody.concatenate(
            List.of(fixture.cluster.createBundle(new StreamId(relayParent, 0), 5, 1, JUNK_BYTES)));

    long storedBytes = 0;
    for (int nowMs = 0; nowMs < DURATION_MS; nowMs += 500) {
      fixture.clock.setTime(nowMs, 0);
      ProposalRef root = lane.getChain().getRoot();
      for (int count = 0;
          count < 20 && lane.getChain().getNewest().height() == root.height() + count;
          count++) {
        Proposal batch =
            fixture.cluster.createBatch(
                lane.getIndex(), lane.getChain().getNewest(), junk.getBatch());
        dissemination.onMessage(
            relayParent, relay.signBatch(batch, junk.getEncoding()), junk.getBundles());
      }
      storedBytes += lane.getBacklogSize();
      lane.onCommitted(fixture.addBatch(lane.getIndex(), root));
    }

    long windowBytes = epoch.getParameters().laneWindowBytes();
    assertThat(storedBytes).isBetween(windowBytes, 2 * windowBytes);
  }

  @Test
  void aRelayIsNotChargedForTheBatchesOfAReplacedLeader() {
    int relayParent = RelayPlan.createFirst(epoch, lane.getCommittee()).getRelayParent(0);
    lane.onCommitted(fixture.addBatch(lane.getIndex()));
    Batch junk = new Batch(SigningCluster.createHash(1), JUNK_BYTES);
    while (lane.getBacklogSize() < 2L * epoch.getParameters().laneWindowBytes()) {
      assertThat(pushBatch(relayParent, lane.getChain().getNewest(), junk)).isTrue();
    }
    lane.onCommitted(fixture.addBatch(lane.getIndex(), lane.getChain().getRoot()));
    ProposalRef root = lane.getChain().getRoot();
    Batch empty = BatchBody.EMPTY.getBatch();
    assertThat(pushBatch(relayParent, root, empty)).isFalse();

    Proposal successor =
        new Proposal(
            new View(1, 0), root, lane.getCommittee().getGenesisCertificate(), List.of(), empty);
    lane.addBatch(0, successor, 0, List.of());
    lane.onCommitted(new LaneTip(successor.getRef(), fixture.cluster.certifyCommit(successor)));

    assertThat(pushBatch(relayParent, successor.getRef(), empty)).isTrue();
  }

  @Test
  void aRelayForwardsABoundedAmountOfChunksThatAreNeverOrdered() {
    long quotaCount = 3L * epoch.getParameters().laneWindowBytes() / Limits.CHUNK_BYTES;
    dissemination.onMessage(
        relay.neighbors.getFirst(),
        new RelaySubscription(relay.engine, new Rank(View.FIRST, 0), true),
        List.of());

    LongStream.range(0, 2 * quotaCount).forEach(this::pushFirstChunk);
    assertThat(fixture.countSentMessages()).isEqualTo(quotaCount);

    lane.onCommitted(
        fixture.addBatch(
            lane.getIndex(), fixture.cluster.createBundle(new StreamId(1, 0), 0, 1, JUNK_BYTES)));
    pushFirstChunk(2 * quotaCount);
    assertThat(fixture.countSentMessages()).isEqualTo(quotaCount + 1);
  }

  private void pushFirstChunk(long parentHeight) {
    DisseminationMessage.PushedChunk chunk =
        new DisseminationMessage.PushedChunk(
            lane.getCommittee().getEngine(),
            lane.getView(),
            parentHeight + 1,
            0,
            Bytes.wrap(new byte[1]),
            Bytes.EMPTY);
    Bytes signature =
        fixture.cluster.getEd25519Signer(lane.getLeader()).sign(chunk.createMessage(epoch));
    dissemination.onMessage(lane.getLeader(), chunk.withSignature(signature), List.of());
  }

  /** Returns whether the lane then holds the batch. */
  private boolean pushBatch(int sender, ProposalRef parent, Batch payload) {
    return relay.pushBatch(sender, fixture.cluster.createBatch(lane.getIndex(), parent, payload));
  }
}
