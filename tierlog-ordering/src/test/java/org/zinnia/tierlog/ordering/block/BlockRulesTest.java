package org.zinnia.tierlog.ordering.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecordBatch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneEvidence;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/** Each test starts from a valid block, and plants one fault in it. */
class BlockRulesTest {
  private static final long EPOCH_DURATION_MS = 10_000;
  private static final long PARENT_HEIGHT = 400;
  private static final long PARENT_TIMESTAMP_MS = 5000;
  private static final long PARENT_EXECUTED_HEIGHT = 32;

  private final SigningCluster cluster = new SigningCluster(8, 2, EPOCH_DURATION_MS);
  private final Epoch epoch = cluster.getEpoch();
  private final LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
  private BlockRules rules = new BlockRules(epoch, fixture.lanes);
  private final BlockChain chain = new BlockChain(fixture.start, fixture.counters, fixture.lanes);
  private final LaneTip tip = fixture.addBatch(0, createBundle(0, 1));
  private final LaneTip skippedTip = fixture.start.getOrderedTip(1);

  private HeldBlock parent = createParent(chain.getRootBlock().log().cut(), null);
  private List<LaneTip> cut = List.of(tip, skippedTip);
  private long timestampMs = PARENT_TIMESTAMP_MS;
  private long executedHeight = 396;
  private View view = View.FIRST;
  private Bytes seedSignature;
  private LaneEvidence evidence;
  private ConfigurationChange record;

  @BeforeEach
  void checkValidBlock() {
    assertThat(findFault()).isNull();
    assertThat(rules.isCutValid(parent, cut)).isTrue();
  }

  @Test
  void aCutHasOneTipForEachLane() {
    cut = List.of(tip);
    assertThat(findFault()).contains("1 lanes");
  }

  @Test
  void theTimestampDoesNotDecrease() {
    timestampMs--;
    assertThat(findFault()).contains("out of range");
  }

  @ParameterizedTest
  @ValueSource(longs = {PARENT_EXECUTED_HEIGHT - 1, PARENT_HEIGHT + 1})
  void theExecutedHeightNeitherDecreasesNorPassesTheParent(long invalidHeight) {
    executedHeight = invalidHeight;
    assertThat(findFault()).contains("out of range");
  }

  @Test
  void whileExecutionLagsOnlyARepeatedCutIsValid() {
    executedHeight = PARENT_HEIGHT + 1 - BlockRules.MAX_EXECUTION_LAG_BLOCKS;
    assertThat(findFault()).isNull();
    executedHeight--;
    assertThat(findFault()).contains("execution lags");
    cut = BlockRules.repeatCut(parent);
    assertThat(findFault()).isNull();
  }

  /** Bug 170. */
  @Test
  void theFirstBlockOfATermOrdersNoBatch() {
    view = View.createFirst(7);
    seedSignature = cluster.sign(epoch.getValidators().getLeader(view), rules.getSeedStatement());
    assertThat(findFault()).contains("before its recovery plan");
    cut = BlockRules.repeatCut(parent);
    assertThat(findFault()).isNull();
  }

  @Test
  void exactlyTheBoundaryCarriesItsProposersSeedSignature() {
    int proposer = epoch.getValidators().getLeader(View.FIRST);
    Bytes valid = cluster.sign(proposer, rules.getSeedStatement());
    seedSignature = valid;
    assertThat(findFault()).contains("seed signature");

    timestampMs = EPOCH_DURATION_MS;
    assertThat(findFault()).isNull();
    for (Bytes invalid :
        Arrays.asList(
            null,
            cluster.sign((proposer + 1) % 8, rules.getSeedStatement()),
            CodecAssertions.flipBit(valid, 80))) {
      seedSignature = invalid;
      assertThat(findFault()).contains("seed signature");
    }
  }

  @Test
  void memberRecordsDoNotFollowTheLastOnesAtOnce() {
    Member voter = epoch.getMember(0);
    Member observer =
        new Member(
            "observer",
            voter.region(),
            new Address("127.0.0.1", 1),
            new Address("127.0.0.1", 2),
            voter.voteKey(),
            voter.possessionProof(),
            voter.replyKey(),
            Bytes.encodeUtf8("certificate"),
            voter.clientKeys(),
            0,
            0);
    record =
        new MemberRecordBatch(
            List.of(
                MemberRecord.sign(
                    epoch,
                    0,
                    timestampMs,
                    new ObserverChange(2000, observer),
                    cluster.getEd25519Signer(0))));
    Epoch next =
        epoch.createNext(
            new Checkpoint(
                0,
                PARENT_HEIGHT,
                timestampMs,
                0,
                Hash.ZERO,
                0,
                Hash.ZERO,
                new NextEpoch(Hash.ZERO, List.of(), record)));
    rules = new BlockRules(next, fixture.lanes);
    seedSignature = cluster.sign(next.getValidators().getLeader(view), rules.getSeedStatement());

    assertThat(findFault()).contains("too early in the epoch");
  }

  @Test
  void aGovernanceRecordEndsTheEpochIfAQuorumHasSignedIt() {
    GovernanceProposal proposal =
        new GovernanceProposal(1, timestampMs, List.of(), List.of(), 1, epoch.getParameters());
    Bytes message = proposal.createMessage(epoch.getClusterId());
    IntFunction<GovernanceRecord> signBy =
        count ->
            GovernanceRecord.assemble(
                epoch,
                proposal,
                IntStream.range(0, count)
                    .boxed()
                    .collect(
                        Collectors.toMap(id -> id, id -> cluster.getVoteSigner(id).sign(message))));

    seedSignature =
        cluster.sign(epoch.getValidators().getLeader(View.FIRST), rules.getSeedStatement());
    assertThat(findFault()).contains("seed signature");

    record = signBy.apply(6);
    assertThat(findFault()).isNull();

    record = signBy.apply(5);
    assertThat(findFault()).contains("has 5 signatures");

    record = signBy.apply(6);
    timestampMs++;
    assertThat(findFault()).contains("expired");
  }

  @Test
  void anEpochsFirstBlocksDoNotEndIt() {
    LongFunction<Checkpoint> createAt =
        height -> new Checkpoint(0, height, 0, 0, Hash.ZERO, 0, Hash.ZERO, null);

    assertThat(
            rules.isBoundaryDue(createAt.apply(BlockRules.MIN_EPOCH_BLOCKS - 1), EPOCH_DURATION_MS))
        .isFalse();
    assertThat(rules.isBoundaryDue(createAt.apply(BlockRules.MIN_EPOCH_BLOCKS), EPOCH_DURATION_MS))
        .isTrue();
  }

  /** Bug 1140. */
  @Test
  void theFirstEpochThatBindsRecordsEndsAfterItsFirstBlocks() {
    Epoch upgraded =
        Epoch.createFirst(
            new Genesis("test", Hash.ZERO, 2, epoch.getParameters(), epoch.getMembers(), 2),
            epoch.getCrypto());
    for (int version = 3; version <= ProtocolVersion.BOUND_RECORDS; version++) {
      assertThat(isBoundaryDueEarly(upgraded, BlockRules.MIN_EPOCH_BLOCKS)).isFalse();
      GovernanceProposal proposal =
          new GovernanceProposal(
              version - 2, 1, List.of(), List.of(), 2, epoch.getParameters(), version);
      GovernanceRecord activation = new GovernanceRecord(proposal, AggregateSignature.NONE);
      upgraded =
          upgraded.createNext(
              new Checkpoint(
                  upgraded.getNumber(),
                  0,
                  0,
                  0,
                  Hash.ZERO,
                  0,
                  Hash.ZERO,
                  new NextEpoch(Hash.ZERO, List.of(), activation)));
    }

    assertThat(isBoundaryDueEarly(upgraded, BlockRules.MIN_EPOCH_BLOCKS - 1)).isFalse();
    assertThat(isBoundaryDueEarly(upgraded, BlockRules.MIN_EPOCH_BLOCKS)).isTrue();
    assertThat(isBoundaryDueEarly(upgraded.predictNext(Hash.ZERO), PARENT_HEIGHT)).isFalse();
  }

  private boolean isBoundaryDueEarly(Epoch current, long parentHeight) {
    return new BlockRules(current, fixture.lanes)
        .isBoundaryDue(
            new Checkpoint(current.getNumber(), parentHeight, 0, 0, Hash.ZERO, 0, Hash.ZERO, null),
            1);
  }

  @Test
  void aDescendantOfTheBoundaryOnlyRepeatsIt() {
    parent = createParent(parent.log().cut(), new NextEpoch(Hash.ZERO));

    assertThat(findFault()).contains("does not repeat the boundary");
    assertThat(findFault(BlockRules.createBoundaryDescendant(parent))).isNull();
  }

  @Test
  void aNewTipNeedsItsOwnLanesCommitCertificateForThatBatch() {
    LaneTip otherBatch = fixture.addBatch(0);
    for (LaneTip invalid :
        List.of(
            tip.repeat(),
            new LaneTip(tip.batch(), otherBatch.certificate()),
            fixture.addBatch(1))) {
      cut = List.of(invalid, skippedTip);
      assertThat(findFault()).contains("tip of lane 0");
    }
  }

  @Test
  void aTipDoesNotMoveBackOrSideways() {
    parent =
        createParent(List.of(fixture.addBatch(0, cluster.getLaneGenesis(0)), skippedTip), null);
    assertThat(findFault()).contains("tip of lane 0");
  }

  @Test
  void exactlyTheLaneThatValidEvidenceNamesIsSuspended() {
    cut = List.of(tip, skippedTip.suspend(List.of()));
    assertThat(findFault()).contains("tip of lane 1");

    QuorumCertificate left = fixture.addBatch(1).certificate();
    evidence = new LaneEvidence.Fork(left, left, List.of());
    assertThat(findFault()).contains("evidence is invalid");

    evidence =
        new LaneEvidence.Fork(
            left,
            fixture.addBatch(1, skippedTip.batch(), createBundle(0, 1)).certificate(),
            List.of());
    assertThat(findFault()).contains("tip of lane 1");

    List<Integer> doubleSigners = evidence.findDoubleSigners(epoch);
    cut = List.of(tip, skippedTip.suspend(doubleSigners));
    assertThat(doubleSigners).hasSize(3);
    assertThat(findFault()).isNull();

    cut = List.of(tip, skippedTip);
    assertThat(findFault()).contains("tip of lane 1");

    parent =
        createParent(
            List.of(fixture.start.getOrderedTip(0), skippedTip.suspend(doubleSigners)), null);
    assertThat(findFault()).contains("recorded before");
  }

  @Test
  void aSuspendedLaneNeitherAdvancesNorResumes() {
    parent =
        createParent(List.of(fixture.start.getOrderedTip(0).suspend(List.of()), skippedTip), null);
    for (LaneTip invalid :
        List.of(
            tip,
            new LaneTip(tip.batch(), tip.certificate(), true, List.of()),
            fixture.start.getOrderedTip(0))) {
      cut = List.of(invalid, skippedTip);
      assertThat(findFault()).contains("tip of lane 0");
    }
  }

  @Test
  void theBoundaryNamesTheDoubleSignersOfEveryLane() {
    cut =
        List.of(
            fixture.start.getOrderedTip(0).suspend(List.of(2, 5)), skippedTip.suspend(List.of(3)));
    parent = createParent(cut, null);
    seedSignature = cluster.sign(0, rules.getSeedStatement());

    Checkpoint boundary =
        createBlock(chain.sequence(parent, BlockRules.repeatCut(parent))).checkpoint();

    assertThat(boundary.nextEpoch().doubleSigners()).containsExactly(2, 3, 5);
  }

  @Test
  void onlyOneBranchOfAForkedLaneExtendsTheOrderedTip() {
    LaneTip child = fixture.addBatch(0);
    LaneTip otherBranch =
        fixture.addBatch(0, fixture.addBatch(0, cluster.getLaneGenesis(0)).batch());
    parent = createParent(cut, null);

    assertThat(rules.isCutValid(parent, List.of(child, skippedTip))).isTrue();
    assertThat(rules.isCutValid(parent, List.of(otherBranch, skippedTip))).isFalse();
  }

  @Test
  void oneBlockOrdersAtMostTwoWindowsOfALane() {
    VerifiedBundle large = createBundle(1, Limits.MAX_INSTRUCTION_BYTES);
    int fittingCount =
        2 * epoch.getParameters().laneWindowBytes() / Limits.MAX_INSTRUCTION_BYTES - 1;
    List<LaneTip> tips =
        Stream.generate(() -> fixture.addBatch(0, large)).limit(fittingCount + 1).toList();

    assertThat(rules.isCutValid(parent, List.of(tips.get(fittingCount - 1), skippedTip))).isTrue();
    assertThat(rules.isCutValid(parent, List.of(tips.get(fittingCount), skippedTip))).isFalse();
  }

  @Test
  void theCheckpointMustFollowFromTheVotersOwnLogAndState() {
    Block block = createBlock(chain.sequence(parent, cut));

    assertThat(block.checkpoint().logSize()).isOne();
    assertThat(
            rules.isCheckpointValid(
                parent, View.FIRST, block, chain.sequence(parent, cut), Hash.ZERO))
        .isTrue();
    assertThat(rules.isCheckpointValid(parent, View.FIRST, block, parent.log(), Hash.ZERO))
        .isFalse();
    assertThat(
            rules.isCheckpointValid(
                parent,
                View.FIRST,
                block,
                chain.sequence(parent, cut),
                SigningCluster.createHash(1)))
        .isFalse();
  }

  private static HeldBlock createParent(List<LaneTip> parentCut, NextEpoch nextEpoch) {
    return new HeldBlock(
        new ProposalRef(PARENT_HEIGHT, Hash.ZERO),
        View.FIRST,
        new Checkpoint(
            0,
            PARENT_HEIGHT,
            PARENT_TIMESTAMP_MS,
            0,
            Hash.ZERO,
            PARENT_EXECUTED_HEIGHT,
            Hash.ZERO,
            nextEpoch),
        new LogState(parentCut, 0, MerkleAccumulator.EMPTY, Map.of(), List.of(), List.of()));
  }

  private VerifiedBundle createBundle(long sequence, int instructionBytes) {
    return cluster.createBundle(new StreamId(0, 0), sequence, 1, instructionBytes);
  }

  private Block createBlock(LogState log) {
    return new Block(
        cut,
        rules.createCheckpoint(
            parent,
            View.FIRST,
            log,
            timestampMs,
            executedHeight,
            Hash.ZERO,
            seedSignature,
            record,
            List.of()),
        seedSignature,
        evidence);
  }

  private String findFault() {
    return findFault(createBlock(parent.log()));
  }

  private String findFault(Block block) {
    return rules.findHeaderFault(
        parent,
        new Proposal(
            view, parent.ref(), epoch.getValidators().getGenesisCertificate(), List.of(), block));
  }
}
