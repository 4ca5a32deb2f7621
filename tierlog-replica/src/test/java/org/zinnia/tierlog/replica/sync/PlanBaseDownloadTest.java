package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.proof.EpochChain;

class PlanBaseDownloadTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final Epoch epoch = cluster.getEpoch();
  private final QuorumCertificate genesis = epoch.getValidators().getGenesisCertificate();

  /** Bug 1233: after an earlier plan, two logs have committed blocks at one height. */
  @ParameterizedTest(name = "isChild={0}")
  @ValueSource(booleans = {true, false})
  void onlyAChildOfTheSnapshotsBlockReleasesIt(boolean isChild) {
    StepClock clock = new StepClock(0, 0);
    AtomicInteger failureCount = new AtomicInteger();
    PlanBaseDownload download =
        new PlanBaseDownload(
            clock,
            new Outbox(0, (_, _) -> {}, clock),
            new EpochChain(epoch),
            failureCount::incrementAndGet);
    Proposal base = createBlock(genesis, 1);
    Proposal parent = isChild ? base : createBlock(genesis, 2);
    Proposal next = createBlock(cluster.certify(parent.createVoteStatement()), 3);
    download.startTransfer(
        1,
        new CertifiedSnapshot(
            base, List.of(), MerkleAccumulator.EMPTY, MerkleAccumulator.EMPTY, Map.of(), List.of()),
        epoch);

    download.acceptMessage(
        1, new SyncMessage.Blocks(1, List.of(next), cluster.certifyCommit(next)));

    assertThat(download.takeResult() != null).isEqualTo(isChild);
    assertThat(failureCount).hasValue(isChild ? 0 : 1);
  }

  private static Proposal createBlock(QuorumCertificate justify, long timestampMs) {
    long height = justify.getProposal().height() + 1;
    Checkpoint checkpoint =
        new Checkpoint(0, height, timestampMs, 0, Hash.ZERO, 0, Hash.ZERO, null);
    return new Proposal(
        View.FIRST,
        justify.getProposal(),
        justify,
        List.of(),
        new Block(List.of(), checkpoint, null));
  }
}
