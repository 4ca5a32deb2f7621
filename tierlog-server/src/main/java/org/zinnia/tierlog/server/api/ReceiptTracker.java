package org.zinnia.tierlog.server.api;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.query.BlockCache;
import org.zinnia.tierlog.execution.query.LocatedRun;
import org.zinnia.tierlog.execution.query.ProvableBlock;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Follows submissions through the commit of their block to the saved checkpoint that completes
 * their receipt. The submit thread owns it.
 *
 * <p>A block costs nothing while no submission is unordered, and otherwise one table look-up for
 * each run. It is hashed only if it orders a submission, and then at its commit, while the replies
 * are still on their way. What remains for the saved checkpoint is one path for each such block.
 */
final class ReceiptTracker {
  /** Keeps a response, at about 1.5 KB for each result, well below the message size limit. */
  private static final int MAX_RESPONSE_RESULTS = 1024;

  private final LogStore log;
  private final BlockCache blocks;

  /** By stream, and then by the sequence that follows the bundle. */
  private final Map<StreamId, NavigableMap<Long, Set<Submission>>> unordered = new HashMap<>();

  /** In log order. */
  private final SequencedMap<Submission, LocatedRun> unsaved = new LinkedHashMap<>();

  private long scannedHeight;

  ReceiptTracker(LogStore log, BlockCache blocks, long committedHeight) {
    this.log = log;
    this.blocks = blocks;
    this.scannedHeight = committedHeight;
  }

  /**
   * Starts tracking, before the replica sees the bundle. Then either a later block holds its last
   * sequence, or the replica answers that it is already ordered.
   */
  void addSubmission(Submission submission) {
    BundleHeader header = submission.getHeader();
    unordered
        .computeIfAbsent(header.stream(), _ -> new TreeMap<>())
        .computeIfAbsent(header.getEndSequence(), _ -> new LinkedHashSet<>())
        .add(submission);
  }

  /**
   * Stops looking for a submission in new blocks. Returns false if a block has already settled it.
   */
  boolean removeUnordered(Submission submission) {
    BundleHeader header = submission.getHeader();
    NavigableMap<Long, Set<Submission>> byEndSequence = unordered.get(header.stream());
    if (byEndSequence == null) {
      return false;
    }
    Set<Submission> submissions = byEndSequence.get(header.getEndSequence());
    if (submissions == null || !submissions.remove(submission)) {
      return false;
    }
    if (submissions.isEmpty()) {
      byEndSequence.remove(header.getEndSequence());
    }
    if (byEndSequence.isEmpty()) {
      unordered.remove(header.stream());
    }
    return true;
  }

  void removeSubmission(Submission submission) {
    if (!removeUnordered(submission)) {
      unsaved.remove(submission);
    }
  }

  boolean isAwaitingReplies() {
    return !unsaved.isEmpty();
  }

  /** Matches the submissions against the blocks up to {@code committedHeight}. */
  void scanBlocks(long committedHeight) {
    if (log.getContiguousHeight(scannedHeight) < committedHeight) {
      refuseSubmissions();
    }
    while (scannedHeight < committedHeight && !unordered.isEmpty()) {
      ProvableBlock block = blocks.getBlock(++scannedHeight);
      for (int position = 0; position < block.getRunCount(); position++) {
        matchRun(block, position);
      }
    }
    scannedHeight = Math.max(scannedHeight, committedHeight);
  }

  /**
   * A snapshot has skipped blocks. They may hold unordered submissions, and the paths of ordered
   * ones lead through them. A resent bundle is looked up like any other, here or elsewhere.
   */
  private void refuseSubmissions() {
    List<Submission> submissions = new ArrayList<>(unsaved.keySet());
    unordered
        .values()
        .forEach(byEndSequence -> byEndSequence.values().forEach(submissions::addAll));
    unsaved.clear();
    unordered.clear();
    for (Submission submission : submissions) {
      submission
          .getCall()
          .sendResult(
              submission, submission.createRefused("the replica has installed a snapshot", 0));
    }
  }

  private void matchRun(ProvableBlock block, int position) {
    BundleHeader header = block.getRun(position).bundle();
    NavigableMap<Long, Set<Submission>> byEndSequence = unordered.get(header.stream());
    if (byEndSequence == null) {
      return;
    }
    List<Submission> passed =
        byEndSequence.headMap(header.getEndSequence(), true).values().stream()
            .flatMap(Set::stream)
            .toList();
    for (Submission submission : passed) {
      // A submission that ends below this run was ordered before it arrived. Its admission will say
      // so.
      if (submission.getHeader().getEndSequence() <= block.getRun(position).getFirstSequence()) {
        continue;
      }
      removeUnordered(submission);
      if (submission.getHeader().equals(header)) {
        unsaved.put(submission, block.locateRun(position));
      } else {
        submission.getCall().sendResult(submission, submission.createSuperseded());
      }
    }
  }

  /** Sends the receipts that a saved checkpoint completes, in one response for each call. */
  void sendReceipts(SavedCheckpoint saved) {
    long savedHeight = saved.order().checkpoint().height();
    while (hasCoveredSubmission(savedHeight)) {
      Map<SubmitCall, Map<Submission, SubmitResult>> resultsByCall = new LinkedHashMap<>();
      Map<Long, MerkleProof> blockPaths = new HashMap<>();
      for (int count = 0;
          count < MAX_RESPONSE_RESULTS && hasCoveredSubmission(savedHeight);
          count++) {
        Map.Entry<Submission, LocatedRun> entry = unsaved.pollFirstEntry();
        Submission submission = entry.getKey();
        MerkleProof blockPath =
            blockPaths.computeIfAbsent(
                entry.getValue().height(), height -> log.proveBlock(height, savedHeight));
        resultsByCall
            .computeIfAbsent(submission.getCall(), _ -> new LinkedHashMap<>())
            .put(submission, submission.createOrdered(entry.getValue().createProof(blockPath)));
      }
      ByteString encoding = WireBytes.encodeField(saved);
      resultsByCall.forEach((call, results) -> call.sendResults(encoding, results));
    }
  }

  private boolean hasCoveredSubmission(long savedHeight) {
    return !unsaved.isEmpty() && unsaved.firstEntry().getValue().height() <= savedHeight;
  }
}
