package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.server.ReplicaProcess;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.runtime.JvmSizing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tierlog start}. The launcher gives its JVM the settings of {@link JvmSizing}. */
@Command(name = "start", description = "Run a replica in the foreground, until SIGTERM.")
final class StartCommand implements Callable<Integer> {
  @Mixin ConfigOption configOption = new ConfigOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return ReplicaProcess.run(configOption.readConfig(), ServerHooks.NONE, _ -> {});
  }
}
