package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class SubmitBudgetsTest {
  @Test
  void manySmallBundlesDelayTheirMemberAndAsManyLargeOnesDoNot() throws InterruptedException {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    SubmitBudgets budgets = new SubmitBudgets(thread, task -> task);
    BlockingQueue<String> served = new LinkedBlockingQueue<>();
    for (int index = 0; index < 2000; index++) {
      budgets.chargeBundle(1, 100, 50);
      budgets.chargeBundle(2, 64 << 10, 50);
    }

    budgets.queueTask(1, () -> served.add("small"));
    budgets.queueTask(2, () -> served.add("large"));

    assertThat(served.take()).isEqualTo("large");
    thread.shutdownNow();
  }
}
