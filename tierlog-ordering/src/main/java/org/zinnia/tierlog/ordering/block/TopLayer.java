package org.zinnia.tierlog.ordering.block;
import org.zinnia.tierlog.protocol.log.Reply;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.TimeoutCause;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupReport;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.BlockStore;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.service.ClockMonitor;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.StreamCounters;
import org.zinnia.tierlog.dissemination.lane.HeldBatch;
import org.zinnia.tierlog.dissemination.lane.Lane;
import org.zinnia.tierlog.ordering.TierHost;
import org.zinnia.tierlog.ordering.TierServices;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/** Hosts the engine of tier 2 for one epoch. */
public final class TopLayer extends TierHost {
  /**
   * A replica that knows of more missing commits than this is catching up, and neither relays nor
   * judges.
   */
  public static final int CATCH_UP_BLOCKS = 16;

  private final TierServices services;
  private final Epoch epoch;
  private final List<Lane> lanes;

  private final ExecutedStates executedStates;
  private final BlockChain chain;
  private final BlockInbox inbox;
  private final CutVerifier cutVerifier;
private final BlockProcessor processor;
  private final StatusTable statuses;
  private final EvidencePool evidencePool;
  private final GovernancePool governancePool;
  private final PromotionPool promotionPool;
  private final MemberRecordPool memberRecordPool;
  private final TermStart termStart;
  private final BlockBuilder builder;
  private final StatusReporter reporter;
  private final StatusProbe probe;
  private final InclusionMonitor monitor;
  private final CertificationMonitor certificationMonitor;
  private final BlockFetcher fetcher;
  private final SeedAnnouncer seedAnnouncer;
  private final Engine engine;

  /** The certificate in the last block that was committed at the start. */
  private final QuorumCertificate startJustify;

  /** The stored lock, and then the engine's highest certificate whenever its block is held. */
  private QuorumCertificate lastHeldCertificate;

  private long restoredHeight;
  private LeaderLink link;

  /** Names what the leader should have included by now, if anything. */
  private @Nullable String overdueWork;

  /**
   * The members that the pending plan relies on and removes, and that may have history which this
   * replica lacks.
   */
  private List<Integer> leavingSources = List.of();

  private List<Integer> leavingMembers = List.of();
  private boolean isPlanBaseRequired;

  /** Whether the last attempt to commit lacked a base, since the last poll. */
  private boolean isPlanBaseMissing;

  public TopLayer(
      TierServices services,
      BlockStore store,
      EpochStart start,
      List<Lane> lanes,
      StreamCounters counters,
      ExecutedStates executedStates) {
    super(services, start.epoch().getValidators().getEngine());
    this.services = services;
    this.epoch = start.epoch();
    this.executedStates = executedStates;
    Parameters parameters = epoch.getParameters();
    BlockRules rules = new BlockRules(epoch, lanes);
    this.chain = new BlockChain(start, counters, lanes);
    this.inbox = new BlockInbox(chain);
    this.cutVerifier = new CutVerifier(services.listener(), epoch, lanes, chain);
 this.processor =
        new BlockProcessor(
            services.clock(),
            store,
            services.diskTrust(),
            services.misbehavior(),
            epoch,
            lanes,
            chain,
            inbox, rules, cutVerifier, executedStates);
    this.statuses = new StatusTable(epoch, services.outbox().getSelf());
    this.evidencePool = new EvidencePool(services.misbehavior(), epoch, lanes);
    this.governancePool =
        new GovernancePool(
            services.outbox().getSelf(),
            services.clock(),
            services.clockMonitor(),
            services.misbehavior(),
            epoch);
    this.promotionPool = new PromotionPool(services.misbehavior(), epoch);
    this.memberRecordPool = new MemberRecordPool(services.misbehavior(), epoch);
    this.termStart = new TermStart(epoch);
    this.builder =
        new BlockBuilder(
            services.clock(),
            services.keys(),
            services.clockMonitor(),
            epoch,
            lanes,
            chain,
            rules,
            statuses,
            evidencePool,
            this::findConfigurationChange,
            termStart,
            executedStates);
    this.reporter = new StatusReporter(services.clock(), epoch, lanes, executedStates);
    this.probe = new StatusProbe(services.clock(), services.outbox(), epoch, lanes, statuses);

    this.monitor = new InclusionMonitor(services.clock(), services.outbox(), epoch, lanes, chain);
    this.certificationMonitor = new CertificationMonitor(services.clock(), epoch);
    this.lanes = lanes;

    EngineConfig config =
        new EngineConfig(
            epoch.getValidators(),
            services.outbox().getSelf(),
            services.keys().selectKeys(epoch.getConfiguration()).voteSigner(),
            parameters.blockIntervalMs(),
            epoch.getTiming());
    this.engine = createEngine(config, chain, start);
    this.fetcher =
        new BlockFetcher(
            services.clock(), services.outbox(), services.random(), epoch, engine, chain, inbox);
    this.seedAnnouncer =
        new SeedAnnouncer(
            services.clock(), services.outbox(), epoch, engine, builder::computeNextSeed);
    this.link = createLink();
    this.lastHeldCertificate = engine.getHighestCertificate();
    CommittedBlock last = start.lastBlock();
    this.startJustify =
        last == null ? epoch.getValidators().getGenesisCertificate() : last.proposal().getJustify();
    if (last != null && last.certificate() != null) {
      engine.onVerifiedCertificate(last.certificate());
    }
  }

  public Engine getEngine() {
    return engine;
  }

  /**
   * Completes the engine's report. Its highest certificate may be of a block that no peer supplies,
   * or of one that the log has passed, as by a snapshot. No view can start from either.
   */
  public RecoveryReport createRecoveryReport() {
    RecoveryReport report = engine.createRecoveryReport();
    return new RecoveryReport(
        report.nonce(),
        report.isDiskTrusted(),
        // A boundary that the shell has fetched is known only to the inbox.
        Stream.concat(
                Stream.of(report.highest(), startJustify),
                Stream.ofNullable(inbox.getHighestCommit()))
            .max(Comparator.comparing(QuorumCertificate::getRank))
            .orElseThrow(),
        streamHeldCertificates().max(Comparator.comparing(QuorumCertificate::getRank)).orElse(null),
        chain.getRoot().height());
  }

  private Stream<QuorumCertificate> streamHeldCertificates() {
    return Stream.concat(
            Stream.of(engine.getHighestCertificate(), lastHeldCertificate),
            chain.streamProposals().map(Proposal::getJustify))
        .filter(certificate -> chain.holds(certificate.getProposal()));
  }

  /**
   * Sets whether a block may be committed only with a <em>base</em>: a held, certified block that
   * is or extends it. A recovery plan cannot start from a log without one, and a faulty source
   * could withhold it.
   */
  public void setPlanBaseRequired(boolean isRequired) {
    isPlanBaseRequired = isRequired;
  }

  /** The epoch after a boundary starts from its genesis certificate. */
  private boolean hasPlanBase(List<Proposal> committedPath) {
    ProposalRef next = committedPath.getFirst().getRef();
    return streamHeldCertificates().anyMatch(base -> chain.isAncestor(next, base.getProposal()))
        || committedPath.stream()
            .anyMatch(
                block -> block.getBlock().checkpoint().isBoundary() && chain.holds(block.getRef()));
  }

  /**
   * Follows a verified plan, and returns whether it does. One that gives up certificates must cover
   * this process and keep its blocks. Otherwise the log may have resumed without it, and have those
   * certificates.
   */
  public boolean onRecoveryPlan(RecoveryPlan plan) {
    List<Integer> removed =
        plan.listRemovedMembers().stream()
            .filter(
                member ->
                    epoch.getValidators().contains(member)
                        && !plan.consent().ignoredMembers().contains(member))
            .toList();
    if (!removed.equals(leavingMembers)) {
      leavingMembers = removed;
      leavingSources = removed;
    }
    RecoveryReport report = createRecoveryReport();
    if (plan.consent().maxDiscardedHeight() == 0
        || (plan.coversProcess(services.outbox().getSelf(), report.nonce(), report.isDiskTrusted())
            && !plan.omitsBlocksOf(report))) {
      engine.onRecoveryPlan(plan);
      inbox.removeCommits(engine::isGivenUp);
      return true;
    }
    return false;
  }

  /**
   * Takes the term of a verified plan, those of its changes that this epoch lacks, and its named
   * processes.
   */
  public void setTermStart(
      long term, List<ConfigurationChange> changes, List<NamedProcess> processes) {
    termStart.setPlan(term, changes, processes);
  }

  @Override
  public boolean maySignInTerm(long term) {
    return !termStart.lacksPlan(term)
        && !isSupersededIn(term)
        && (term <= epoch.getTerm().number() || leavingSources.isEmpty());
  }

  /**
   * Takes the peers that may have history which this replica lacks. A removed member serves none,
   * so its removal waits.
   */
  public void updateLeavingSources(Supplier<List<Integer>> possibleSources) {
    if (!leavingMembers.isEmpty()) {
      leavingSources = possibleSources.get().stream().filter(leavingMembers::contains).toList();
    }
  }

  private boolean isSupersededIn(long term) {
    return services.diskTrust().isSupersededBy(termStart.listNamedProcesses(term));
  }

  @Override
  public boolean namesOtherProcess(Proposal proposal) {
    return services.diskTrust().isOtherProcessNamedBy(proposal.getBlock().checkpoint());
  }

  /** Returns the height of the newest block in the store, committed or not. */
  public long getStoredHeight() {
    return Math.max(restoredHeight, chain.getHeldHeight());
  }

  /** Returns the received blocks that lead to the highest commit that the log lacks. */
  public List<Proposal> getLatestCommittedBlocks() {
    return inbox.getLatestCommittedBlocks();
  }

  /** Returns the next epoch's seed, if the present leader has announced one. */
  public @Nullable Hash getNextSeed() {
    return seedAnnouncer.getSeed();
  }

  public Checkpoint getCheckpoint() {
    return chain.getRootBlock().checkpoint();
  }

  public MerkleAccumulator getLogAccumulator() {
    return chain.getRootBlock().log().accumulator();
  }

  /** Returns how many committed blocks of this epoch are known to be missing from the log. */
  public long getCommitLag() {
    return inbox.getCommitLag();
  }

  public boolean isCatchingUp() {
    return inbox.getCommitLag() > CATCH_UP_BLOCKS;
  }

  public boolean isLeadingThroughHubs() {
    return engine.getConfig().usesHubs() && engine.getLeader() == services.outbox().getSelf();
  }

  /** Puts back an uncommitted block that an earlier incarnation stored. */
  public void restoreBlock(Proposal proposal) {
    inbox.add(proposal, BlockInbox.Source.STORE);
    restoredHeight = Math.max(restoredHeight, proposal.getHeight());
  }

  /** Returns the known uncommitted blocks above {@code height} that lead to {@code tip}. */
  public List<Proposal> getUncommittedBlocks(long height, ProposalRef tip) {
    List<Proposal> path =
        inbox.getPath(tip).stream().filter(block -> block.getHeight() > height).toList();
    return path.subList(
        Math.max(0, path.size() - OrderingMessage.BlockResponse.MAX_BLOCKS), path.size());
  }

  /** Returns a request for the committed blocks that follow this replica's. */
  public PeerMessage createBlockRequest() {
    return fetcher.createRequest();
  }

  public void onMessage(int sender, PeerMessage.Scoped message) {

    switch (message) {
      case PeerMessage.Agreement(EngineMessage.Propose propose) ->
          acceptProposal(sender, sender, propose);
      case PeerMessage.Agreement(EngineMessage.Vote vote) -> getLink().onVote(sender, vote);
      case PeerMessage.Agreement(EngineMessage.Heartbeat announcement) -> {
        if (acceptAnnouncement(sender, announcement)) {
          getLink().onNewCertificate(sender, message);
        }
      }
      case PeerMessage.Agreement agreement -> engine.onMessage(sender, agreement.message());
      case GroupBroadcast broadcast -> onBroadcast(sender, broadcast);
      case OrderingMessage.ReplySet set -> {
 if (getLink().acceptReplySet(sender, set)) {
   services.replyCollector().onReplySet(sender, set);
 }
}
case GroupReport report -> getLink().onReport(sender, report);
      case OrderingMessage.DirectRouteRequest _ when sender == engine.getLeader() ->
          reporter.onRepeatRequest();
      case OrderingMessage.DirectRouteRequest _ -> getLink().onBypass(sender);
      case OrderingMessage.EvidenceReport report ->
          evidencePool.onReport(sender, report.evidence(), getCheckpoint());
      case OrderingMessage.GovernanceReport report ->
          governancePool.onReport(sender, report.record());
      case OrderingMessage.PromotionRequest request ->
          promotionPool.onRequest(sender, request.promotion(), getCheckpoint());
      case OrderingMessage.MemberRecordReport report ->
          memberRecordPool.onReport(sender, report.record(), getCheckpoint());
      case OrderingMessage.NextSeed seed -> seedAnnouncer.onAnnouncement(sender, seed);
      case OrderingMessage.Status status -> getLink().onStatus(sender, status);
      case OrderingMessage.BlockResponse response -> fetcher.onResponse(sender, response);
      default -> onMisbehavior(sender, "unexpected message for " + message.engine());
    }
  }

  public void onConnectionLost(int member) {
    engine.onConnectionLost(member);
    fetcher.onConnectionLost(member);
  }

  private void onBroadcast(int sender, GroupBroadcast broadcast) {
    if (!getLink().acceptBroadcast(sender, broadcast)) {
      return;
    }
    boolean isNew =
        broadcast.message() instanceof EngineMessage.Propose propose
            ? acceptProposal(broadcast.leader(), broadcast.hub(), propose)
            : acceptAnnouncement(broadcast.leader(), broadcast.message());
    if (isNew) {
      getLink().onNewBroadcast(broadcast);
    }
  }

  /** Returns whether the proposal is new. */
  private boolean acceptProposal(int author, int hub, EngineMessage.Propose propose) {

    boolean isNew = engine.acceptProposal(author, propose);
    if (isNew) {
      inbox.addProposed(propose.proposal());

      getLink().onProposal(hub);
    }
    return isNew;
  }

  /** Returns whether the announcement had a new and valid certificate. */
private boolean acceptAnnouncement(int author, EngineMessage announcement) {
  boolean isNew = engine.isNew(author, announcement);
  engine.onMessage(author, announcement);
  return isNew && engine.isAccepted(author) && !engine.isNew(author, announcement);
}

/** Takes the verified certificate that ends this epoch. The blocks up to it are then pulled. */
  public void onBoundary(OrderCertificate boundary) {
    inbox.addCommit(boundary.certificate());
  }

  /** Forgets the commits that {@code filter} accepts, unless they have been applied. */
  public void removeCommits(Predicate<QuorumCertificate> filter) {
    inbox.removeCommits(filter);
  }

  /**
   * Appends the next committed block to the log and returns it, or returns null if none is ready.
   */
  public @Nullable CommittedBlock commitNextBlock() {
    List<Proposal> path = isPlanBaseRequired ? inbox.getCommittedPath() : List.of();
    isPlanBaseMissing = !path.isEmpty() && !hasPlanBase(path);
    CommittedBlock block = isPlanBaseMissing ? null : processor.commitNextBlock();
    if (block != null) {
      engine.onCommitted(block.proposal());
    }
    return block;
  }

  /** Does the same in a replica without a vote, whose lanes and engines do not run. */
  public @Nullable CommittedBlock commitCopiedBlock(
      CommittedBlock copied, IntFunction<List<HeldBatch>> batchesByLane) {
    return processor.commitCopiedBlock(copied, batchesByLane);
  }

  /** Takes a commit certificate of this epoch, which shows how far the log lags. */
  public void onVerifiedCommit(QuorumCertificate certificate) {
    inbox.addCommit(certificate);
  }

  public ProposalRef getCommittedRef() {
    return chain.getRoot();
  }

  public List<LaneTip> getCommittedCut() {
    return chain.getRootBlock().log().cut();
  }

  /**
   * Returns the change, if any, that a block with the timestamp {@code timestampMs} should hold.
   */
  private @Nullable ConfigurationChange findConfigurationChange(long timestampMs) {
    ConfigurationChange change = termStart.findRequiredChange(engine.getView());
    change = change != null ? change : governancePool.findRecord(timestampMs);
    change = change != null ? change : promotionPool.findPromotion(timestampMs);
    return change != null ? change : memberRecordPool.findBatch(getCheckpoint(), timestampMs);
  }

  public void poll() {

    if (inbox.getLowestCommit() == null) {
      processor.validateBlocks(engine.getHighestCertificate().getProposal());
    } else if (isPlanBaseRequired) {
      processor.validateAhead(engine.getHighestCertificate().getProposal(), isPlanBaseMissing);
    }
    if (chain.holds(engine.getHighestCertificate().getProposal())) {
      lastHeldCertificate = engine.getHighestCertificate();
    }
    if (isSupersededIn(engine.getTerm())) {
      // Otherwise a disk that may not sign would count as trusted, and prevent another plan.
      services.diskTrust().onSuperseded(engine.getTerm());
    }
    overdueWork = pollMonitor();
    engine.poll();
if (getLink().isLeader()) {
cutVerifier.verifyAhead();
}
    if (!isCatchingUp()) {
      reporter.poll(getLink(), chain.getHeldHeight() > chain.getRoot().height());
      probe.poll(getLink());
    }
    getLink().poll();
    seedAnnouncer.poll();
    fetcher.poll(getLink().isLeaderSilent(), isPlanBaseMissing);
    isPlanBaseMissing = false;
  }

  /** Names something that this replica holds and the leader is overdue with, or returns null. */
  private @Nullable String pollMonitor() {
    monitor.setView(engine.getView());
    if (isCatchingUp()
        || chain.getRoot().height() - executedStates.getExecutedHeight()
            > BlockRules.TOLERATED_EXECUTION_LAG_INTERVALS) {
      monitor.resetBatches();
    }
    List<PeerMessage> reports = new ArrayList<>();
    if (!isCatchingUp()) {
      reports.addAll(governancePool.listReports(getCheckpoint()));
      reports.addAll(evidencePool.listReports(getCheckpoint()));
      reports.addAll(promotionPool.listReports(getCheckpoint()));
      reports.addAll(memberRecordPool.listReports(getCheckpoint()));
    }
    Lane overdueLane = monitor.pollBatches(engine.getLeader());
    boolean isStateOverdue =
        certificationMonitor.pollStates(engine.getView(), executedStates, getCheckpoint())
            && !isCatchingUp();
    if (monitor.pollReports(engine.getLeader(), reports)) {
      return "evidence or a configuration change";
    }
    if (overdueLane != null) {
      return "a batch of lane " + overdueLane.getIndex();
    }
    return isStateOverdue ? "an executed state" : null;
  }

  @Override
  public @Nullable Payload createPayload(ProposalRef parent, boolean isRequired) {
    return builder.createBlock(chain.getBlock(parent), engine.getView(), isRequired);
  }

  /** The leader validates its own block like any other. */
  @Override
  public void addOwnProposal(Proposal proposal) {
    inbox.add(proposal, BlockInbox.Source.LEADER);
  }

  /**
   * A vote also certifies the ancestors above the proposal's certificate, so their timestamps and
   * carried changes are checked too. Those of certified blocks are not, so a chain can be extended
   * after any outage.
   */
  @Override
  public boolean isTimely(Proposal proposal) {
    ProposalRef certified = proposal.getJustify().getProposal();
    HeldBlock base = chain.holds(certified) ? chain.getBlock(certified) : chain.getRootBlock();
    if (base.endsEpoch(epoch)) {
      // Its descendants repeat its checkpoint, and order nothing.
      return true;
    }
    long wallClockMs = services.clock().getWallClockMs();
    long minMs = wallClockMs - ClockMonitor.MAX_DRIFT_MS;
    long maxMs = Math.max(base.checkpoint().timestampMs(), wallClockMs + ClockMonitor.MAX_DRIFT_MS);
    return services.clockMonitor().isClockTrusted()
        && Stream.iterate(
                proposal,
                block -> block != null && block.getHeight() > certified.height(),
                block -> chain.getProposal(block.getParent()))
            .allMatch(
                block -> {
                  long timestampMs = block.getBlock().checkpoint().timestampMs();
                  return minMs <= timestampMs
                      && timestampMs <= maxMs
                      && termStart.allowsVote(block);
                });
  }

  @Override
public void runOnceVerified(ProposalRef proposal, Runnable vote) {
  cutVerifier.runOnceValid(proposal, vote);
}

@Override protected long getLastBatchPosition(ProposalRef block) {
    return chain.getLastBatchPosition(block);
  }

  @Override
  public void onVoteSent(EngineMessage.Vote vote) {
    if (getLink().isLeader()) {
      getLink().onOwnVote(attachReply(vote));
    }
    reporter.reportWithVote(getLink(), vote);
    ProposalRef locked = vote.statement().committed();
    if (locked != null && chain.holds(locked)) {
      services.replySigner().onLockSynced(chain.getBlock(locked).checkpoint());
    }
  }

  @Override
  public void onInvalidForwardedVote(int member) {
    getLink().onInvalidForwardedVote(member);
  }

  @Override
  public void onCommit(QuorumCertificate certificate) {
    inbox.addCommit(certificate);
  }

  @Override
  public void multicast(Collection<Integer> members, EngineMessage message) {
    getLink().multicast(members, message instanceof EngineMessage.Vote vote ? attachReply(vote) : message); }

/** A commit vote leaves once its lock and data are durable, which is what a reply states. */
private EngineMessage.Vote attachReply(EngineMessage.Vote vote) {
  Checkpoint locked = findCommittedCheckpoint(vote.statement());
  return locked == null || !Reply.attestsLock(epoch) ? vote : new EngineMessage.Vote(vote.statement(), vote.signature(), services.replySigner().signReply(locked));
}

/** Returns the checkpoint of a commit vote's block, if that is held. */
private @Nullable Checkpoint findCommittedCheckpoint(VoteStatement vote) {
  return vote.isCommitVote() && chain.holds(vote.proposal()) ? chain.getBlock(vote.proposal()).checkpoint() : null;
}


  private LeaderLink getLink() {
    if (!link.getView().equals(engine.getView())) {
      link = createLink();
    }
    return link;
  }

  private LeaderLink createLink() {
    return new LeaderLink(
        services.clock(),
        services.outbox(),
        services.random(),
        services.keys(),
        epoch,
        engine,
        statuses,
        member -> lanes.get(epoch.getLane(member)).getLeader() == member,
        this::isAwaitedCommit, new ReplyAggregator(epoch, this::findCommittedCheckpoint));
  }

  /** Returns whether {@code vote} is a commit vote for new instructions or outcomes. */
private boolean isAwaitedCommit(VoteStatement vote) {
  Checkpoint checkpoint = findCommittedCheckpoint(vote);
  return checkpoint != null && (checkpoint.logSize() > getCheckpoint().logSize()
     || checkpoint.executedHeight() >= executedStates.findOutcomeHeightAbove(getCheckpoint().executedHeight()));
}

@Override
  public boolean isLeaderCensoring() {
    return overdueWork != null;
  }

  @Override
  protected String describeCause(TimeoutCause cause) {
    return cause == TimeoutCause.OVERDUE_WORK && overdueWork != null
        ? overdueWork + " has passed its inclusion deadline"
        : super.describeCause(cause);
  }
}
