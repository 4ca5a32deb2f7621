package example.queue;

import static example.queue.QueueFixture.createAccount;
import static example.queue.QueueFixture.createConfiguration;
import static example.queue.QueueFixture.createPayment;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.StateSnapshot;
import org.zinnia.tierlog.runtime.testkit.ApplicationTester.Submission;

/**
 * Prints the time of a payment among 300 members and a million accounts, with offsetting, events
 * and digests. Its argument is the opening balance; amounts are 1 to 100.
 */
public final class QueueBenchmark {
  private static final int MEMBER_COUNT = 300;
  private static final int ACCOUNT_COUNT = 3334;
  private static final int BLOCK_SIZE = 12_000;
  private static final int BLOCKS_PER_ROUND = 100;

  private QueueBenchmark() {}

  public static void main(String[] arguments) {
    ApplicationConfiguration configuration =
        createConfiguration(MEMBER_COUNT, ACCOUNT_COUNT, Long.parseLong(arguments[0]));
    ApplicationRuntime runtime =
        new ApplicationRuntime(
            new QueueFactory(),
            configuration,
            StateSnapshot.EMPTY,
            (_, exception) -> {
              throw exception;
            });
    runtime.applyConfiguration(configuration);
    SplittableRandom random = new SplittableRandom(1);
    long index = 0;
    for (int round = 0; round < 4; round++) {
      Map<String, Integer> outcomeCounts = new TreeMap<>();
      long elapsedNs = 0;
      for (int block = 1; block <= BLOCKS_PER_ROUND; block++) {
        List<Instruction> instructions = new ArrayList<>();
        while (instructions.size() < BLOCK_SIZE) {
          Submission payment =
              createPayment(drawAccount(random), drawAccount(random), random.nextInt(1, 101));
          instructions.add(
              new Instruction(index++, payment.member(), payment.payload().asByteBuffer()));
        }
        long startNs = System.nanoTime();
        byte[] codes = runtime.executeInstructions(instructions);
        runtime.endBlock();
        if (block % StateSummary.INTERVAL_BLOCKS == 0) {
          runtime.createSnapshot();
        }
        elapsedNs += System.nanoTime() - startNs;
        for (byte code : codes) {
          outcomeCounts.merge(QueueFixture.findOutcomeName(code), 1, Integer::sum);
        }
      }
      System.out.println(
          elapsedNs / (BLOCKS_PER_ROUND * BLOCK_SIZE) + " ns a payment: " + outcomeCounts);
    }
  }

  /**
   * Members are log-uniform, which is close to Zipf's law. Half of the payments use an eighth of a
   * member's accounts.
   */
  private static long drawAccount(SplittableRandom random) {
    return createAccount(
        (int) Math.pow(MEMBER_COUNT + 1, random.nextDouble()) - 1,
        (int) (ACCOUNT_COUNT * Math.pow(random.nextDouble(), 3)));
  }
}
