package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.client.FakeReplica.Behavior;
import org.zinnia.tierlog.client.failover.ReplicaRanking;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.proof.EpochChain;

class FailoverTest extends ClientTestBase {
  @ParameterizedTest
  @EnumSource(
      names = {
        "WRONG_INDEX",
        "TOO_FEW_REPLIES",
        "REPEATED_REPLY",
        "MIXED_COMMITTEES",
        "WRONG_SUBJECT",
        "FALSE_SUPERSEDED"
      })
  void lyingReplicaIsReplacedAndThenAvoided(Behavior lie) throws Exception {
    cluster.commitBundle("1:0:0", "earlier");
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = lie;

    Receipt receipt = saveText(client, "a");
    saveText(client, "b");

    assertThat(context.getVerifier().verifyReceipt(receipt.toFile()).getEntry())
        .isEqualTo(new LogEntry(1, new InstructionId(0, 0, 0), Bytes.encodeUtf8("a")));
    assertThat(getOwnReplica().arrivals).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "CENSORING"})
  void stalledReplicasAreReplacedUntilOneMakesProgress(Behavior fault) throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = connectFifoClient();
    cluster.setBehaviorOfAll(fault);
    cluster.getReplica(FakeCluster.MEMBER_COUNT - 1).behavior = Behavior.CORRECT;

    assertThat(saveText(client, "a").getIndex()).isZero();
  }

  @Test
  void replicaThatTricklesResultsIsBypassed() throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = Behavior.TRICKLING;

    List<Submission> submissions =
        IntStream.range(0, 60).mapToObj(_ -> client.submit(Bytes.wrap(new byte[140_000]))).toList();

    assertThat(submissions.getLast().receipt().get().getIndex()).isEqualTo(59);
    assertThat(cluster.countArrivals()).isGreaterThan(getOwnReplica().arrivals.size());
  }

  @Test
  void clientStaysUntilAStalledLogHasResumed() throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = Behavior.CENSORING;
    listOtherReplicas().forEach(replica -> replica.isLogStalled = true);
    Submission submission = client.submit(Bytes.EMPTY);
    while (listOtherReplicas().stream().anyMatch(replica -> replica.statusCount.get() == 0)) {
      Thread.sleep(10);
    }
    assertThat(cluster.countArrivals()).isEqualTo(1);

    listOtherReplicas().getLast().isLogStalled = false;

    assertThat(submission.receipt().get().getIndex()).isZero();
  }

  @Test
  void underOverloadOnlyAReplicaWithoutResultsIsBypassed() throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = connectFifoClient();
    getOwnReplica().behavior = Behavior.TRICKLING;
    listOtherReplicas().forEach(replica -> replica.isLogOverloaded = true);
    List<Submission> submissions =
        IntStream.range(0, 20).mapToObj(_ -> client.submit(Bytes.wrap(new byte[140_000]))).toList();
    submissions.getLast().receipt().get();
    assertThat(cluster.countArrivals()).isEqualTo(getOwnReplica().arrivals.size());

    getOwnReplica().behavior = Behavior.CENSORING;

    assertThat(saveText(client, "a").getIndex()).isEqualTo(submissions.size());
  }

  private List<FakeReplica> listOtherReplicas() {
    return IntStream.range(1, FakeCluster.MEMBER_COUNT).mapToObj(cluster::getReplica).toList();
  }

  @Test
  void stallOfAllReplicasLeavesFewBundles() throws Exception {
    restartWithShortTimeouts();
    TierlogClient client = connectFifoClient();
    cluster.setBehaviorOfAll(Behavior.CENSORING);
    List<Submission> submissions = new ArrayList<>();
    // One for each linger period, which without a stall would give a bundle each.
    for (int i = 0; i < 150; i++) {
      submissions.add(client.submit(Bytes.EMPTY));
      Thread.sleep(cluster.getGenesis().parameters().bundleLingerMs());
    }
    cluster.setBehaviorOfAll(Behavior.CORRECT);

    assertThat(submissions.getLast().receipt().get().getIndex()).isEqualTo(149);
    assertThat(
            IntStream.range(0, FakeCluster.MEMBER_COUNT)
                .mapToObj(cluster::getReplica)
                .flatMap(replica -> replica.arrivals.stream())
                .map(FakeReplica.Arrival::header)
                .distinct())
        .hasSizeLessThan(50);
  }

  @Test
  void replicaThatAlwaysRefusesIsReplaced() throws Exception {
    restartWithShortTimeouts();
    getOwnReplica().remainingRefusals.set(Integer.MAX_VALUE);

    assertThat(saveText(connectFifoClient(), "a").getIndex()).isZero();
  }

  @Test
  void crashUnderLoadLosesAndRepeatsNothing() throws Exception {
    TierlogClient client = connectFifoClient();
    List<Submission> submissions = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      submissions.add(client.submit(Bytes.wrap(new byte[100_000 + i])));
    }
    submissions.getFirst().receipt().get();
    cluster.stopReplica(0);
    submissions.add(client.submit(Bytes.EMPTY));

    for (int i = 0; i < submissions.size(); i++) {
      assertThat(submissions.get(i).receipt().get().getIndex()).isEqualTo(i);
    }
    assertThat(cluster.getLog().getLogSize()).isEqualTo(submissions.size());
  }

  @Test
  void clientReturnsToItsOwnReplicaOnceThatIsActive() throws Exception {
    getOwnReplica().behavior = Behavior.NOT_ACTIVE;
    TierlogClient client = connectFifoClient();
    saveText(client, "elsewhere");
    getOwnReplica().behavior = Behavior.CORRECT;
    getOwnReplica().arrivals.clear();

    long savedCount = 1;
    while (getOwnReplica().arrivals.isEmpty()) {
      assertThat(saveText(client, "next").getIndex()).isEqualTo(savedCount++);
    }
  }

  @Test
  void submissionOutlastsAnOutageOfAllReplicas() throws Exception {
    TierlogClient client = connectFifoClient();
    cluster.setBehaviorOfAll(Behavior.NOT_ACTIVE);
    Submission submission = client.submit(Bytes.EMPTY);
    assertThatThrownBy(() -> submission.receipt().get(1, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);

    cluster.getReplica(5).behavior = Behavior.CORRECT;

    assertThat(submission.receipt().get().getIndex()).isZero();
  }

  @Test
  void replicaWithAnotherCertificateThanThePinnedOneIsNotUsed() {
    Genesis genesis = cluster.getGenesis();
    List<Member> members = new ArrayList<>();
    for (Member member : genesis.members()) {
      Address nextAddress =
          genesis.members().get((members.size() + 1) % FakeCluster.MEMBER_COUNT).clientAddress();
      members.add(
          new Member(
              member.name(),
              member.region(),
              nextAddress,
              nextAddress,
              member.voteKey(),
              member.possessionProof(),
              member.replyKey(),
              member.tlsCertificate(),
              member.clientKeys(),
              1,
              0));
    }
    Genesis misaddressed =
        new Genesis(genesis.name(), genesis.seed(), 2, genesis.parameters(), members);

    try (ClientContext other = new ClientContext(misaddressed, FakeCluster.CRYPTO, 1)) {
      assertThatThrownBy(
              () ->
                  other
                      .newClient(0, FakeCluster.getKeys(0).client())
                      .setReadTimeoutMs(3000)
                      .connect()
                      .get())
          .hasMessageContaining("no verified answer within 3000 ms")
          .hasMessageContaining("is not a current member's");
    }
  }

  @Test
  void connectionHookSeesTlsRecords() throws Exception {
    CompletableFuture<Byte> firstByte = new CompletableFuture<>();
    ConnectionHook hook =
        (_, channel) ->
            channel
                .pipeline()
                .addFirst(
                    new ChannelInboundHandlerAdapter() {
                      @Override
                      public void channelRead(
                          ChannelHandlerContext handlerContext, Object message) {
                        ByteBuf bytes = (ByteBuf) message;
                        firstByte.complete(bytes.getByte(bytes.readerIndex()));
                        handlerContext.fireChannelRead(message);
                      }
                    });

    newClient().setConnectionHook(hook).connect().get();

    assertThat(firstByte.get()).as("content type of a TLS handshake record").isEqualTo((byte) 22);
  }

  @Test
  void rankingPrefersOwnReplicaThenAnotherCommitteeInTheSameRegion() {
    EpochChain epochs = context.getVerifier().getEpochs();
    Epoch epoch = epochs.getLatestEpoch();
    Set<Integer> fallbacks = new HashSet<>();
    for (int member = 0; member < FakeCluster.MEMBER_COUNT; member++) {
      List<Integer> ranked = new ReplicaRanking(member, epochs).rankReplicas(0);
      assertThat(ranked.getFirst()).isEqualTo(member);
      assertThat(epoch.getLane(ranked.get(1))).isNotEqualTo(epoch.getLane(member));
      assertThat(epoch.getMember(ranked.get(1)).region())
          .isEqualTo(epoch.getMember(member).region());
      fallbacks.add(ranked.get(1));
    }
    assertThat(fallbacks).as("more than one for each committee and region").hasSizeGreaterThan(4);
  }

  @Test
  void repeatedStallsDoubleTheAvoidanceAndConcurrentReportsDoNot() {
    ReplicaRanking ranking = new ReplicaRanking(0, context.getVerifier().getEpochs());

    ranking.avoidStalled(0, 0);
    ranking.avoidStalled(0, 1);
    assertThat(ranking.rankReplicas(3999).getLast()).isZero();
    assertThat(ranking.rankReplicas(4000).getFirst()).isZero();

    ranking.avoidStalled(0, 5000);
    assertThat(ranking.isAvoided(0, 12_999)).isTrue();
    assertThat(ranking.isAvoided(0, 13_000)).isFalse();
  }
}
