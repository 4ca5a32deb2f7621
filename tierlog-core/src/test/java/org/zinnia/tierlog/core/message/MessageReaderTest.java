package org.zinnia.tierlog.core.message;
import org.zinnia.tierlog.protocol.log.Reply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.EngineMessage.Propose;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchRequest;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchResponseEnd;
import org.zinnia.tierlog.core.message.DisseminationMessage.InvalidBatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockRequest;
import org.zinnia.tierlog.core.message.OrderingMessage.BlockResponse;
import org.zinnia.tierlog.core.message.OrderingMessage.EvidenceReport;
import org.zinnia.tierlog.core.message.PeerMessage.Agreement;
import org.zinnia.tierlog.core.message.ReplyMessage.ReplyDelivery;
import org.zinnia.tierlog.core.message.ReplyMessage.ReplyRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Leaves;
import org.zinnia.tierlog.core.message.SyncMessage.LeavesRequest;
import org.zinnia.tierlog.core.message.SyncMessage.OfferedRun;
import org.zinnia.tierlog.core.message.SyncMessage.RunBatchRequest;
import org.zinnia.tierlog.core.message.SyncMessage.Runs;
import org.zinnia.tierlog.core.message.SyncMessage.RunsRequest;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.MerkleRangeProof;
import org.zinnia.tierlog.protocol.state.FeedBatch;

class MessageReaderTest {
  private static final StreamId STREAM = new StreamId(1, 0);
  private static final EngineId LANE = new EngineId(0, 1);
  private static final EngineId TOP_LAYER = new EngineId(0, EngineId.TOP_LAYER);

  private final SigningCluster cluster = new SigningCluster(8, 2);
  private final MessageReader reader = new MessageReader(new EpochChain(cluster.getEpoch()));
  private final VerifiedBundle bundle = cluster.createBundle(STREAM, 7, 3, 5);
  private final Bundle unauthorisedBundle = cluster.signBundle(2, STREAM, 0, List.of(Bytes.EMPTY));
  private final BatchBody body = BatchBody.concatenate(List.of(bundle, bundle));
  private final Proposal batch = createBatch(body.getBatch());
  private final ProposalRef ref = batch.getRef();
  private final QuorumCertificate commit = cluster.certifyCommit(batch);
  private final LaneEvidence evidence =
      new LaneEvidence.InvalidBatch(commit, batch, List.of(bundle.getSummary()));
  private final Proposal block =
      new Proposal(
          View.FIRST,
          ref,
          cluster.getEpoch().getValidators().getGenesisCertificate(),
          List.of(new Nonce(1, 2)),
          new Block(
              List.of(new LaneTip(ref, commit), new LaneTip(ref, null, true, List.of(1, 2))),
              Checkpoint.GENESIS,
              commit.signature().signature(),
              evidence));
  private final OrderCertificate order =
      new OrderCertificate(Checkpoint.GENESIS, Hash.ZERO, commit);
  private final List<PeerMessage> messages =
      List.of(
          new Agreement(new Propose(block, null)),
          new OrderingMessage.DirectRouteRequest(TOP_LAYER),
          new OrderingMessage.NextSeed(TOP_LAYER, Hash.ZERO),
new OrderingMessage.ReplySet(TOP_LAYER, 4, List.of(new Reply(1, bundle.getBundle().getSignature()))),
          new OrderingMessage.GroupBroadcast(
              0,
              1,
              List.of(2, 3),
              new Propose(block, null),
              Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES])),
          new OrderingMessage.GroupReport(
              TOP_LAYER,
              Map.of(
                  2,
                  new EngineMessage.Vote(
                      block.createVoteStatement(), AggregateSignature.NONE.signature())),
              Map.of()),
          new BatchDelivery(batch, null, true, body.getEncoding()),
          new LaneCommit(commit),
          new EvidenceReport(evidence),
          new DisseminationMessage.RelayPause(LANE, true),
          new BatchRequest(LANE, 4, batch.getParent(), ref, 1, new PrefixDigest(5, ref.hash())),
          new DisseminationMessage.RelaySubscription(LANE, true),
          new DisseminationMessage.PulledChunk(LANE, 3, Bytes.encodeUtf8("chunk")),
          new DisseminationMessage.PushedChunk(
              LANE, batch.getView(), 2, 3, Bytes.encodeUtf8("chunk"), Bytes.wrap(new byte[64])),
          new DisseminationMessage.RelayTopology(
              LANE,
              null,
              4,
              new RelayRoles(
                  BitSet.valueOf(new long[] {6}),
                  List.of(2, 16, 8, 16),
                  BitSet.valueOf(new long[] {1}),
                  new BitSet()),
              Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES])),
          new DisseminationMessage.LaneTips(TOP_LAYER, List.of()),
          new DisseminationMessage.RelayReport(LANE, 70, true),
          new DisseminationMessage.RelayProbe(LANE, 1234),
          new DisseminationMessage.RelayEcho(LANE, 1234),
          new BatchResponseEnd(LANE),
          new BlockRequest(TOP_LAYER, 4, ref),
          new BlockResponse(TOP_LAYER, List.of(block, block), commit),
          new OrderingMessage.Status(
              TOP_LAYER, 4, 0, Collections.nCopies(2, new LaneStatus(batch.getParent(), ref))),
          new BundleForward(LANE, BundleForward.Route.ESCALATED, bundle.getBundle()),
          new MempoolMessage.CreditGrant(LANE, STREAM.member(), 7, true),
          new PeerMessage.Sync(new SyncMessage.SnapshotRequest(1, 9)),
          new PeerMessage.Sync(
              new SyncMessage.SnapshotOffer(
                  List.of(order),
                  new SnapshotManifest(
                      order,
                      new StateSummary(ref, 3, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO),
                      block,
                      MerkleAccumulator.EMPTY,
                      5))),
          new PeerMessage.Sync(new SyncMessage.StateRequest(4, 0, 7)),
          new PeerMessage.Sync(
              new SyncMessage.StateRange(
                  new SyncMessage.StateRequest(4, 0, 7), body.getEncoding())),
          new PeerMessage.Sync(new SyncMessage.BlocksRequest(4)),
          new PeerMessage.Sync(new SyncMessage.Blocks(4, List.of(block), commit)),
          new PeerMessage.Sync(
              new SyncMessage.BatchesRequest(4, 1, new ProposalRef(2, Hash.ZERO), 6)),
          new PeerMessage.Sync(new SyncMessage.OrderedBatch(batch, body.getEncoding())),
          new PeerMessage.Sync(
              new SyncMessage.BatchesEnd(
                  new SyncMessage.BatchesRequest(4, 1, new ProposalRef(2, Hash.ZERO), 6))),
          new PeerMessage.Sync(new RunsRequest(4, 9)),
          new PeerMessage.Sync(
              new Runs(
                  new RunsRequest(4, 0),
                  5,
                  3,
                  true,
                  1,
                  List.of(new OfferedRun(new Run(bundle.getBundle().computeHeader(), 0, 7), false)),
                  List.of(batch.getRef()))),
          new PeerMessage.Sync(new SyncMessage.ListedBatchRequest(5, batch.getRef())),
          new PeerMessage.Sync(new SyncMessage.CodesRequest(5, 2)),
          new PeerMessage.Sync(
              new SyncMessage.Codes(new SyncMessage.CodesRequest(5, 2), body.getEncoding())),
          new PeerMessage.Sync(new RunBatchRequest(5, 2)),
          new PeerMessage.Sync(new SyncMessage.OrphansRequest()),
          new PeerMessage.Sync(new SyncMessage.EventsRequest(1, 2, 3, 4)),
          new PeerMessage.Sync(
              new SyncMessage.Events(
                  new SyncMessage.EventsRequest(1, 2, 3, 4),
                  List.of(new FeedBatch(1, 2, 3, 4, Bytes.encodeUtf8("x"))),
                  null,
                  2)),
          new PeerMessage.Sync(new SyncMessage.Orphans(List.of(batch.getRef()))),
          new PeerMessage.Sync(new LeavesRequest(SyncMessage.LeafType.LOG, 1, 3, 8)),
          new PeerMessage.Sync(
              new Leaves(
                  new LeavesRequest(SyncMessage.LeafType.OUTCOMES, 0, 1, 1),
                  List.of(new OutcomeLeaf(Hash.ZERO, null)),
                  new MerkleRangeProof(
                      new MerkleProof(0, 1, List.of()), new MerkleProof(0, 1, List.of())),
                  6)),
          new PeerMessage.TermNotice(7, 2, List.of()),
          new PeerMessage.TermQuery(3),
          new PeerMessage.FreshnessQuery(new Nonce(1, 2)),
          new PeerMessage.PlanNotice(3),
          new PeerMessage.ReleaseQuery(3),
          new PeerMessage.ReleaseNotice(3),
          new PeerMessage.ClockQuery(1234),
          new PeerMessage.ClockReply(1234, 5678),
          new ReplyRequest(4),
          new ReplyDelivery(4, bundle.getBundle().getSignature()));

  @Test
  void everyMessageSurvivesARoundTripThroughItsParts() {
    for (PeerMessage message : messages) {
      Encoder frame = new Encoder();
      PeerMessageCodec.encodeParts(message).forEach(frame::writeFixedBytes);

      assertThat(reader.readMessage(frame.toBytes()).getMessage().toBytes())
          .isEqualTo(message.toBytes());
    }
  }

  @Test
  void aMutatedFrameIsReadCanonicallyOrRejectedAsMalformed() {
    MutationFuzzer.assertOnlyThrows(
        DecodeException.class,
        messages.stream().map(PeerMessage::toBytes).toList(),
        frame -> assertThat(reader.readMessage(frame).getMessage().toBytes()).isEqualTo(frame));
  }

  @Test
  void aMessageForTheWrongTierOrAnAbsentLaneIsMalformed() {
    List.of(
            new BatchDelivery(block, null, false, Bytes.EMPTY),
            new BlockRequest(LANE, 0, ref),
            new BlockResponse(TOP_LAYER, List.of(batch), null),
            new OrderingMessage.Status(TOP_LAYER, 0, 0, List.of()),
            new DisseminationMessage.RelayPause(TOP_LAYER, true),
            new DisseminationMessage.RelayPause(new EngineId(0, 2), true))
        .forEach(message -> assertMalformed(message, "is not valid for"));
  }

  @Test
  void aBodyMustMatchItsProposal() {
    assertMalformed(
        new PeerMessage.Sync(new SyncMessage.OrderedBatch(batch, bundle.getBundle().toBytes())),
        "does not match");
    assertMalformed(
        new BatchDelivery(batch, null, false, bundle.getBundle().toBytes()), "does not match");
    assertMalformed(
        new BatchDelivery(batch, null, false, unauthorisedBundle.toBytes()), "does not match");
  }

  @Test
  void anUnauthorisedBundleIsMalformedWhenForwardedAndEvidenceInABatch() {
    List<BundleSummary> summaries = List.of(BundleSummary.compute(unauthorisedBundle));
    Bytes encoding = unauthorisedBundle.toBytes();
    Proposal invalid =
        createBatch(new Batch(BundleSummary.computeBodyDigest(summaries), encoding.getLength()));

    InboundMessage message =
        reader.readMessage(new BatchDelivery(invalid, null, false, encoding).toBytes());

    assertThat(message.getMessage()).isEqualTo(new InvalidBatchDelivery(invalid, summaries));
    assertThat(message.getBundles()).isEmpty();
    assertMalformed(
        new BundleForward(LANE, BundleForward.Route.ENTRY, unauthorisedBundle), "invalid bundle");
  }

  @Test
  void aBatchOfTooManyBundlesIsRejectedBeforeAnySignatureIsVerified() {
    Encoder encoding = new Encoder();
    Collections.nCopies(Limits.MAX_BATCH_BUNDLES + 1, unauthorisedBundle).forEach(encoding::write);

    assertMalformed(new BatchDelivery(batch, null, false, encoding.toBytes()), "2049 bundles");
  }

  private Proposal createBatch(Batch payload) {
    return cluster.createBatch(LANE.lane(), cluster.getLaneGenesis(LANE.lane()), payload);
  }

  private void assertMalformed(PeerMessage message, String cause) {
    assertThatThrownBy(() -> reader.readMessage(message.toBytes()))
        .isInstanceOf(DecodeException.class)
        .hasMessageContaining(cause);
  }
}
