package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Measures what a replica's start and heap pay for past epochs. docs/reference/retention.md has the
 * results.
 */
public final class EpochChainBenchmark {
  private static final int CALL_COUNT = 1000;

  private EpochChainBenchmark() {}

  /** Takes the number of epochs. */
  public static void main(String[] args) {
    int epochCount = Integer.parseInt(args[0]);
    Epoch first = new SigningCluster(4, 1).getEpoch();
    QuorumCertificate certificate = first.getValidators().getGenesisCertificate();
    List<Bytes> encodings = new ArrayList<>();
    for (long epoch = 0; epoch < epochCount; epoch++) {
      Checkpoint checkpoint =
          new Checkpoint(
              epoch, epoch + 1, epoch, 0, Hash.ZERO, 0, Hash.ZERO, new NextEpoch(Hash.ZERO));
      encodings.add(new OrderCertificate(checkpoint, Hash.ZERO, certificate).toBytes());
    }
    long startBytes = measureHeapBytes();
    long startNs = System.nanoTime();
    EpochChain epochs = new EpochChain(first);
    epochs.addVerifiedBoundaries(
        encodings.stream()
            .map(bytes -> Decoder.decodeAll(bytes, OrderCertificate::decode))
            .toList());
    long loadedNs = System.nanoTime();
    for (int call = 0; call < CALL_COUNT; call++) {
      Checks.checkState(epochs.getEpochAfter(epochCount).getNumber() == epochCount, "wrong epoch");
    }
    long searchNs = (System.nanoTime() - loadedNs) / CALL_COUNT;
    System.out.printf(
        "%d ms to load; %d ns to find a height's epoch; %d bytes of heap for each of %d epochs, and %d encoded%n",
        TimeUnit.NANOSECONDS.toMillis(loadedNs - startNs),
        searchNs,
        (measureHeapBytes() - startBytes) / epochCount,
        epochs.getLatestEpoch().getNumber(),
        encodings.getFirst().getLength());
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
