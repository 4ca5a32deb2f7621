package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

@Timeout(60)
class FreshnessProverTest {
  private static final Nonce NONCE = new Nonce(1, 1);

  private final SigningCluster keys = new SigningCluster(4, 1);
  private final QuorumCertificate genesis = keys.getEpoch().getValidators().getGenesisCertificate();
  private ProposalRef tip = genesis.getProposal();
  private ApiFixture api;
  private FreshnessProver prover;
  private Thread lastCaller;

  @BeforeEach
  void createProver() throws IOException {
    api = new ApiFixture(ApiLimits.DEFAULT);
    prover = new FreshnessProver(api.epochs, api);
  }

  @AfterEach
  void stopService() {
    api.close();
  }

  @Test
  void callsThatArriveDuringARoundShareTheNextOne() throws Exception {
    Future<ProveFreshnessResponse> first = startCall(NONCE);
    Nonce firstBlockNonce = api.requestedNonces.take();
    List<Nonce> nonces = IntStream.range(0, 50).mapToObj(i -> new Nonce(2, i / 2)).toList();
    List<Future<ProveFreshnessResponse>> later = nonces.stream().map(this::startCall).toList();
    assertThat(api.requestedNonces).isEmpty();

    commitBlock(createBlock(null, firstBlockNonce));
    prover.onCommitted(createBlock(null, api.requestedNonces.take()), null);
    commitBlock(createBlock(null));

    assertThat(verifyAnswer(first.get(), NONCE).height()).isEqualTo(1);
    for (int i = 0; i < nonces.size(); i++) {
      assertThat(verifyAnswer(later.get(i).get(), nonces.get(i)).height()).isEqualTo(3);
    }
    assertThat(api.requestedNonces).isEmpty();
    assertThatThrownBy(() -> verifyAnswer(first.get(), nonces.getFirst()))
        .hasMessageContaining("does not carry the client's nonce");
  }

  /** Bug 117: a commit that outlasted one call was of no use to the next. */
  @Test
  void aRetryGetsTheCommitThatItsEarlierCallHasStarted() throws Exception {
    Future<ProveFreshnessResponse> call = startCall(NONCE);
    Nonce blockNonce = api.requestedNonces.take();
    call.cancel(true);
    lastCaller.join();
    commitBlock(createBlock(null, blockNonce));

    ProveFreshnessResponse answer =
        prover.proveFreshness(ApiFixture.CLIENT, NONCE, System.nanoTime());

    assertThat(answer).isNotNull();
    assertThat(verifyAnswer(answer, NONCE).height()).isEqualTo(1);
    assertThat(prover.proveFreshness(ApiFixture.CLIENT, NONCE, System.nanoTime())).isNull();
  }

  @Test
  void aBoundaryProvesNothingSoTheNonceIsRequestedAgain() throws Exception {
    Future<ProveFreshnessResponse> call = startCall(NONCE);
    Proposal boundary = createBlock(new NextEpoch(Hash.ZERO), api.requestedNonces.take());
    OrderCertificate order = commitBlock(boundary);
    commitBlock(createBlock(null, api.requestedNonces.take()));

    assertThat(verifyAnswer(call.get(), NONCE).height()).isEqualTo(2);
    assertThatThrownBy(() -> createProof(boundary).verify(NONCE, order))
        .hasMessageContaining("ends with the boundary");
  }

  @Test
  void anUncommittedBlockWithTheNonceDoesNotRefreshAnOldCertificate() {
    Proposal old = createBlock(null);
    OrderCertificate order = commitBlock(old);
    Proposal forged =
        createBlock(null, FreshnessProof.deriveBlockNonce(FreshnessProof.computeLeafHash(NONCE)));

    for (FreshnessProof proof : List.of(createProof(forged), createProof(forged, old))) {
      assertThatThrownBy(() -> proof.verify(NONCE, order))
          .hasMessageContaining("has block " + forged.getRef());
    }
    MutationFuzzer.assertDecoderIsTotal(List.of(createProof(forged)), FreshnessProof::decode);
  }

  @Test
  void oneMembersRoundsAreAnIntervalApart() throws Exception {
    int roundCount = 11;
    long startNs = System.nanoTime();
    for (int i = 0; i < roundCount; i++) {
      Future<ProveFreshnessResponse> call = startCall(NONCE);
      commitBlock(createBlock(null, api.requestedNonces.take()));
      call.get();
    }

    // A lower bound only, which a slow machine cannot break.
    long intervalMs = 5L * api.epochs.getLatestEpoch().getValidators().getSize();
    assertThat(System.nanoTime() - startNs)
        .isGreaterThan(TimeUnit.MILLISECONDS.toNanos((roundCount - 1) * intervalMs));
  }

  /** Bug 1043: a caller without a token had the id of the replica's own check, which is exempt. */
  @Test
  void anonymousRoundsAreAnIntervalApartToo() throws Exception {
    int roundCount = 11;
    long startNs = System.nanoTime();
    for (int i = 0; i < roundCount; i++) {
      Future<ProveFreshnessResponse> call = startCall(MemberQuota.ANONYMOUS, NONCE);
      commitBlock(createBlock(null, api.requestedNonces.take()));
      call.get();
    }

    assertThat(System.nanoTime() - startNs)
        .isGreaterThan((roundCount - 1) * FreshnessProver.getRoundIntervalNs(keys.getEpoch()));
  }

  @Test
  void aNonceOfAnotherSizeIsRefused() {
    ApiFixture.assertFailsWith(
        Status.Code.INVALID_ARGUMENT,
        "nonce size in bytes is 0",
        () ->
            api.createBlockingStub(ApiFixture.CLIENT)
                .proveFreshness(ProveFreshnessRequest.getDefaultInstance()));
  }

  private Future<ProveFreshnessResponse> startCall(Nonce nonce) {
    return startCall(ApiFixture.CLIENT, nonce);
  }

  /** Returns once the call waits. */
  private Future<ProveFreshnessResponse> startCall(int member, Nonce nonce) {
    long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    FutureTask<ProveFreshnessResponse> call =
        new FutureTask<>(() -> prover.proveFreshness(member, nonce, deadlineNs));
    lastCaller = Thread.ofPlatform().daemon().start(call);
    while (lastCaller.getState() != Thread.State.TIMED_WAITING && !call.isDone()) {
      LockSupport.parkNanos(100_000);
    }
    return call;
  }

  private Proposal createBlock(NextEpoch nextEpoch, Nonce... nonces) {
    Checkpoint checkpoint =
        new Checkpoint(0, tip.height() + 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, nextEpoch);
    Proposal block =
        new Proposal(
            View.FIRST, tip, genesis, List.of(nonces), new Block(List.of(), checkpoint, null));
    tip = block.getRef();
    return block;
  }

  private OrderCertificate commitBlock(Proposal block) {
    VoteStatement vote =
        new VoteStatement(block.getEngine(), View.FIRST, block.getRef(), block.getRef());
    OrderCertificate order =
        new OrderCertificate(
            block.getBlock().checkpoint(),
            block.getHeaderDigest(),
            new QuorumCertificate(vote, AggregateSignature.NONE));
    prover.onCommitted(block, order);
    return order;
  }

  private static FreshnessProof createProof(Proposal... blocks) {
    return new FreshnessProof(new MerkleProof(0, 1, List.of()), List.of(blocks));
  }

  private static Checkpoint verifyAnswer(ProveFreshnessResponse response, Nonce nonce) {
    OrderCertificate order =
        WireBytes.decodeField(response.getOrderCertificate(), OrderCertificate::decode);
    WireBytes.decodeField(response.getProof(), FreshnessProof::decode).verify(nonce, order);
    return order.checkpoint();
  }
}
