package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks pass through a {@link BlockProcessor}, whose shell runs checks only when told to. */
class CutVerifierTest {
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final Epoch epoch = cluster.getEpoch();
  private final LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
  private final BlockRules rules = new BlockRules(epoch, fixture.lanes);
  private final BlockChain chain = new BlockChain(fixture.start, fixture.counters, fixture.lanes);
  private final BlockInbox inbox = new BlockInbox(chain);
  private final DeferringShell shell = new DeferringShell();
  private final CutVerifier verifier = new CutVerifier(shell, epoch, fixture.lanes, chain);
  private final BlockProcessor processor =
      new BlockProcessor(fixture.clock, fixture.store, fixture.diskTrust, new MisbehaviorRecord(fixture.clock, shell), epoch, fixture.lanes, chain, inbox, rules, verifier, new ExecutedStates());
  private final List<ProposalRef> sentVotes = new ArrayList<>();

  @Test
  void aBlockIsHeldBeforeItsCheckEndsAndVotesLeaveAfterItInOrder() {
    ProposalRef first = addBlock(chain.getRoot(), fixture.addBatch(0), BlockInbox.Source.LEADER);
    ProposalRef empty = addBlock(first, chain.getBlock(first).log().cut().getFirst().repeat(), BlockInbox.Source.LEADER);

    assertThat(chain.holds(empty)).isTrue();
    assertThat(sentVotes).isEmpty();
    shell.runChecks();
    assertThat(sentVotes).containsExactly(first, empty);
  }

  @ParameterizedTest(name = "claimsQuorum={0}")
  @ValueSource(booleans = {false, true})
  void aLaneCertificateWithOneSignerTooFewIsInvalid(boolean claimsQuorum) {
    addBlock(chain.getRoot(), forgeTip(fixture.addBatch(0), claimsQuorum), BlockInbox.Source.LEADER);
    shell.runChecks();

    assertThat(sentVotes).isEmpty();
    assertThat(shell.causes).singleElement().asString().contains("lane certificate is invalid");
  }

  /** A block is stored before its check, so a restart must repeat that. */
  @ParameterizedTest
  @EnumSource
  void noVoteLeavesForAnInvalidBlockOrItsDescendants(BlockInbox.Source source) {
    ProposalRef invalid = addBlock(chain.getRoot(), forgeTip(fixture.addBatch(0), true), source);
    ProposalRef child = addBlock(invalid, fixture.addBatch(0), source);
    shell.runChecks();
    addBlock(child, fixture.addBatch(0), BlockInbox.Source.LEADER);
    shell.runChecks();
    verifier.runOnceValid(invalid, () -> sentVotes.add(invalid));

    assertThat(sentVotes).isEmpty();
  }

  /** Validates a block, and votes for it. */
  private ProposalRef addBlock(ProposalRef parentRef, LaneTip tip, BlockInbox.Source source) {
    HeldBlock parent = chain.getBlock(parentRef);
    List<LaneTip> cut = List.of(tip);
    Checkpoint checkpoint =
        rules.createCheckpoint(parent, View.FIRST, chain.sequence(parent, cut), 0, 0, parent.checkpoint().stateDigest(), null, null, List.of());
    Proposal block = new Proposal(View.FIRST, parentRef, epoch.getValidators().getGenesisCertificate(), List.of(), new Block(cut, checkpoint, null));
    inbox.add(block, source);
    processor.validateBlocks(chain.getRoot());
    assertThat(chain.holds(block.getRef())).isTrue();
    verifier.runOnceValid(block.getRef(), () -> sentVotes.add(block.getRef()));
    return block.getRef();
  }

  private LaneTip forgeTip(LaneTip tip, boolean claimsQuorum) {
    ValidatorSet committee = epoch.getCommittees().getFirst();
    VoteStatement statement = tip.certificate().statement();
    AggregateSignature partial =
        cluster.signAll(committee, statement, committee.getMembers().subList(0, committee.getQuorum() - 1));
    AggregateSignature padded = new AggregateSignature(tip.certificate().signature().signers(), partial.signature());
    return new LaneTip(tip.batch(), new QuorumCertificate(statement, claimsQuorum ? padded : partial));
  }

  private static final class DeferringShell implements ReplicaListener {
    final List<String> causes = new ArrayList<>();
    private final Deque<Runnable> checks = new ArrayDeque<>();

    void runChecks() {
      while (!checks.isEmpty()) {
        assertThat(checks).hasSize(1);
        checks.remove().run();
      }
    }

    @Override
    public void submitVerification(BooleanSupplier check, Consumer<Boolean> resultListener) {
      checks.add(() -> resultListener.accept(check.getAsBoolean()));
    }

    @Override
    public void onMisbehavior(int member, String cause) {
      causes.add(cause);
    }

    @Override
    public void requestSync() {}

    @Override
    public boolean submitRead(Runnable task) {
      return false;
    }

    @Override
    public void onCommitted(CommittedBlock block) {}

    @Override
    public void requestExecution() {}

    @Override
    public void onSaved(SavedCheckpoint checkpoint) {}
  }
}
