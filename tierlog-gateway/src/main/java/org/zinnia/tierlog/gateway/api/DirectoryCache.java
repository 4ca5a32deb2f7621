package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.writer.CoalescedRead;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.AgentRow;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;

/** A gateway's copy of the directory of agents, for one term. It blocks. Thread-safe. */
final class DirectoryCache {
  private record ParsedSettings(ApplicationSpec application, GovernedAgents agents) {}

  private final TierlogClient client;
  private final Map<String, AgentRow> rows = new ConcurrentHashMap<>();
  private final CoalescedRead<Checkpoint> reads = new CoalescedRead<>(this::readChanges);
  private final AtomicReference<Checkpoint> requestedCheckpoint =
      new AtomicReference<>(Checkpoint.GENESIS);

  /** {@link #rows} reflect the state at this height, or a later one. */
  private volatile long height = -1;

  private volatile long revision;
  private volatile @Nullable ParsedSettings parsedSettings;

  DirectoryCache(TierlogClient client) {
    this.client = client;
  }

  /**
   * Returns a directory with the assignments of {@code configuration}, which must be the ledger's,
   * and every change whose outcome {@code checkpoint} certifies.
   *
   * @throws ApiException if it has never had an agent, which is no reason to reject a payment
   */
  AgentDirectory fetchDirectory(
      Configuration configuration, Checkpoint checkpoint, long deadlineNs) {
    if (configuration.version() >= ProtocolVersion.AGENT_DIRECTORY
        && height < checkpoint.executedHeight()) {
      requestedCheckpoint.accumulateAndGet(
          checkpoint, BinaryOperator.maxBy(Comparator.comparingLong(Checkpoint::executedHeight)));
      awaitResult(reads.requestRead(), deadlineNs);
    }
    GovernedAgents governed = parseSettings(configuration.application());
    if (governed.getHolders().isEmpty() && rows.isEmpty()) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE,
          "the directory has no agent; governance must set default_currency and assign agents with --agent");
    }
    return new AgentDirectory(governed, rows::get);
  }

  /** Returns the agents that an instruction has ever changed. */
  Set<String> getRowNames() {
    return rows.keySet();
  }

  private GovernedAgents parseSettings(ApplicationSpec application) {
    ParsedSettings parsed = parsedSettings;
    if (parsed == null || !parsed.application().equals(application)) {
      parsed = new ParsedSettings(application, new GovernedAgents(application.settings()));
      parsedSettings = parsed;
    }
    return parsed.agents();
  }

  private CompletableFuture<Checkpoint> readChanges() {
    Checkpoint checkpoint = Objects.requireNonNull(requestedCheckpoint.get());
    if (height >= checkpoint.executedHeight()) {
      return CompletableFuture.completedFuture(checkpoint);
    }
    return readPages(
        Query.selectRange(
            LedgerTables.AGENT_CHANGES,
            LongCodec.encodeKey(revision + 1),
            LongCodec.encodeKey(Long.MAX_VALUE)),
        checkpoint);
  }

  /** A row that changes between two pages moves to the end of the table, so none is missed. */
  private CompletableFuture<Checkpoint> readPages(Query query, Checkpoint checkpoint) {
    return client
        .queryState(query, checkpoint)
        .thenCompose(
            page -> {
              for (Row value : page.value().rows()) {
                AgentRow row = AgentRow.parse(value.getValue());
                rows.put(row.name(), row);
                revision = row.revision();
              }
              Query remainder = page.value().remainder();
              if (remainder != null) {
                return readPages(remainder, checkpoint);
              }
              height = checkpoint.executedHeight();
              return CompletableFuture.completedFuture(checkpoint);
            });
  }
}
