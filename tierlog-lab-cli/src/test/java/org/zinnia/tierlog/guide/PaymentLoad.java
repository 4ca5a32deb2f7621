package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.LogEntry;
import org.zinnia.tierlog.client.LogPage;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Submits distinct payments at a fixed rate through the SDK, and keeps what the receipts say. */
final class PaymentLoad implements AutoCloseable {
  private static final int ATTACHMENT_BYTES = 375;

  private final ClientContext context;
  private final Map<Integer, TierlogClient> clients = new HashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> sender;
  private final List<CompletableFuture<Void>> receipts = new ArrayList<>();
  private final Map<Long, Hash> hashesByIndex = new ConcurrentHashMap<>();

  private long lastReceiptNs;
  private long maxGapNs;

  /** Starts one client for each of {@code banks}, whose member ids must count from 0. */
  PaymentLoad(List<Bank> banks, int ratePerS) throws IOException {
    Crypto crypto = Crypto.createNative();
    context =
        new ClientContext(
            GenesisFile.read(banks.getFirst().resolveFile("genesis.json")), crypto, 2);
    for (Bank bank : banks) {
      Signer key = crypto.ed25519().createSigner(bank.readKey(KeyFile.Kind.CLIENT));
      clients.put(bank.getMember(), context.newClient(bank.getMember(), key).connect().join());
    }
    lastReceiptNs = System.nanoTime();
    sender =
        timer.scheduleAtFixedRate(
            this::submitPayment, 0, 1_000_000_000 / ratePerS, TimeUnit.NANOSECONDS);
  }

  /** Returns the longest time without a receipt since the last call. */
  synchronized long takeMaxGapMs() {
    long gapNs = Math.max(maxGapNs, System.nanoTime() - lastReceiptNs);
    maxGapNs = 0;
    return TimeUnit.NANOSECONDS.toMillis(gapNs);
  }

  /** Stops, waits until every payment has a receipt with its own index, and returns their count. */
  int awaitReceipts() {
    assertThat(sender.isDone()).as("whether a submit has failed").isFalse();
    timer.close();
    receipts.forEach(CompletableFuture::join);
    assertThat(hashesByIndex).isNotEmpty().hasSameSizeAs(receipts);
    return receipts.size();
  }

  /** Expects {@code replica} itself to serve every payment at the index of its receipt. */
  void assertLogHasEveryPayment(int replica) throws InterruptedException {
    TierlogClient client = clients.get(0);
    Map<Long, Hash> missingHashes = new HashMap<>(hashesByIndex);
    long lastIndex = Collections.max(hashesByIndex.keySet());
    for (long index = 0; index <= lastIndex; ) {
      client.setReadReplica(replica);
      LogPage page = client.readRange(index, 4096).join();
      if (page.replica() != replica) {
        // The client has failed over, since the replica is still backfilling.
        Thread.sleep(100);
        continue;
      }
      for (LogEntry entry : page.entries()) {
        missingHashes.remove(entry.index(), Hash.compute(entry.instruction()));
      }
      index += page.entries().size();
    }
    assertThat(missingHashes).isEmpty();
  }

  @Override
  public void close() {
    timer.close();
    context.close();
  }

  private void submitPayment() {
    int member = receipts.size() % clients.size();
    Bytes attachment =
        Bytes.wrap(ByteBuffer.allocate(ATTACHMENT_BYTES).putInt(receipts.size()).array());
    Bytes payment =
        new Transfer(new AccountId(member, 1), new AccountId(0, 2), 1, attachment).toBytes();
    Hash hash = Hash.compute(payment);
    receipts.add(
        clients
            .get(member)
            .submit(payment)
            .receipt()
            .thenAccept(receipt -> recordReceipt(receipt.getIndex(), hash)));
  }

  private synchronized void recordReceipt(long index, Hash hash) {
    hashesByIndex.put(index, hash);
    long nowNs = System.nanoTime();
    maxGapNs = Math.max(maxGapNs, nowNs - lastReceiptNs);
    lastReceiptNs = nowNs;
  }
}
