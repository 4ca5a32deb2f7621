package org.zinnia.tierlog.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Bug 58: release 0.1.0 did not limit the bundles of a batch. */
class ReleasedBatchTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);

  @Test
  void aBatchAboveTheLimitIsReadOnlyIfItIsPulledUnderTheFirstProtocolVersion() {
    assertThat(readLargeBatch(1, true).getBundles()).hasSize(Limits.MAX_BATCH_BUNDLES + 1);
    assertThatThrownBy(() -> readLargeBatch(1, false)).hasMessageContaining("2049 bundles");
    assertThatThrownBy(() -> readLargeBatch(2, true)).hasMessageContaining("2049 bundles");
  }

  private InboundMessage readLargeBatch(int protocolVersion, boolean isPulled) {
    Genesis sample = cluster.getEpoch().getGenesis();
    Epoch epoch =
        Epoch.createFirst(
            new Genesis(
                sample.name(),
                sample.seed(),
                1,
                sample.parameters(),
                sample.members(),
                protocolVersion),
            cluster.getEpoch().getCrypto());
    List<Bytes> instructions = List.of(Bytes.EMPTY);
    BundleHeader header = Bundle.createHeader(epoch, new StreamId(0, 0), 0, instructions);
    Bytes signature = cluster.getEd25519Signer(0).sign(header.createMessage(epoch.getClusterId()));
    VerifiedBundle bundle =
        VerifiedBundle.verify(Bundle.assemble(header, 0, signature, instructions), epoch);
    BatchBody body =
        BatchBody.concatenate(Collections.nCopies(Limits.MAX_BATCH_BUNDLES + 1, bundle));
    Proposal batch = cluster.createBatch(0, cluster.getLaneGenesis(0), body.getBatch());
    return new MessageReader(new EpochChain(epoch))
        .readMessage(
            new DisseminationMessage.BatchDelivery(batch, null, isPulled, body.getEncoding())
                .toBytes());
  }
}
