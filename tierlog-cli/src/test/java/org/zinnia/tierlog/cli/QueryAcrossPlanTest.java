package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.SchemaTable;

/** Bug 1139: a recovery plan falls between two parts of an answer. */
class QueryAcrossPlanTest extends ClientCommandsTestBase {
  private static final Table TABLE = new Table(100, "records", 2);

  /** Without a table the command prints the schema, whose parts the SDK joins. */
  @ParameterizedTest
  @ValueSource(strings = {"", " --table records"})
  void aPlanBeforeTheLastPartFailsTheQuery(String options) {
    Schema schema =
        new Schema(
            List.of(OutcomeCode.createSuccess(100, "recorded")),
            List.of(new EventType(100, "copy")),
            List.of(TABLE));
    cluster.setRows(
        Map.of(
            SchemaTable.TABLE,
            SchemaTable.encodeRows(schema),
            TABLE,
            List.of(
                new Row(new byte[] {0, 0}, new byte[] {1}),
                new Row(new byte[] {1, 0}, new byte[] {2}))));
    String command = "query --genesis @genesis.json --member 0 --key @client.key" + options;
    AtomicInteger partCount = new AtomicInteger();
    cluster.runBeforeOutcomeReads(partCount::incrementAndGet);
    assertThat(execute(command).exitCode()).isZero();
    cluster.runBeforeOutcomeReads(
        () -> {
          if (partCount.decrementAndGet() == 0) {
            cluster.startTerm(7);
          }
        });

    assertExit(execute(command), 1, "a recovery plan has resumed the log");
  }
}
