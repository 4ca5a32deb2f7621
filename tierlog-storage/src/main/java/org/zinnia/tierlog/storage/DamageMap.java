package org.zinnia.tierlog.storage;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.storage.UncommittedState.StoredProposal;

/**
 * Where the log is unreadable, and where the intact records are that the damage has cut off from
 * the spans. All of it is empty in a store that has never been damaged or pruned.
 */
final class DamageMap implements Encodable {
  /** The end of each hole by its start. A hole is never overwritten or cut. */
  private final NavigableMap<Long, Long> holes = new TreeMap<>();

  /** The position of each detached block's commit record, by height. */
  private final NavigableMap<Long, Long> detachedBlocks = new TreeMap<>();

  /** The position of each {@link BlockRuns} record, by leaf index. */
  private final NavigableMap<Long, Long> runsRecords = new TreeMap<>();

  /** The proposals that were uncommitted at a hole, which may have held their commit. */
  private final Map<ProposalRef, StoredProposal> orphans = new LinkedHashMap<>();

  /** Blocks that stay in their span although a hole has their commit record or a batch. */
  private final HeightRanges lostBlocks = new HeightRanges();

  /** The detached blocks whose commit record lacked a batch when it was applied. */
  private final HeightRanges incompleteBlocks = new HeightRanges();

  /** How many holes have been added since the opening. */
  private long damageCount;

  /** Whether backfill may have appended blocks again that are far from their batches. */
  private boolean hasDetachedAnyBlock;

  static DamageMap decode(Decoder in) {
    DamageMap map = new DamageMap();
    decodePairs(in, map.holes);
    decodePairs(in, map.detachedBlocks);
    map.addOrphans(in.readList(Integer.MAX_VALUE, StoredProposal::decode));
    map.hasDetachedAnyBlock = !map.holes.isEmpty();
    return map;
  }

  /** Restores what {@link #encodeLostBlocks} wrote. */
  void decodeLostBlocks(Decoder in) {
    lostBlocks.decodeRanges(in);
    hasDetachedAnyBlock = in.readBoolean();
  }

  void decodeRunsRecords(Decoder in) {
    decodePairs(in, runsRecords);
  }

  void encodeRunsRecords(Encoder out) {
    encodePairs(out, runsRecords);
  }

  NavigableMap<Long, Long> getRunsRecords() {
    return runsRecords;
  }

  void encodeLostBlocks(Encoder out) {
    out.write(lostBlocks).writeBoolean(hasDetachedAnyBlock);
  }

  @Override
  public void encode(Encoder out) {
    encodePairs(out, holes);
    encodePairs(out, detachedBlocks);
    out.writeList(orphans.values());
  }

  void addHole(long start, long end, List<StoredProposal> uncommitted) {
    damageCount++;
    long mergedEnd = skipHole(end);
    holes.subMap(start, mergedEnd).clear();
    holes.put(start, mergedEnd);
    runsRecords.values().removeIf(position -> start <= position && position < end);
    addOrphans(uncommitted);
  }

  /** Forgets the damage below {@code horizon}. The deleted segments become one known hole. */
  void applyHorizon(StoredHorizon horizon) {
    long firstPosition = horizon.base().firstPosition();
    if (firstPosition > 0) {
      long end = skipHole(firstPosition);
      holes.headMap(end).clear();
      holes.put(0L, end);
    }
    Span pruned = new Span(0, horizon.getHeight());
    lostBlocks.removeRange(pruned);
    incompleteBlocks.removeRange(pruned);
    detachedBlocks.headMap(horizon.getHeight(), true).clear();
    detachedBlocks.values().removeIf(position -> position < firstPosition);
    runsRecords.headMap(horizon.base().outcomeAccumulator().leafCount()).clear();
    runsRecords.values().removeIf(position -> position < firstPosition);
    orphans.values().removeIf(orphan -> orphan.position() < firstPosition);
  }

  HeightRanges getLostBlocks() {
    return lostBlocks;
  }

  HeightRanges getIncompleteBlocks() {
    return incompleteBlocks;
  }

  long getDamageCount() {
    return damageCount;
  }

  /**
   * Returns whether a detached block has its commit record from {@code start} up to {@code end}.
   */
  boolean hasDetachedBlockBetween(long start, long end) {
    return detachedBlocks.values().stream()
        .anyMatch(position -> start <= position && position < end);
  }

  boolean hasDetachedAnyBlock() {
    return hasDetachedAnyBlock;
  }

  long getFirstHoleStart() {
    return holes.firstKey();
  }

  /** Returns the end of the hole that {@code position} is in, or {@code position} itself. */
  long skipHole(long position) {
    Map.Entry<Long, Long> hole = holes.floorEntry(position);
    return hole == null ? position : Math.max(position, hole.getValue());
  }

  boolean isIntact(StoredBatch batch) {
    return !batch.equals(StoredBatch.ABSENT) && skipHole(batch.position()) == batch.position();
  }

  boolean hasAllBatches(CommittedBlock block) {
    return block.batches().stream().allMatch(this::isIntact);
  }

  /** A later record replaces an earlier one, unless only the earlier one has all batches. */
  void addDetachedBlock(long height, long position, boolean hasAllBatches) {
    hasDetachedAnyBlock = true;
    if (hasAllBatches) {
      incompleteBlocks.removeHeight(height);
    } else if (!detachedBlocks.containsKey(height)) {
      incompleteBlocks.addRange(new Span(height - 1, height));
    }
    if (hasAllBatches || incompleteBlocks.containsHeight(height)) {
      detachedBlocks.put(height, position);
    }
  }

  /** Forgets what a block that is now in a span has made unnecessary. */
  void onBlockAttached(long height, boolean hasAllBatches, LogIndex index) {
    detachedBlocks.remove(height);
    incompleteBlocks.removeHeight(height);
    if (hasAllBatches) {
      lostBlocks.removeHeight(height);
    } else {
      lostBlocks.addRange(new Span(height - 1, height));
    }
    if (!orphans.isEmpty()
        && detachedBlocks.isEmpty()
        && lostBlocks.listRanges().isEmpty()
        && !index.hasGap()) {
      orphans.clear();
    }
  }

  /**
   * Returns the height and position of the first detached block from {@code height} on, or null.
   */
  Map.@Nullable Entry<Long, Long> findDetachedBlock(long height) {
    return detachedBlocks.ceilingEntry(height);
  }

  long getLastDetachedHeight() {
    return detachedBlocks.isEmpty() ? 0 : detachedBlocks.lastKey();
  }

  @Nullable StoredProposal findOrphan(ProposalRef ref) {
    return orphans.get(ref);
  }

  List<ProposalRef> listOrphanBatches() {
    return orphans.values().stream()
        .filter(
            orphan ->
                !orphan.engine().isTopLayer() && skipHole(orphan.position()) == orphan.position())
        .map(StoredProposal::ref)
        .toList();
  }

  void addOrphans(List<StoredProposal> proposals) {
    proposals.forEach(proposal -> orphans.put(proposal.ref(), proposal));
  }

  private static void encodePairs(Encoder out, Map<Long, Long> pairs) {
    out.writeList(
        pairs.entrySet(),
        (encoder, pair) -> encoder.writeLong(pair.getKey()).writeLong(pair.getValue()));
  }

  private static void decodePairs(Decoder in, Map<Long, Long> pairs) {
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      pairs.put(in.readLong(), in.readLong());
    }
  }
}
