package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.MemberFeed;
import org.zinnia.tierlog.client.PaymentFeed;
import org.zinnia.tierlog.client.StatementLine;
import org.zinnia.tierlog.client.StatementLineReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tierlog feed}. */
@Command(
    name = "feed",
    sortOptions = false,
    description =
        "Read or follow a member's payments and other statement lines, with a proof that none is missing.")
final class FeedCommand implements Callable<Integer> {
  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Option(names = "--of", paramLabel = "M", description = "Whose feed to read (default: --member).")
  @Nullable Integer feedMember;

  @Option(
      names = "--from",
      paramLabel = "INDEX|CURSOR",
      description = "The first log index, or a next_cursor (default: 0).")
  String start = "0";

  @Option(names = "--follow", description = "Wait for new lines at the end of the log.")
  boolean isFollowing;

  @Option(
      names = "--replica",
      paramLabel = "M",
      description = "The replica to ask first (default: the member's own).")
  @Nullable Integer replica;

  @Override
  public Integer call() throws IOException {
    FeedCursor cursor = CursorOption.parseCursor(start);
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client =
          clientOptions.newClient(context, isFollowing).setStreams(0, 0).connect().join();
      if (replica != null) {
        client.setReadReplica(replica);
      }
      int member = Objects.requireNonNullElse(feedMember, clientOptions.member);
      Configuration configuration = context.getEpochs().getLatestEpoch().getConfiguration();
      Checks.checkRange("--of", member, 0, configuration.memberships().size() - 1);
      printLines(client, member, client.resolveCursor(cursor));
    }
    return ExitCodes.SUCCESS;
  }

  private void printLines(TierlogClient client, int member, FeedCursor first) {
    FeedCursor cursor = first;
    long endIndex =
        isFollowing ? MemberFeed.NO_END_INDEX : Math.max(first.firstIndex(), client.getFloor());
    StatementLineReader lines = new StatementLineReader(client, member);
    RecordWriter writer = new RecordWriter(output, "lines", StatementRow.CSV_HEADER.split(",", -1));
    try (PaymentFeed feed = new PaymentFeed(client, member, first, endIndex)) {
      while (feed.hasNextPage() && writer.flushRecords()) {
        PaymentFeed.Page page = feed.readNextPage();
        for (StatementLine line : lines.readLines(page)) {
          writer.writeRecord(new StatementRow(line).listValues());
        }
        cursor = page.nextCursor();
      }
    }
    writer.finishDocument(
        Map.of("next_index", cursor.firstIndex(), "next_cursor", cursor.toString()));
  }
}
