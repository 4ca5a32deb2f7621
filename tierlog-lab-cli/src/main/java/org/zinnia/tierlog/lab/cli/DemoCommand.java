package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.demo.Demo;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tierlog demo}. */
@Command(
    name = "demo",
    description =
        "Start a small cluster, settle payments, kill a leader, verify a receipt offline, and stop.")
final class DemoCommand implements Callable<Integer> {
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Demo.Result result = Demo.runDemo(output::printProgress);
    output.printResult(
        result,
        () ->
            "%ncluster     %d members in %d committees%n%s%nreceipt     valid offline, for log index %d"
                .formatted(
                    result.members(),
                    result.committees(),
                    BenchSummary.formatResult(result.load()),
                    result.verifiedIndex()));
    result.load().faultErrors().forEach(output::printProgress);
    return result.load().isSuccessful() && result.paymentOutcome() == Outcome.SETTLED
        ? ExitCodes.SUCCESS
        : ExitCodes.FAILURE;
  }
}
