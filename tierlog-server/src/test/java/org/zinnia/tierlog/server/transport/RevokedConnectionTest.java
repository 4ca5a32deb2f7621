package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.ReplyMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;

/** Bug 1053: an invalid signature under a revoked certificate barred the member's new replica. */
@Timeout(120)
class RevokedConnectionTest extends TransportFixture {
  private static final int SENDER = 1;

  /** The revoked connection stays for two round trips. */
  private static final int ROUND_TRIP_MS = 1000;

  @Test
  void deliversNoMessageOfAnEpochThatHasAnotherCertificate() throws Exception {
    TestNode receiver = startNode(0);
    TestNode sender = startNode(SENDER);
    sendMessage(sender, createControlMessage(1));
    receiver.takeMessage();
    PeerMessage ofEndedEpoch = createLaneMessage(0);
    CountDownLatch latch = receiver.blockControlLoop();
    sendMessage(sender, createLaneMessage(1));
    sendMessage(sender, createLaneMessage(2));
    sendMessage(
        sender,
        new ReplyMessage.ReplyDelivery(1, Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES])));
    sendMessage(sender, ofEndedEpoch);

    replaceKeys(receiver.epochs);
    latch.countDown();

    assertThat(receiver.takeMessage().message()).isEqualTo(ofEndedEpoch);
  }

  private static void sendMessage(TestNode sender, PeerMessage message) {
    sender.transport.multicast(List.of(0), message);
  }

  private PeerMessage createLaneMessage(long epoch) {
    return new DisseminationMessage.RelayCancellation(new EngineId(epoch, 0));
  }

  private void replaceKeys(EpochChain epochs) throws IOException {
    Epoch epoch = cluster.getEpoch();
    Member replacement =
        KeyGenerator.generateMember(
            new MemberProfile(
                "bank-1",
                "local",
                getAddress(SENDER),
                epoch.getMember(SENDER).clientAddress(),
                10,
                1000),
            directory.resolve("keys.next"),
            TestCluster.CRYPTO);
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            Limits.MAX_COUNTER,
            List.of(new MemberChange(SENDER, replacement)),
            List.of(),
            1,
            Parameters.derive(ROUND_TRIP_MS, 2, 1));
    NextEpoch next =
        new NextEpoch(
            Hash.ZERO, List.of(), new GovernanceRecord(proposal, AggregateSignature.NONE));
    Checkpoint boundary = new Checkpoint(0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, next);
    epochs.addVerifiedBoundaries(
        List.of(
            new OrderCertificate(
                boundary, Hash.ZERO, epoch.getValidators().getGenesisCertificate())));
  }
}
