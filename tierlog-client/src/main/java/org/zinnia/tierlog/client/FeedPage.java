package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.EntriesProof;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.protocol.state.LocatedEvent;

/**
 * Consecutive events of one member with their instructions, proven to have none missing. Immutable.
 */
public final class FeedPage {
  private static final String FORMAT = "tierlog-feed-page/1";

  private final int member;
  private final FeedCursor cursor;
  private final StateResponse response;
  private final StateSummary summary;
  private final Hash clusterId;
  private final List<OrderCertificate> boundaries;
  private final List<FeedEntry> entries = new ArrayList<>();
  private final FeedCursor nextCursor;
  private final long nextIndex;
  private final long priorEndIndex;
  private final boolean isLast;

  /**
   * Verifies {@code response}, whose {@code checkpoint} and {@code summary} the caller has
   * verified. The page ends before the first event whose instruction the response lacks.
   */
  FeedPage(
      ReadEventsRequest request,
      StateResponse response,
      Checkpoint checkpoint,
      StateSummary summary,
      EpochChain epochs) {
    this.member = request.getMember();
    this.cursor = FeedCursor.fromRequest(request);
    this.response = response;
    this.summary = summary;
    this.clusterId = epochs.getLatestEpoch().getClusterId();
    this.boundaries = epochs.getBoundaries(checkpoint.epoch());
    EventPage batches =
        WireBytes.decodeField(response.getProof(), FeedProof::decode)
            .verifyBatches(member, cursor, summary.applicationDigest());
    this.priorEndIndex = cursor.findPriorEndIndex(batches);
    FeedCursor start = cursor.withTerm(epochs.getLatestTerm());
    List<LocatedEvent> events = start.selectEvents(batches);
    Map<Long, LogEntry> instructions = verifyInstructions(response.getEntriesProof(), checkpoint);
    for (LocatedEvent located : events) {
      FeedEvent event = located.event();
      LogEntry instruction = instructions.get(event.index());
      if (located.hasInstruction() && instruction == null) {
        break;
      }
      entries.add(
          new FeedEntry(
              located.position(),
              located.timestampMs(),
              event.typeId(),
              event.payload(),
              instruction,
              new FeedCursor(
                  located.position(),
                  located.cursor().batch(),
                  located.cursor().offset(),
                  start.term())));
    }

    if (entries.size() < events.size()) {
      LocatedEvent omitted = events.get(entries.size());
      InvalidProofException.checkProof(
          (!entries.isEmpty() || omitted.position() >= request.getEndIndex())
              && instructions.keySet().stream().allMatch(index -> index < omitted.position()),
          "the answer omits the instruction at index %d of the feed of member %d",
          omitted.position(),
          member);
      isLast = false;
      nextCursor = omitted.cursor();
      nextIndex = omitted.position();
    } else {
      isLast = batches.isLast();
      // Otherwise a replica could make a search for the first index take one call for each batch.
      InvalidProofException.checkProof(
          isLast
              || cursor.batch() > 0
              || batches.batches().getLast().endIndex() > cursor.firstIndex(),
          "the events end before index %d",
          cursor.firstIndex());
      nextCursor = start.moveToBatch(batches.getNextBatch());
      nextIndex =
          Math.max(cursor.firstIndex(), isLast ? summary.logSize() : findIndexAfter(events));
    }
  }

  private static Map<Long, LogEntry> verifyInstructions(ByteString proof, Checkpoint checkpoint) {
    Map<Long, LogEntry> instructions = new HashMap<>();
    if (!proof.isEmpty()) {
      for (EntriesProof.Entry entry :
          WireBytes.decodeField(proof, EntriesProof::decode).verifyEntries(checkpoint)) {
        InstructionId id = new InstructionId(entry.stream(), entry.sequence());
        instructions.put(entry.index(), new LogEntry(entry.index(), id, entry.instruction()));
      }
    }
    return instructions;
  }

  private static long findIndexAfter(List<LocatedEvent> events) {
    return events.isEmpty()
        ? 0
        : events.getLast().position() + (events.getLast().hasInstruction() ? 1 : 0);
  }

  public List<FeedEntry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  /** Returns the cursor that selects exactly the events after this page. */
  public FeedCursor getNextCursor() {
    return nextCursor;
  }

  /**
   * Returns the index at which the ledger's payments continue. It is no cursor for other events: a
   * page can end among those of one instruction, or after a hook's at this index.
   */
  long getNextIndex() {
    return nextIndex;
  }

  /** Returns an index above the position of everything that precedes the requested cursor. */
  long getPriorEndIndex() {
    return priorEndIndex;
  }

  /** Returns whether the certified state of this page has no later event. */
  public boolean isLast() {
    return isLast;
  }

  StateSummary getSummary() {
    return summary;
  }

  /**
   * Returns the feed page file of docs/reference/formats.md, for a verifier that already has the
   * boundaries of the epochs before {@code firstEpoch}.
   */
  public String formatJson(long firstEpoch) {
    return ProofJson.finishDocument(
        ProofJson.startDocument(FORMAT, clusterId)
            .put("member", member)
            .put("cursor", cursor.toString())
            .put("next_cursor", nextCursor.toString())
            .put("order_certificate", formatHex(response.getOrderCertificate()))
            .put("state_summary", formatHex(response.getStateSummary()))
            .put("feed_proof", formatHex(response.getProof()))
            .put("entries_proof", formatHex(response.getEntriesProof())),
        boundaries.stream().skip(firstEpoch).toList());
  }

  private static String formatHex(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }
}
