package org.zinnia.tierlog.ledger;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.execution.BlockExecutor;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.SegmentStore;

/**
 * Measures the execution thread on blocks of the target load: 600 bundles of 20 transfers of 400
 * bytes, read from segment files. docs/reference/ledger.md has the command and the results.
 */
public final class ExecutionBenchmark {
  private static final int BUNDLES_PER_BLOCK = 600;
  private static final int TRANSFERS_PER_BUNDLE = 20;
  private static final int BLOCK_COUNT = 200;
  private static final int BLOCK_INTERVAL_MS = 100;
  private static final int WARM_UP_BLOCKS = 80;
  private static final double ZIPF_EXPONENT = 1.2;
  private static final int INSTRUCTION_BYTES = 400;
  private static final Bytes ATTACHMENT =
      Bytes.wrap(new byte[INSTRUCTION_BYTES - Transfer.HEADER_BYTES]);

  private final Random random = new Random(1);
  private final int accountsPerMember;
  private final boolean hasZipfPayees;
  private final @Nullable MixedWorkload mix;
  private final LedgerCluster cluster;

  private ExecutionBenchmark(int accountCount, String workload) {
    this.accountsPerMember = accountCount / LedgerCluster.MEMBER_COUNT;
    this.hasZipfPayees = workload.equals("zipf");
    this.mix = workload.equals("mix") ? new MixedWorkload(random, accountsPerMember) : null;
    this.cluster = new LedgerCluster(accountsPerMember, 1_000_000_000, MixedWorkload.SPEC);
  }

  /**
   * Takes a new data directory, the number of accounts, and the workload: plain transfers to {@code
   * uniform} or {@code zipf} payees, or {@code mix} for a {@link MixedWorkload}.
   */
  public static void main(String[] args) throws IOException {
    new ExecutionBenchmark(Integer.parseInt(args[1]), args[2])
        .measureExecution(new FileDisk(Files.createDirectory(Path.of(args[0]))));
  }

  private void measureExecution(Disk disk) {
    ScriptedLog log = new ScriptedLog(cluster.getEpoch(), disk);
    log.setBlockIntervalMs(BLOCK_INTERVAL_MS);
    Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);
    Deque<StateSummary> summaries = new ArrayDeque<>();
    ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long cpuNs = 0;
    long allocatedBytes = 0;
    try (SegmentStore store = log.getStore()) {
      Genesis genesis = cluster.getGenesis();
      BlockExecutor executor =
          new BlockExecutor(
              genesis, 0, store, store, new SettlementLedger(genesis), summaries::add);
      for (int block = 0; block < BLOCK_COUNT; block++) {
        log.commitBlock(createBundles(block), summaries.peekLast(), /* hasCertificate= */ true);
        store.sync();
        long startNs = thread.getCurrentThreadCpuTime();
        long startBytes = thread.getCurrentThreadAllocatedBytes();
        executor.executeNextBlock();
        if (block >= WARM_UP_BLOCKS) {
          cpuNs += thread.getCurrentThreadCpuTime() - startNs;
          allocatedBytes += thread.getCurrentThreadAllocatedBytes() - startBytes;
          for (byte code :
              store.readOutcomes(block - 2L * StateSummary.INTERVAL_BLOCKS).toArray()) {
            outcomeCounts.merge(Outcome.fromCode(code), 1, Integer::sum);
          }
        }
      }
    }
    long transferCount =
        (long) (BLOCK_COUNT - WARM_UP_BLOCKS) * BUNDLES_PER_BLOCK * TRANSFERS_PER_BUNDLE;
    System.out.printf(
        "%d ns of CPU and %d allocated bytes for each instruction; outcomes: %s%n",
        cpuNs / transferCount, allocatedBytes / transferCount, outcomeCounts);
  }

  private List<Bundle> createBundles(int block) {
    List<Bundle> bundles = new ArrayList<>();
    for (int i = 0; i < BUNDLES_PER_BLOCK; i++) {
      StreamId stream =
          new StreamId(i % LedgerCluster.MEMBER_COUNT, i / LedgerCluster.MEMBER_COUNT);
      long firstIndex = ((long) block * BUNDLES_PER_BLOCK + i) * TRANSFERS_PER_BUNDLE;
      List<Bytes> transfers =
          LongStream.range(firstIndex, firstIndex + TRANSFERS_PER_BUNDLE)
              .mapToObj(index -> createInstruction(stream.member(), index, block))
              .toList();
      bundles.add(
          cluster.signBundle(
              stream,
              (long) block * TRANSFERS_PER_BUNDLE,
              transfers,
              LedgerCluster.getClientKey(stream.member())));
    }
    return bundles;
  }

  private Bytes createInstruction(int member, long index, int block) {
    if (mix == null) {
      return createTransfer(member);
    }
    LedgerInstruction instruction =
        mix.createInstruction(member, index, (block + 1L) * BLOCK_INTERVAL_MS);
    return Bytes.wrap(Arrays.copyOf(instruction.toBytes().toArray(), INSTRUCTION_BYTES));
  }

  private Bytes createTransfer(int member) {
    AccountId payer = new AccountId(member, random.nextInt(accountsPerMember));
    // Rounding a Pareto variate down approximates the Zipf distribution.
    long rank = (long) Math.pow(1 - random.nextDouble(), -1 / (ZIPF_EXPONENT - 1));
    int payeeIndex =
        hasZipfPayees ? (int) (rank % accountsPerMember) : random.nextInt(accountsPerMember);
    AccountId payee = new AccountId(random.nextInt(LedgerCluster.MEMBER_COUNT), payeeIndex);
    return new Transfer(payer, payee, 1, ATTACHMENT).toBytes();
  }
}
