package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.client.ReceiptFile;
import tools.jackson.databind.JsonNode;

/** Bug 1340: genuine receipts of a busy log of release 0.2.0, shared with the Node verifier. */
class ReleasedReceiptTest extends ClientCommandsTestBase {
  private static final Path TEST_DATA = Path.of("../verifier/testdata/busy-0.2.0");
  private static final String VERIFY = "verify --genesis @released-genesis.json ";

  @BeforeEach
  void copyTestData() throws IOException {
    Files.copy(TEST_DATA.resolve("genesis.json"), directory.resolve("released-genesis.json"));
    for (String name : new String[] {"same-block.json", "later-block.json"}) {
      Files.copy(TEST_DATA.resolve(name), directory.resolve(name));
    }
  }

  @Test
  void aStateOfTheReceiptsOwnCheckpointProvesTheOutcome() {
    assertExit(execute(VERIFY + "@same-block.json"), 0, "outcome settled");
  }

  @Test
  void aStateOfALaterBlockLeavesOnlyTheOutcomeUnproven() throws IOException {
    ReceiptFile file = ReceiptFile.read(directory.resolve("later-block.json"));

    Execution text = execute(VERIFY + "@later-block.json");
    JsonNode result = execute(VERIFY + "--json @later-block.json").parseJson().at("/receipts/0");

    assertExit(text, 0, "valid: %s is saved at index %d".formatted(file.id(), file.index()));
    assertThat(text.out())
        .contains("outcome NOT PROVEN", "another log", "read --id " + file.id())
        .doesNotContain("settled");
    assertThat(result.hasNonNull("time")).isTrue();
    assertThat(result.hasNonNull("outcome")).isFalse();
    assertThat(result.get("unproven_outcome_cause").asString()).contains("another log");
  }

  @Test
  void anExportKeepsTheUnprovenOutcomeProof() throws IOException {
    ReceiptFile file = ReceiptFile.read(directory.resolve("later-block.json"));

    assertExit(execute(VERIFY + "--export @outbox @later-block.json"), 0, "NOT PROVEN");

    Path copy = directory.resolve("outbox/" + file.id().toString().replace(':', '-') + ".json");
    assertThat(ReceiptFile.read(copy).formatJson()).isEqualTo(file.formatJson());
  }
}
