package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.BalancePage;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.proof.BalancePageProof;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.proof.BlockSlice;
import org.zinnia.tierlog.protocol.proof.CheckpointProof;
import org.zinnia.tierlog.protocol.proof.EntriesProof;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedProof;

/**
 * The agreed log of a cluster whose every key the test holds. It commits each bundle at once, with
 * real signatures and proofs. Every instruction has the same outcome, and a balance equals the log
 * size. Thread-safe.
 */
public final class FakeLog {
  private record OrderedRun(Run run, Bundle bundle) {
    Stream<LogEntry> streamEntries() {
      return IntStream.range(0, run.getInstructionCount())
          .mapToObj(
              offset ->
                  new LogEntry(
                      run.firstIndex() + offset,
                      new InstructionId(bundle.getStream(), run.getFirstSequence() + offset),
                      bundle.getInstruction(run.skippedCount() + offset)));
    }
  }

  private final List<List<OrderedRun>> blocks = new ArrayList<>();
  private final Map<StreamId, Long> nextSequences = new HashMap<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final List<OrderCertificate> boundaries = new ArrayList<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private Epoch epoch;
  private View view = View.FIRST;
  private FakeFeeds feeds = FakeFeeds.EMPTY;

  /** A block's timestamp is its height plus this. */
  volatile long timeOffsetMs;

  volatile Outcome outcome = Outcome.SETTLED;

  /** If set, later states have only these rows, and neither balances nor feeds. */
  volatile FakeRows rows;

  /** While set, replicas prove no nonce, and still answer other calls. */
  volatile boolean isStopped;

  FakeLog(Epoch firstEpoch) {
    epoch = firstEpoch;
    commitBlock(List.of());
  }

  /** Returns a log with the same blocks, which grows independently. */
  synchronized FakeLog copy() {
    FakeLog copy = new FakeLog(epoch);
    copy.blocks.addAll(blocks);
    copy.nextSequences.putAll(nextSequences);
    copy.snapshots.clear();
    copy.snapshots.addAll(snapshots);
    copy.boundaries.addAll(boundaries);
    copy.view = view;
    copy.feeds = feeds;
    copy.outcome = outcome;
    return copy;
  }

  /** Commits the first blocks of a recovery plan. */
  synchronized void startTerm(long number) {
    view = View.createFirst(number);
    endEpoch();
  }

  synchronized Snapshot getLatest() {
    return snapshots.getLast();
  }

  synchronized Snapshot getFirst() {
    return snapshots.getFirst();
  }

  /**
   * Proves the first block whose checkpoint meets {@code condition}, as if it had followed {@code
   * gap} blocks earlier.
   */
  synchronized BlockBoundsProof proveBounds(Predicate<Checkpoint> condition, int gap) {
    List<CheckpointProof> proofs =
        snapshots.stream().map(snapshot -> new CheckpointProof(snapshot.order, List.of())).toList();
    int index =
        (int)
            proofs.stream().takeWhile(proof -> !condition.test(proof.order().checkpoint())).count();
    return new BlockBoundsProof(
        index <= gap ? null : proofs.get(index - 1 - gap), proofs.get(index));
  }

  public synchronized List<OrderCertificate> getBoundaries() {
    return List.copyOf(boundaries);
  }

  synchronized long getNextSequence(StreamId stream) {
    return nextSequences.getOrDefault(stream, 0L);
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Sequences bundles as tier 2 does: it trims duplicates and drops a bundle after a gap. */
  synchronized void commitBlock(List<Bundle> bundles) {
    List<OrderedRun> runs = new ArrayList<>();
    long index = getLogSize();
    for (Bundle bundle : bundles) {
      BundleHeader header = VerifiedBundle.verify(bundle, epoch).getHeader();
      long next = getNextSequence(header.stream());
      if (header.firstSequence() <= next
          && next < header.getEndSequence()
          && header.matchesGeneration(this::getNextSequence)) {
        runs.add(
            new OrderedRun(new Run(header, (int) (next - header.firstSequence()), index), bundle));
        index = runs.getLast().run().getEndIndex();
        nextSequences.put(header.stream(), header.getEndSequence());
      }
    }
    if (!runs.isEmpty()) {
      blocks.add(runs);
      feeds =
          feeds.appendBlock(
              runs.stream().flatMap(OrderedRun::streamEntries).toList(),
              outcome,
              snapshots.size() + 1 + timeOffsetMs);
    }
    commitCheckpoint(null, List.of());
  }

  synchronized void commitEmptyBlocks(int count) {
    IntStream.range(0, count).forEach(_ -> commitBlock(List.of()));
  }

  synchronized Snapshot commitNonce(Nonce nonce) {
    commitCheckpoint(null, List.of(nonce));
    return getLatest();
  }

  synchronized void endEpoch() {
    endEpoch(null);
  }

  synchronized void endEpoch(ConfigurationChange change) {
    Term term = epoch.getTerm().createNext(getLatest().proposal.getView(), view);
    Hash seed = term.createSeed(FakeCluster.createHash("seed " + epoch.getNumber()));
    commitCheckpoint(new NextEpoch(seed, List.of(), change), List.of());
    commitCheckpoint(null, List.of());
  }

  /** Certifies the boundary of another log with the keys of this one. */
  synchronized void commitBoundary(Checkpoint boundary) {
    boundaries.add(signOrder(epoch, boundary, epoch.getValidators().getQuorum()));
    epoch = epoch.createNext(boundary);
  }

  synchronized long getLogSize() {
    return blocks.isEmpty() ? 0 : blocks.getLast().getLast().run().getEndIndex();
  }

  private void commitCheckpoint(NextEpoch nextEpoch, List<Nonce> nonces) {
    Snapshot snapshot =
        new Snapshot(
            epoch,
            view,
            outcome,
            List.copyOf(blocks),
            feeds,
            rows,
            snapshots.size() + 1,
            timeOffsetMs,
            getLogSize(),
            nextEpoch,
            nonces);
    snapshots.add(snapshot);
    if (nextEpoch != null) {
      boundaries.add(snapshot.order);
      epoch = epoch.createNext(snapshot.order.checkpoint());
    }
    listeners.forEach(Runnable::run);
  }

  static OrderCertificate signOrder(Epoch epoch, Checkpoint checkpoint, int signerCount) {
    return signOrder(epoch, View.FIRST, checkpoint, FakeCluster.createHash("header"), signerCount);
  }

  static OrderCertificate signOrder(
      Epoch epoch, View view, Checkpoint checkpoint, Hash headerDigest, int signerCount) {
    ValidatorSet validators = epoch.getValidators();
    ProposalRef block =
        new ProposalRef(
            checkpoint.height(), Proposal.computeHash(headerDigest, checkpoint.computeDigest()));
    VoteStatement vote =
        new VoteStatement(
            validators.getEngine(), view, new ProposalRef(block.height() + 1, Hash.ZERO), block);
    Map<Integer, Bytes> signatures = new HashMap<>();
    for (int member = 0; member < signerCount; member++) {
      signatures.put(
          member,
          FakeCluster.getKeys(epoch.getConfiguration().getNodeId(member))
              .vote()
              .sign(validators.createMessage(vote)));
    }
    return new OrderCertificate(
        checkpoint, headerDigest, new QuorumCertificate(vote, validators.aggregate(signatures)));
  }

  /** The log as of one checkpoint. Immutable. */
  static final class Snapshot {
    final Epoch epoch;
    final Outcome outcome;
    final OrderCertificate order;
    final StateSummary summary;
    final Proposal proposal;
    private final List<List<OrderedRun>> blocks;
    private final MerkleTree logTree;
    private final FakeFeeds feeds;

    private Snapshot(
        Epoch epoch,
        View view,
        Outcome outcome,
        List<List<OrderedRun>> blocks,
        FakeFeeds feeds,
        FakeRows rows,
        long height,
        long timeOffsetMs,
        long logSize,
        NextEpoch nextEpoch,
        List<Nonce> nonces) {
      this.epoch = epoch;
      this.outcome = outcome;
      this.blocks = blocks;
      this.feeds = feeds;
      this.logTree =
          new MerkleTree(blocks.stream().map(block -> createRunTree(block).computeRoot()).toList());
      this.summary =
          new StateSummary(
              new ProposalRef(height, Hash.ZERO),
              logSize,
              1,
              proveOutcomes(logSize, outcome).computeOutcomeRoot(),
              StreamCountersProof.computeStreamsDigest(proveCounters(0).memberHashes()),
              rows == null
                  ? proveBalance(0, logSize).computeApplicationDigest()
                  : rows.provePages(0, 0).getRoot());
      Checkpoint checkpoint =
          new Checkpoint(
              epoch.getNumber(),
              height,
              height + timeOffsetMs,
              logSize,
              logTree.computeRoot(),
              height,
              summary.computeDigest(),
              nextEpoch);
      this.proposal =
          new Proposal(
              view,
              new ProposalRef(height - 1, Hash.ZERO),
              epoch.getValidators().getGenesisCertificate(),
              nonces,
              new Block(List.of(), checkpoint, null, null));
      this.order =
          signOrder(
              epoch,
              view,
              checkpoint,
              proposal.getHeaderDigest(),
              epoch.getValidators().getQuorum());
    }

    StreamCountersProof proveCounters(int member) {
      List<List<Long>> counters =
          Stream.<List<Long>>generate(ArrayList::new).limit(FakeCluster.MEMBER_COUNT).toList();
      for (List<OrderedRun> block : blocks) {
        for (OrderedRun ordered : block) {
          StreamId stream = ordered.run().bundle().stream();
          List<Long> sequences = counters.get(stream.member());
          sequences.addAll(
              Collections.nCopies(Math.max(0, stream.stream() + 1 - sequences.size()), 0L));
          sequences.set(stream.stream(), ordered.run().bundle().getEndSequence());
        }
      }
      return new StreamCountersProof(
          counters.stream().map(StreamCountersProof::encodeSequences).map(Hash::compute).toList(),
          counters.get(member));
    }

    static BlockOutcomesProof proveOutcomes(long logSize, Outcome outcome) {
      byte[] codes = new byte[(int) Math.max(1, logSize)];
      Arrays.fill(codes, outcome.getCode());
      return new BlockOutcomesProof(
          new BlockCodes(0, Bytes.wrap(codes)), new MerkleProof(0, 1, List.of()));
    }

    /**
     * Every state has an account of member 0, and one of the first member to join. That has no
     * money until the member has joined.
     */
    BalancePageProof proveBalance(int member, long balance) {
      List<BalancePage> pages =
          List.of(
              new BalancePage(new AccountId(0, 0), List.of(balance)),
              new BalancePage(
                  new AccountId(FakeCluster.MEMBER_COUNT, 0),
                  List.of(epoch.getMembers().size() > FakeCluster.MEMBER_COUNT ? 1L : 0L)));
      int index = member == FakeCluster.MEMBER_COUNT ? 1 : 0;
      MerkleTree tree =
          new MerkleTree(
              Stream.concat(
                      pages.stream().map(BalancePage::computeLeafHash),
                      Stream.of(feeds.computeRoot()))
                  .toList());
      return new BalancePageProof(pages.get(index), tree.proveLeaf(index));
    }

    FeedProof proveEvents(int member, FeedCursor cursor) {
      BalancePageProof balance = proveBalance(0, summary.logSize());
      return feeds.proveBatches(
          member,
          cursor,
          MerkleHasher.hashNode(
              balance.page().computeLeafHash(), balance.path().siblings().getFirst()));
    }

    /** Returns an encoded {@link EntriesProof}, or no bytes without {@code indexes}. */
    Bytes proveEntries(NavigableSet<Long> indexes) {
      List<EntriesProof.Subtree> provenBlocks = new ArrayList<>();
      for (int height = 0; height < blocks.size(); height++) {
        List<OrderedRun> block = blocks.get(height);
        List<EntriesProof.Subtree> runs = new ArrayList<>();
        for (int position = 0; position < block.size(); position++) {
          Run run = block.get(position).run();
          List<Long> selected = List.copyOf(indexes.subSet(run.firstIndex(), run.getEndIndex()));
          if (!selected.isEmpty()) {
            runs.add(
                new EntriesProof.Subtree(
                    createRunTree(block).proveLeaf(position),
                    EntriesProof.encodeRun(run, block.get(position).bundle(), selected)));
          }
        }
        if (!runs.isEmpty()) {
          provenBlocks.add(
              new EntriesProof.Subtree(logTree.proveLeaf(height), EntriesProof.joinSubtrees(runs)));
        }
      }
      return provenBlocks.isEmpty() ? Bytes.EMPTY : EntriesProof.joinSubtrees(provenBlocks);
    }

    /** Returns the reply of the member in a slot of a committee. */
    Reply signReply(int lane, int slot) {
      int member = epoch.getCommittees().get(lane).getMembers().get(slot);
      return new Reply(
          member,
          FakeCluster.getKeys(member).reply().sign(Reply.createMessage(epoch, order.checkpoint())));
    }

    SavedCheckpoint createSaved() {
      return new SavedCheckpoint(order, List.of(signReply(0, 0), signReply(0, 1)));
    }

    /** Proves the last run that satisfies {@code condition}. */
    Optional<RunProof> proveRun(Predicate<Run> condition) {
      for (int height = blocks.size() - 1; height >= 0; height--) {
        List<OrderedRun> block = blocks.get(height);
        for (int i = block.size() - 1; i >= 0; i--) {
          if (condition.test(block.get(i).run())) {
            return Optional.of(
                new RunProof(
                    block.get(i).run(),
                    createRunTree(block).proveLeaf(i),
                    logTree.proveLeaf(height)));
          }
        }
      }
      return Optional.empty();
    }

    Optional<RunProof> proveRun(StreamId stream, long sequence) {
      return proveRun(
          run ->
              run.bundle().stream().equals(stream)
                  && run.getFirstSequence() <= sequence
                  && sequence < run.bundle().getEndSequence());
    }

    Optional<InstructionProof> proveInstruction(StreamId stream, long sequence) {
      return proveRun(stream, sequence)
          .map(proof -> InstructionProof.create(getBundle(proof), sequence, proof));
    }

    Bundle getBundle(RunProof proof) {
      return blocks
          .get((int) proof.blockPath().index())
          .get((int) proof.runPath().index())
          .bundle();
    }

    List<BlockSlice> sliceRange(long firstIndex, long endIndex) {
      List<BlockSlice> slices = new ArrayList<>();
      for (int height = 0; height < blocks.size(); height++) {
        List<OrderedRun> block = blocks.get(height);
        List<OrderedRun> runs =
            block.stream()
                .filter(
                    ordered ->
                        ordered.run().getEndIndex() > firstIndex
                            && ordered.run().firstIndex() < endIndex)
                .toList();
        if (!runs.isEmpty()) {
          List<BlockSlice.Part> parts =
              runs.stream()
                  .map(
                      ordered ->
                          new BlockSlice.Part(ordered.bundle(), ordered.run().skippedCount()))
                  .toList();
          OrderedRun first = runs.getFirst();
          slices.add(
              BlockSlice.create(
                  first.run().firstIndex(),
                  parts,
                  createRunTree(block),
                  block.indexOf(first),
                  logTree.proveLeaf(height)));
        }
      }
      return slices;
    }

    private static MerkleTree createRunTree(List<OrderedRun> block) {
      return new MerkleTree(
          block.stream().map(ordered -> ordered.run().computeLeafHash()).toList());
    }
  }
}
