package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.cli.ExitCodes;
import org.zinnia.tierlog.cli.Output;
import org.zinnia.tierlog.lab.cluster.LabObserver;
import org.zinnia.tierlog.lab.cluster.LabStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tierlog lab status}. */
@Command(name = "status", description = "Print the leaders and the state of each replica.")
final class LabStatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%6s  %8s  %-11s  %9s  %12s  %.16s%n";

  @Mixin LabLocation location = new LabLocation();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    LabStatus status = new LabObserver(location.openLab()).readStatus();
    output.printResult(status, () -> formatTable(status));
    return ExitCodes.SUCCESS;
  }

  private static String formatTable(LabStatus status) {
    StringBuilder text = new StringBuilder();
    text.append(
        "epoch %s, top layer leader %s, lane leaders %s, suspended lanes %s%n"
            .formatted(
                formatCell(status.epoch()),
                formatCell(status.topLayerLeader()),
                status.laneLeaders(),
                status.suspendedLanes()));
    text.append(
        ROW_FORMAT.formatted("member", "pid", "state", "committee", "log_size", "log_root"));
    for (LabStatus.Replica replica : status.replicas()) {
      text.append(
          ROW_FORMAT.formatted(
              replica.member(),
              formatCell(replica.pid()),
              replica.state(),
              formatCell(replica.committee()),
              formatCell(replica.logSize()),
              formatCell(replica.logRoot())));
    }
    for (LabStatus.Observer observer : status.observers()) {
      text.append(
          ROW_FORMAT.formatted(
              observer.id(),
              formatCell(observer.pid()),
              observer.state(),
              "observer",
              formatCell(observer.logSize()),
              formatCell(observer.logRoot())));
    }
    return text.toString();
  }

  private static String formatCell(@Nullable Object value) {
    return Objects.toString(value, "-");
  }
}
