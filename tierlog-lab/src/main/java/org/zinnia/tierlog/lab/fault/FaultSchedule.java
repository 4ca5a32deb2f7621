package org.zinnia.tierlog.lab.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.json.Json;

/** The faults of one run, in the order of their file. They may overlap. */
public record FaultSchedule(List<Fault> faults) {
  public static final FaultSchedule EMPTY = new FaultSchedule(List.of());

  private static final int MAX_FAULTS = 10_000;

  public FaultSchedule {
    Checks.checkRange("number of faults", faults.size(), 0, MAX_FAULTS);
    faults = List.copyOf(faults);
  }

  public static FaultSchedule readFile(Path file) throws IOException {
    Fault[] faults = Json.readFile(file, Fault[].class);
    for (int index = 0; index < faults.length; index++) {
      Checks.checkArgument(faults[index] != null, "%s, field [%d]: the fault is null", file, index);
    }
    return new FaultSchedule(List.of(faults));
  }
}
