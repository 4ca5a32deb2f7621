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
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Configuration;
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

  @Option(names = "--from", paramLabel = "INDEX", description = "The first log index (default: 0).")
  long firstIndex;

  @Option(names = "--follow", description = "Wait for new lines at the end of the log.")
  boolean isFollowing;

  @Option(
      names = "--replica",
      paramLabel = "M",
      description = "The replica to ask first (default: the member's own).")
  @Nullable Integer replica;

  @Override
  public Integer call() throws IOException {
    Checks.checkRange("--from", firstIndex, 0, Limits.MAX_COUNTER);
    try (ClientContext context = clientOptions.createContext()) {
      TierlogClient client = clientOptions.newClient(context).setStreams(0, 0).connect().join();
      if (replica != null) {
        client.setReadReplica(replica);
      }
      int member = Objects.requireNonNullElse(feedMember, clientOptions.member);
      Configuration configuration = context.getEpochs().getLatestEpoch().getConfiguration();
      Checks.checkRange("--of", member, 0, configuration.memberships().size() - 1);
      printLines(client, member);
    }
    return ExitCodes.SUCCESS;
  }

  private void printLines(TierlogClient client, int member) {
    long endIndex = isFollowing ? MemberFeed.NO_END_INDEX : Math.max(firstIndex, client.getFloor());
    StatementLineReader lines = new StatementLineReader(client, member);
    RecordWriter writer = new RecordWriter(output, "lines", StatementRow.CSV_HEADER.split(",", -1));
    try (PaymentFeed feed = new PaymentFeed(client, member, firstIndex, endIndex)) {
      while (feed.hasNextPage() && writer.flushRecords()) {
        for (StatementLine line : lines.readLines(feed.readNextPage())) {
          writer.writeRecord(new StatementRow(line).listValues());
        }
      }
    }
    writer.finishDocument(Map.of("next_index", endIndex));
  }
}
