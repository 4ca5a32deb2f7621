package org.zinnia.tierlog.ordering.block;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Blocks that have been received but are not held yet, and commits that have not been applied yet.
 */
final class BlockInbox {
  /**
   * A replica further behind than this ignores the leader's proposals, and pulls committed blocks.
   */
  private static final int MAX_HEIGHT_AHEAD = 256;

  private static final int MAX_BLOCKS =
      MAX_HEIGHT_AHEAD + 2 * OrderingMessage.BlockResponse.MAX_BLOCKS;

  /** Has room for two answers to a pull, and for the proposals that arrive meanwhile. */
  private static final int MAX_BYTES = 4 * Limits.MAX_MESSAGE_BYTES;

  private final BlockChain chain;
  private final Map<ProposalRef, Entry> entries = new LinkedHashMap<>();
  private final NavigableMap<Long, QuorumCertificate> commits = new TreeMap<>();
  private long byteCount;

  /** Where a block came from. */
  enum Source {
    /** The leader of the block's view, which is accountable for it. */
    LEADER,
    /** Any peer. Only a hash vouches for the block, so the view that it names may be false. */
    PULL,
    /** An earlier incarnation, which validated all but its lane certificates. */
    STORE
  }

  /** How far the validation of a received block has come. */
  enum Stage {
    RECEIVED,
    HEADER_VALID,
    INVALID
  }

  static final class Entry {
    final Proposal proposal;
    final Source source;
    private final int byteCount;
    Stage stage = Stage.RECEIVED;

    private Entry(Proposal proposal, Source source) {
      this.proposal = proposal;
      this.source = source;
      this.byteCount = proposal.toBytes().getLength();
      
    }
  }

  BlockInbox(BlockChain chain) {
    this.chain = chain;
  }

  /** Adds a block that the engine has accepted from the leader. */
  void addProposed(Proposal proposal) {
    if (proposal.getHeight() <= chain.getRoot().height() + MAX_HEIGHT_AHEAD) {
      add(proposal, Source.LEADER);
    }
  }

  /**
   * Adds the suffix of {@code blocks} that {@code tip} authenticates by hash. Returns whether any
   * was new.
   */
  boolean addChain(List<Proposal> blocks, ProposalRef tip) {
    boolean isAnyNew = false;
    ProposalRef expected = tip;
    for (Proposal block : blocks.reversed()) {
      if (block.getRef().equals(expected)) {
        isAnyNew |= add(block, Source.PULL);
        expected = block.getParent();
      }
    }
    return isAnyNew;
  }

  /**
   * Adds a block, and returns whether it was new. At the limit it starts over: anything can be
   * pulled again.
   */
  boolean add(Proposal proposal, Source source) {
    if (chain.hasReached(proposal.getRef()) || entries.containsKey(proposal.getRef())) {
      return false;
    }
    Entry entry = new Entry(proposal, source);
    if (entries.size() >= MAX_BLOCKS || byteCount + entry.byteCount > MAX_BYTES) {
      entries.clear();
      byteCount = 0;
    }
    entries.put(proposal.getRef(), entry);
    byteCount += entry.byteCount;
    return true;
  }

  /**
   * Adds a verified certificate. The lowest ones are needed first, and the highest shows how far to
   * go.
   */
  void addCommit(QuorumCertificate certificate) {
    long height = certificate.getCommitted().height();
    if (height > chain.getRoot().height()) {
      commits.putIfAbsent(height, certificate);
      if (commits.size() > MAX_BLOCKS) {
        commits.remove(commits.lowerKey(commits.lastKey()));
      }
    }
  }

  void removeCommits(Predicate<QuorumCertificate> filter) {
    commits.values().removeIf(filter);
  }

  /** Returns whether a verified certificate that commits {@code block} is at hand. */
  boolean hasCommit(ProposalRef block) {
    QuorumCertificate certificate = commits.get(block.height());
    return certificate != null && certificate.commits(block);
  }

  /**
   * Returns whether {@code blocks} lead from the root, or a committed block that does, to {@code
   * tip} without a gap.
   */
  boolean connectsToRoot(List<Proposal> blocks, ProposalRef tip) {
    ProposalRef expected = tip;
    for (Proposal block : blocks.reversed()) {
      if (!block.getRef().equals(expected)) {
        return false;
      }
      expected = block.getParent();
      if (expected.equals(chain.getRoot()) || (hasCommit(expected) && findGap(expected) == null)) {
        return true;
      }
    }
    return false;
  }

  @Nullable QuorumCertificate getLowestCommit() {
    return commits.isEmpty() ? null : commits.firstEntry().getValue();
  }

  @Nullable QuorumCertificate getHighestCommit() {
    return commits.isEmpty() ? null : commits.lastEntry().getValue();
  }

  /** Returns the received blocks from the root to the highest commit that they reach. */
  List<Proposal> getCommittedPath() {
    for (var commit = commits.lastEntry(); commit != null; ) {
      ProposalRef tip = commit.getValue().getCommitted();
      List<Proposal> path = getPath(tip);
      ProposalRef gap = path.isEmpty() ? tip : path.getFirst().getParent();
      if (gap.equals(chain.getRoot())) {
        return path;
      }
      commit = commits.lowerEntry(gap.height());
    }
    return List.of();
  }

  /** Returns the received blocks that lead to the highest commit. They may not reach the root. */
  List<Proposal> getLatestCommittedBlocks() {
    return commits.isEmpty() ? List.of() : getPath(commits.lastEntry().getValue().getCommitted());
  }

  /** Returns how many committed blocks are known to be missing from the log. */
  long getCommitLag() {
    return commits.isEmpty() ? 0 : commits.lastKey() - chain.getRoot().height();
  }

  /** Returns the blocks whose parent is held and that have not been found invalid. */
  List<Entry> getConnectedEntries() {
    return entries.isEmpty()
        ? List.of()
        : entries.values().stream()
            .filter(
                entry -> entry.stage != Stage.INVALID && chain.holds(entry.proposal.getParent()))
            .toList();
  }

  /**
   * Returns the known blocks above the root that lead to {@code tip} without a gap, in ascending
   * order.
   */
  List<Proposal> getPath(ProposalRef tip) {
    List<Proposal> path = new ArrayList<>();
    for (Proposal block = find(tip); block != null; block = find(block.getParent())) {
      path.add(block);
    }
    return path.reversed();
  }

  /**
   * Returns the highest block at or below {@code tip} that has not been received, or null if there
   * is none.
   */
  @Nullable ProposalRef findGap(ProposalRef tip) {
    List<Proposal> path = getPath(tip);
    ProposalRef gap = path.isEmpty() ? tip : path.getFirst().getParent();
    return chain.hasReached(gap) ? null : gap;
  }

  /** Drops whatever is now held or has been passed by the root. */
  void removeReached() {
    entries.keySet().removeIf(chain::hasReached);
    byteCount = entries.values().stream().mapToLong(entry -> entry.byteCount).sum();
    commits.headMap(chain.getRoot().height(), true).clear();
  }

  private @Nullable Proposal find(ProposalRef ref) {
    Entry entry = entries.get(ref);
    return entry == null ? chain.getProposal(ref) : entry.proposal;
  }
}
