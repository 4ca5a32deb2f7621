package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.EventBatches;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.LocatedEvent;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog events}. */
@Command(
    name = "events",
    sortOptions = false,
    description = "Read or follow a member's events, with a proof that none is missing.")
final class EventsCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--of",
      paramLabel = "M",
      description = "Whose events to read (default: --member).")
  @Nullable Integer feedMember;

  @Option(
      names = "--from",
      paramLabel = "BATCH|CURSOR",
      description = "The first batch number, or a next_cursor (default: 0).")
  String start = "0";

  @Option(names = "--follow", description = "Wait for new events at the end of the feed.")
  boolean isFollowing;

  @Option(
      names = "--replica",
      paramLabel = "M",
      description = "The replica to ask first (default: the member's own).")
  @Nullable Integer replica;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FeedCursor cursor = CursorOption.parseCursor(start);
    if (start.matches("[0-9]+")) {
      cursor = FeedCursor.createAtBatch(Long.parseLong(start));
    }
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client =
          clientOptions.newClient(context, isFollowing).setStreams(0, 0).connect().join();
      if (replica != null) {
        client.setReadReplica(replica);
      }
      printEvents(client, Objects.requireNonNullElse(feedMember, clientOptions.member), cursor);
    }
    return ExitCodes.SUCCESS;
  }

  private void printEvents(TierlogClient client, int member, FeedCursor first)
      throws InterruptedException {
    Map<Integer, String> typeNames = new HashMap<>();
    Proven<EventBatches> answer = client.readEvents(member, first).join();
    RecordWriter writer =
        new RecordWriter(output, "events", "batch", "time", "index", "type", "payload_hex");
    while (true) {
      EventPage page = answer.value().page();
      long number = page.firstBatch();
      for (FeedBatch batch : page.batches()) {
        String time = Instant.ofEpochMilli(batch.timestampMs()).toString();
        for (LocatedEvent located : answer.value().selectEvents(number)) {
          FeedEvent event = located.event();
          if (!typeNames.containsKey(event.typeId())) {
            client
                .getSchema()
                .join()
                .eventTypes()
                .forEach(type -> typeNames.put(type.id(), type.name()));
          }
          writer.writeRecord(
              number,
              time,
              event.index() == FeedEvent.NO_INDEX ? null : event.index(),
              typeNames.get(event.typeId()),
              event.payload().toHex());
        }
        number++;
      }
      FeedCursor next = answer.value().getNextCursor();
      if (!writer.flushRecords() || (page.isLast() && !isFollowing)) {
        writer.finishDocument(
            Map.of(
                "next_batch",
                number,
                "next_cursor",
                next.toString(),
                "log_size",
                answer.logSize()));
        return;
      }
      if (page.isLast()) {
        Thread.sleep(POLL_INTERVAL);
      }
      answer = client.readEvents(member, next).join();
    }
  }
}
