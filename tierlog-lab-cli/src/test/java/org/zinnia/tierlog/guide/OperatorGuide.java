package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The shell blocks of the operator's pages, by the heading above each. Thread-safe. */
final class OperatorGuide {
  private static final Pattern HEADING_OR_BLOCK =
      Pattern.compile("^#+ ([^\n]+)$|^```sh\n(.*?)^```$", Pattern.MULTILINE | Pattern.DOTALL);

  private final Map<String, String> blocks = new HashMap<>();
  private final Set<String> unusedHeadings = ConcurrentHashMap.newKeySet();

  OperatorGuide(Path... files) throws IOException {
    for (Path file : files) {
      readBlocks(file);
    }
  }

  private void readBlocks(Path file) throws IOException {
    String heading = "";
    for (MatchResult match : HEADING_OR_BLOCK.matcher(Files.readString(file)).results().toList()) {
      if (match.group(1) != null) {
        heading = match.group(1);
      } else if (!match.group(2).lines().allMatch(line -> line.startsWith("sudo "))) {
        assertThat(blocks.put(heading, match.group(2)))
            .as("an earlier block under " + heading)
            .isNull();
        unusedHeadings.add(heading);
      }
    }
  }

  String getBlock(String heading) {
    assertThat(blocks).containsKey(heading);
    return blocks.get(heading);
  }

  /** Returns whether this is the first use of the block. */
  boolean markUsed(String heading) {
    return unusedHeadings.remove(heading);
  }

  Set<String> getUnusedHeadings() {
    return unusedHeadings;
  }
}
