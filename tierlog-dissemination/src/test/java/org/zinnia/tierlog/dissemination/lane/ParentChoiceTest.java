package org.zinnia.tierlog.dissemination.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayCancellation;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelayRefusal;
import org.zinnia.tierlog.core.message.DisseminationMessage.RelaySubscription;
import org.zinnia.tierlog.core.message.DisseminationMessage.ViewNotice;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Proposal;

/** How a replica chooses its relay parent. Lane batches are 50 ms apart. */
class ParentChoiceTest {
  private static final int REPAIR_MS = 30;

  private final RelayFixture relay = new RelayFixture();
  private final int timeoutMs = relay.epoch.getTiming().laneTimeoutMs();
  private final int neighbor = relay.neighbors.get(0);
  private final int otherNeighbor = relay.neighbors.get(1);
  private final Proposal first = relay.createBatch(relay.lane.getChain().getRoot());
  private final Proposal second = relay.createBatch(first.getRef());

  @Test
  void aNeighborReplacesASilentParentWithinTensOfMilliseconds() {
    relay.offerBatch(neighbor, first);
    relay.runFor(REPAIR_MS);

    assertThat(relay.takeSent(RelaySubscription.class))
        .containsExactly(
            new RelayFixture.Sent<>(
                neighbor, new RelaySubscription(relay.engine, new Rank(View.FIRST, 0), true)));
    assertThat(relay.takeRecipients(RelayCancellation.class)).contains(relay.plannedParent);
    assertThat(relay.pushBatch(neighbor, first)).isTrue();
    assertThat(relay.pushBatch(neighbor, second)).isTrue();
    relay.runFor(timeoutMs);
    assertThat(relay.takeSent(BatchRequest.class)).isEmpty();
  }

  @Test
  void aParentThatFollowsAnOfferCloselyStays() {
    relay.offerBatch(neighbor, first);
    relay.runFor(10);
    relay.pushBatch(relay.plannedParent, first);
    relay.runFor(timeoutMs);

    assertThat(relay.takeSent(RelaySubscription.class)).isEmpty();
  }

  @Test
  void aNeighborThatOffersAndWithholdsIsReplacedAsQuickly() {
    relay.offerBatch(neighbor, first);
    relay.runFor(REPAIR_MS);
    relay.offerBatch(otherNeighbor, first);
    relay.runFor(REPAIR_MS);

    assertThat(relay.takeRecipients(RelaySubscription.class))
        .containsExactly(neighbor, otherNeighbor);
  }

  @Test
  void anOfferThatTheLeaderHasNotSignedChangesNoParent() {
    relay.sendOffer(neighbor, BatchOffer.create(first, BatchOffer.NO_SIGNATURE));
    relay.runFor(timeoutMs);

    assertThat(relay.takeSent(RelaySubscription.class)).isEmpty();
    assertThat(relay.takeSent(BatchRequest.class)).isEmpty();
  }

  @Test
  void aBatchOfAnUnprovenViewIsNeitherAwaitedNorPassedOn() {
    Proposal batch =
        new Proposal(
            new View(1, 0), first.getParent(), first.getJustify(), List.of(), first.getPayload());

    relay.offerBatch(neighbor, batch);
    relay.runFor(timeoutMs);

    assertThat(relay.takeSent(RelaySubscription.class)).isEmpty();
    relay.deliverMessage(
        neighbor, new RelaySubscription(relay.engine, new Rank(View.FIRST, 0), true));
    relay.pushBatch(relay.plannedParent, batch);
    assertThat(relay.takeSent(BatchDelivery.class)).isEmpty();
  }

  @Test
  void aPushWithAForgedSignatureIsNotStored() {
    Signer forger = relay.shell.cluster.getEd25519Signer(relay.plannedParent);
    relay.deliverMessage(
        relay.plannedParent,
        new BatchDelivery(first, null, false, Bytes.EMPTY).withSignature(relay.epoch, forger));

    assertThat(relay.lane.getChain().holds(first.getRef())).isFalse();
  }

  @Test
  void aForgedProofOfAViewIsNotFollowed() {
    View view = new View(1, 0);
    int claimant = relay.lane.getCommittee().getLeader(view);
    VoteStatement vote = new VoteStatement(relay.engine, view, first.getRef(), null);
    QuorumCertificate justify = new QuorumCertificate(vote, AggregateSignature.NONE);

    relay.deliverMessage(
        claimant,
        new ViewNotice(
            new ViewCertificate(new ViewStatement(view, vote), AggregateSignature.NONE)));
    relay.pushBatch(
        relay.plannedParent,
        new Proposal(view, first.getRef(), justify, List.of(), first.getPayload()));

    assertThat(relay.lane.getView()).isEqualTo(View.FIRST);
  }

  @Test
  void aRefusedReplicaTakesTheNextOfferAtOnce() {
    relay.deliverMessage(relay.plannedParent, new RelayRefusal(relay.engine));
    relay.offerBatch(neighbor, first);

    assertThat(relay.takeRecipients(RelaySubscription.class)).containsExactly(neighbor);
  }

  @Test
  void anUnrequestedPushIsCancelled() {
    assertThat(relay.pushBatch(neighbor, first)).isFalse();
    assertThat(relay.takeRecipients(RelayCancellation.class)).contains(neighbor);
  }

  /** Bug 530: replicas that were short of CPU fetched batches that were only queued. */
  @Test
  void aReplicaWaitsLongerOnceANewParentHasBeenSlowToo() {
    relay.offerBatch(neighbor, first);
    relay.runFor(200);
    relay.pushBatch(neighbor, first);
    assertThat(relay.takeRecipients(RelaySubscription.class)).containsExactly(neighbor);

    relay.offerBatch(otherNeighbor, second);
    relay.runFor(200);

    assertThat(relay.takeSent(RelaySubscription.class)).isEmpty();
  }

  @Test
  void anOverloadLengthensTheRepairDelayToLessThanATimeout() {
    relay.isOverloaded = true;
    relay.offerBatch(neighbor, first);
    relay.runFor(200);
    assertThat(relay.takeSent(RelaySubscription.class)).isEmpty();

    relay.runFor(timeoutMs - 200);

    assertThat(relay.takeRecipients(RelaySubscription.class)).containsExactly(neighbor);
  }

  @Test
  void aParentCannotLengthenItsOwnDelayByGrowingLater() {
    ProposalRef parent = first.getParent();
    int delayMs = 0;
    while (relay.takeSent(RelaySubscription.class).isEmpty() && delayMs < timeoutMs) {
      Proposal batch = relay.createBatch(parent);
      parent = batch.getRef();
      relay.offerBatch(neighbor, batch);
      relay.runFor(delayMs++);
      relay.pushBatch(relay.plannedParent, batch);
    }

    assertThat(delayMs).isLessThanOrEqualTo(REPAIR_MS);
  }

  @Test
  void thePlannedParentReturnsOnlyByDeliveringFirst() {
    relay.offerBatch(neighbor, first);
    relay.runFor(5L * timeoutMs);
    relay.pushBatch(neighbor, first);
    assertThat(relay.takeRecipients(RelaySubscription.class))
        .containsExactly(neighbor, relay.plannedParent);
    assertThat(relay.takeRecipients(RelayCancellation.class)).doesNotContain(neighbor);

    relay.pushBatch(relay.plannedParent, second);

    assertThat(relay.takeRecipients(RelayCancellation.class)).containsExactly(neighbor);
  }

  @Test
  void aReplicaThatIsCatchingUpTakesNoPushesUntilItHasCaughtUp() {
    relay.isCatchingUp = true;
    relay.offerBatch(neighbor, first);
    relay.pushBatch(relay.plannedParent, second);
    relay.runFor(timeoutMs);
    assertThat(relay.takeRecipients(RelayCancellation.class)).contains(relay.plannedParent);
    assertThat(relay.takeSent(RelaySubscription.class)).isEmpty();

    relay.isCatchingUp = false;
    relay.runFor(1);

    assertThat(relay.takeRecipients(RelaySubscription.class)).contains(relay.plannedParent);
  }
}
