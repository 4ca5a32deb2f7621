package org.zinnia.tierlog.client;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Signer;

/**
 * Measures what a member's feed and statement download from a lab under load, including TLS, and
 * checks them against a scan of the whole log. The arguments are the lab's directory, the member
 * and the number of the log's next instructions to cover.
 */
public final class FeedBenchmark {
  private record Measurement(
      String name, List<ExecutedPayment> payments, long byteCount, long durationMs) {}

  private final ClientContext context;
  private final Signer key;
  private final int member;
  private final LongAdder logBytes = new LongAdder();

  private FeedBenchmark(ClientContext context, Signer key, int member) {
    this.context = context;
    this.key = key;
    this.member = member;
  }

  public static void main(String[] arguments) throws IOException {
    Path lab = Path.of(arguments[0]);
    int member = Integer.parseInt(arguments[1]);
    Crypto crypto = Crypto.createNative();
    Signer key = ClientKeys.openSigner(lab.resolve("replicas/" + member + "/keys/client.key"));
    try (ClientContext context =
        new ClientContext(GenesisFile.read(lab.resolve("genesis.json")), crypto, 2)) {
      new FeedBenchmark(context, key, member).measureRange(Long.parseLong(arguments[2]));
    }
  }

  private void measureRange(long instructionCount) {
    long firstIndex = context.newClient(member, key).setStreams(0, 0).connect().join().getFloor();
    long endIndex = firstIndex + instructionCount;
    Function<TierlogClient, List<ExecutedPayment>> feedReader =
        client -> readFeed(client, firstIndex, endIndex);
    List<Measurement> measurements =
        List.of(
            measureRead("live feed", feedReader),
            measureRead(
                "statement",
                client -> {
                  List<ExecutedPayment> payments = new ArrayList<>();
                  StatementReader.readStatement(
                      client, member, firstIndex, endIndex, payments::add);
                  return payments;
                }),
            measureRead("past feed", feedReader),
            measureRead("log scan", client -> scanLog(client, firstIndex, endIndex)));

    List<ExecutedPayment> expected = measurements.getLast().payments();
    System.out.printf(
        "member %d has %.2f%% of %d instructions of %d bytes%n",
        member, 100.0 * expected.size() / instructionCount, instructionCount, logBytes.sum());
    for (Measurement measurement : measurements) {
      Checks.checkState(
          measurement.payments().equals(expected),
          "the %s differs from the log",
          measurement.name());
      System.out.printf(
          "%s: %.2f%% of those bytes in %d ms%n",
          measurement.name(),
          100.0 * measurement.byteCount() / logBytes.sum(),
          measurement.durationMs());
    }
  }

  private List<ExecutedPayment> readFeed(TierlogClient client, long firstIndex, long endIndex) {
    List<ExecutedPayment> payments = new ArrayList<>();
    try (PaymentFeed feed = new PaymentFeed(client, member, firstIndex, endIndex)) {
      while (feed.hasNextPage()) {
        payments.addAll(feed.readNextPage().payments());
      }
    }
    return payments;
  }

  private List<ExecutedPayment> scanLog(TierlogClient client, long firstIndex, long endIndex) {
    PaymentReader reader = new PaymentReader(client, member);
    List<ExecutedPayment> payments = new ArrayList<>();
    for (long index = firstIndex; index < endIndex; ) {
      List<LogEntry> entries =
          client.readRange(index, Math.toIntExact(endIndex - index)).join().entries();
      entries.forEach(entry -> logBytes.add(entry.instruction().getLength()));
      payments.addAll(reader.selectPayments(entries));
      index += entries.size();
    }
    return payments;
  }

  private Measurement measureRead(
      String name, Function<TierlogClient, List<ExecutedPayment>> reader) {
    LongAdder byteCount = new LongAdder();
    ConnectionHook counter =
        (_, channel) ->
            channel
                .pipeline()
                .addFirst(
                    new ChannelInboundHandlerAdapter() {
                      @Override
                      public void channelRead(ChannelHandlerContext handler, Object message) {
                        byteCount.add(((ByteBuf) message).readableBytes());
                        handler.fireChannelRead(message);
                      }
                    });
    try (TierlogClient client =
        context
            .newClient(member, key)
            .setStreams(0, 0)
            .setConnectionHook(counter)
            .connect()
            .join()) {
      long startMs = ClusterAccess.getNowMs();
      List<ExecutedPayment> payments = reader.apply(client);
      return new Measurement(name, payments, byteCount.sum(), ClusterAccess.getNowMs() - startMs);
    }
  }
}
