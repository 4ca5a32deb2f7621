package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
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
  private static final int SENDER = 1;

  private final SigningCluster keys = new SigningCluster(8, 2, 3_600_000);
  private final LockstepCluster cluster = new LockstepCluster(keys);
  private final Replica replica = cluster.getReplica(RECEIVER);
  private final MessageReader reader =
      new MessageReader(
          replica.getEpochs(),
          (message, epoch) -> replica.getInboundFilter().needsBundles(SENDER, message, epoch));

  @Test
  void onlyTheFirstCopyOfAStoredBatchIsVerified() {
    List<Bytes> verifiedFrames = new ArrayList<>();
    cluster.runFor(
        3000,
        packet -> {
          InboundMessage message = reader.readMessage(packet.frame());
          if (packet.recipient() == RECEIVER
              && message.getMessage() instanceof DisseminationMessage.BatchDelivery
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
    Bytes frame =
        new DisseminationMessage.BatchDelivery(orphan, null, true, body.getEncoding()).toBytes();

    replica.onMessage(SENDER, reader.readMessage(frame));

    assertThat(reader.readMessage(frame).getBundles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodOfBatchesFromAPeerWithoutARoleIsNotVerifiedButARequestedOneIs(boolean isPulled) {
    int lane = 1 - keys.getEpoch().getLane(SENDER);
    BatchBody body =
        BatchBody.concatenate(
            Collections.nCopies(1500, keys.createBundle(new StreamId(1, 0), 0, 1, 8)));
    Proposal batch = keys.createBatch(lane, keys.getLaneGenesis(lane), body.getBatch());
    PeerMessage delivery =
        new DisseminationMessage.BatchDelivery(batch, null, isPulled, body.getEncoding());

    int verifiedCount = 0;
    for (int index = 0; index < 20; index++) {
      InboundMessage message = reader.verifyMessage(delivery);
      verifiedCount += message.isVerified() ? 1 : 0;
      replica.onMessage(SENDER, message);
    }
    replica
        .getInboundFilter()
        .onSending(
            List.of(SENDER),
            new DisseminationMessage.BatchRequest(
                batch.getEngine(), 0, batch.getParent(), batch.getRef(), 1, null));

    assertThat(verifiedCount).isEqualTo(2);
    PeerMessage answer =
        new DisseminationMessage.BatchDelivery(batch, null, true, body.getEncoding());
    assertThat(reader.verifyMessage(answer).isVerified()).isTrue();
  }

  @Test
  void aBundleIsVerifiedOnlyForTheOwnLane() {
    Bundle bundle = keys.createBundle(new StreamId(1, 0), 0, 1, 8).getBundle();
    for (ValidatorSet committee : keys.getEpoch().getCommittees()) {
      PeerMessage forward =
          new MempoolMessage.BundleForward(
              committee.getEngine(), MempoolMessage.BundleForward.Route.ENTRY, bundle);

      assertThat(reader.verifyMessage(forward).isVerified())
          .isEqualTo(committee.contains(RECEIVER));
    }
  }
}
