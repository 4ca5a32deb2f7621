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
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.state.EventPage;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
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
      paramLabel = "BATCH",
      description = "The first batch number (default: 0).")
  long firstBatch;

  @Option(names = "--follow", description = "Wait for new events at the end of the feed.")
  boolean isFollowing;

  @Option(
      names = "--replica",
      paramLabel = "M",
      description = "The replica to ask first (default: the member's own).")
  @Nullable Integer replica;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Checks.checkRange("--from", firstBatch, 0, Limits.MAX_COUNTER);
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client = clientOptions.newClient(context).setStreams(0, 0).connect().join();
      if (replica != null) {
        client.setReadReplica(replica);
      }
      printEvents(client, Objects.requireNonNullElse(feedMember, clientOptions.member));
    }
    return ExitCodes.SUCCESS;
  }

  private void printEvents(TierlogClient client, int member) throws InterruptedException {
    Map<Integer, String> typeNames = new HashMap<>();
    Proven<EventPage> page = client.readEvents(member, firstBatch).join();
    RecordWriter writer =
        new RecordWriter(output, "events", "batch", "time", "index", "type", "payload_hex");
    while (true) {
      long number = page.value().firstBatch();
      for (FeedBatch batch : page.value().batches()) {
        String time = Instant.ofEpochMilli(batch.timestampMs()).toString();
        for (FeedEvent event : batch.decodeEvents()) {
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
      if (!writer.flushRecords() || (page.value().isLast() && !isFollowing)) {
        writer.finishDocument(Map.of("next_batch", number, "log_size", page.logSize()));
        return;
      }
      if (page.value().isLast()) {
        Thread.sleep(POLL_INTERVAL);
      }
      page = client.readEvents(member, number).join();
    }
  }
}
