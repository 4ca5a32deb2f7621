package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.server.ReplicaProcess;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.server.config.ReplicaConfig;
import org.zinnia.tierlog.server.config.StagedBuild;
import org.zinnia.tierlog.server.runtime.JvmSizing;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tierlog start}. The launcher gives its JVM the settings of {@link JvmSizing}. */
@Command(name = "start", description = "Run a replica in the foreground, until SIGTERM.")
final class StartCommand implements Callable<Integer> {
  @Mixin ConfigOption configOption = new ConfigOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ReplicaConfig config = configOption.readConfig();
    int exitCode = ReplicaProcess.run(config, ServerHooks.NONE, _ -> {});
    if (exitCode == ReplicaProcess.EXIT_UPGRADED) {
      ProcessImage.replaceWith(
          List.of(
              new StagedBuild(config).getLauncher().toString(),
              "start",
              "--config",
              configOption.file.toString()));
    }
    return exitCode;
  }
}
