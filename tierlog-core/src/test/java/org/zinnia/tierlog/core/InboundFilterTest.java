package org.zinnia.tierlog.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;

class InboundFilterTest {
  private static final int RECEIVER = 0;

  private final SigningCluster keys = new SigningCluster(8, 2, 3_600_000);
  private final LockstepCluster cluster = new LockstepCluster(keys);
  private final Replica replica = cluster.getReplica(RECEIVER);
  private final MessageReader reader =
      new MessageReader(replica.getEpochs(), replica.getInboundFilter()::needsBundles);

  @Test
  void onlyTheFirstCopyOfAStoredBatchIsVerified() {
    List<Bytes> verifiedFrames = new ArrayList<>();
    cluster.runFor(
        3000,
        packet -> {
          InboundMessage message = reader.readMessage(packet.frame());
          if (packet.recipient() == RECEIVER
              && message.getMessage() instanceof PeerMessage.BatchDelivery
              && !message.getBundles().isEmpty()) {
            verifiedFrames.add(packet.frame());
          }
        });

    assertThat(verifiedFrames)
        .isNotEmpty()
        .noneMatch(frame -> reader.readMessage(frame).isVerified());
  }

  @Test
  void aCopyThatTheReplicaDroppedDoesNotSuppressTheNext() {
    BatchBody body = BatchBody.concatenate(List.of(keys.createBundle(new StreamId(1, 0), 0, 1, 8)));
    Proposal orphan = keys.createBatch(0, new ProposalRef(7, Hash.ZERO), body.getBatch());
    Bytes frame = new PeerMessage.BatchDelivery(orphan, null, true, body.getEncoding()).toBytes();

    replica.onMessage(1, reader.readMessage(frame));

    assertThat(reader.readMessage(frame).getBundles()).hasSize(1);
  }

  @Test
  void aBundleIsVerifiedOnlyForTheOwnLane() {
    Bundle bundle = keys.createBundle(new StreamId(1, 0), 0, 1, 8).getBundle();
    for (ValidatorSet committee : keys.getEpoch().getCommittees()) {
      PeerMessage forward =
          new PeerMessage.BundleForward(
              committee.getEngine(), PeerMessage.BundleForward.Route.ENTRY, bundle);

      assertThat(reader.verifyMessage(forward).isVerified())
          .isEqualTo(committee.contains(RECEIVER));
    }
  }
}
