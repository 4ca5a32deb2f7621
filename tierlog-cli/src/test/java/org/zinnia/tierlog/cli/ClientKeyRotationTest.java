package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bug 18: a rotation ends by deleting the old key directory. */
class ClientKeyRotationTest {
  @TempDir Path directory;

  @Test
  void eachKeyDirectoryHoldsEveryEarlierClientKey() throws IOException {
    Path keys = generateKeys();
    Set<String> clientKeys = new HashSet<>();
    for (String change :
        List.of("--rotate client", "--retire-client-keys", "--rotate client", "--rotate replica")) {
      clientKeys.add(Files.readString(keys.resolve("client.key")));
      Path next = Path.of(keys + ".next");
      runCommand("keygen --plain --from %s --dir %s %s", keys, next, change).assertSuccess();
      keys = next;
    }

    assertThat(clientKeys).hasSize(3);
    try (Stream<Path> files = Files.list(keys)) {
      assertThat(files.toList()).map(file -> Files.readString(file)).containsAll(clientKeys);
    }
  }

  /** Bug 203: a copy of the new keys to the gateway's host would overwrite the only old one. */
  @Test
  void aRotationNeedsTheKeyThatItReplaces() throws IOException {
    Path keys = generateKeys();
    Files.delete(keys.resolve("client.key"));

    runCommand("keygen --plain --from %s --dir %s.next --rotate client", keys, keys)
        .assertInvalidInput("client.key");
    runCommand("keygen --plain --from %s --dir %s.next --rotate replica", keys, keys)
        .assertSuccess();
  }

  /** Bug 203. */
  @Test
  void earlierKeysThatAreMovedToAnotherHostNeverShareAName() throws IOException {
    Path keys = generateKeys();
    List<Path> names = new ArrayList<>();
    for (int rotation = 0; rotation < 2; rotation++) {
      runCommand("keygen --plain --from %s --dir %s.next --rotate client", keys, keys)
          .assertSuccess();
      keys = Path.of(keys + ".next");
      try (DirectoryStream<Path> files = Files.newDirectoryStream(keys, "previous-client-*")) {
        for (Path file : files) {
          names.add(file.getFileName());
          Files.delete(file);
        }
      }
    }

    assertThat(names).hasSize(2).doesNotHaveDuplicates();
  }

  private Path generateKeys() {
    Path keyDirectory = directory.resolve("keys");
    runCommand(
            "keygen --plain --dir %s --name a --region b --peer-address a:1 --client-address a:2",
            keyDirectory)
        .assertSuccess();
    return keyDirectory;
  }
}
