package org.zinnia.tierlog.cli;

import java.io.IOException;
import org.zinnia.tierlog.server.training.TrainingRun;

/** Adds the command line of {@code tierlog start} to the {@link TrainingRun}. */
public final class StartTraining {
  private StartTraining() {}

  public static void main(String[] arguments) throws IOException {
    Tierlog.executeCommand("start", "--config", "missing.toml");
    TrainingRun.main(arguments);
  }
}
