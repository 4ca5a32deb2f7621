package org.zinnia.tierlog.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultScheduleTest {
  @TempDir Path directory;

  @Test
  void readsActionsAndSelectorsInAnyLetterCase() throws IOException {
    FaultSchedule schedule =
        readSchedule(
            """
            [{"at_s": 1.5, "action": "Cut_Power", "selector": "Members: 17, 3", "duration_s": 2},
             {"at_s": 0, "action": "pause", "selector": "third:even", "duration_s": null}]
            """);

    assertThat(schedule.faults())
        .containsExactly(
            new Fault(1.5, FaultAction.CUT_POWER, new FaultSelector.Members(List.of(3, 17)), 2.0),
            new Fault(0, FaultAction.PAUSE, FaultSelector.Role.EVEN_THIRD, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"at_s": 1, "action": "crush", "selector": "all"}] | field [0].action: action is "crush"
          [{"at_s": 1, "action": "crash", "selector": "members:"}] | field [0].selector: selector lists ""
          [{"at_s": -1, "action": "crash", "selector": "all"}] | at_s is -1.0
          [{"action": "crash", "selector": "all"}] | at_s
          [{"at_s": 1, "action": null, "selector": "all"}] | field [0].action
          [{"at_s": 1, "action": "crash", "selector": "all", "duration": 3}] | unknown field
          [null] | the fault is null
          {"at_s": 1, "action": "crash", "selector": "all"} | expected a JSON list
          """)
  void namesTheCauseOfAnError(String text, String expected) {
    assertThatThrownBy(() -> readSchedule(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expected);
  }

  private FaultSchedule readSchedule(String text) throws IOException {
    return FaultSchedule.readFile(Files.writeString(directory.resolve("faults.json"), text));
  }
}
