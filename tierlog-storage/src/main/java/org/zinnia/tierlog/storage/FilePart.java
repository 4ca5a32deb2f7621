package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the numbered files that hold a growing index, so that old entries can be archived or
 * deleted. Part 0 has the name of the whole.
 *
 * @param fileName the name of the whole, such as "heights.index", whose part 3 is "heights-3.index"
 */
record FilePart(String fileName, long number) {
  private static final Pattern NAME =
      Pattern.compile(
          "((?:[0-9]{1,18}-)?(?:heights|log-nodes|streams|outcomes|outcome-nodes)|relocations|gap-nodes-[0-9]+"
              + "|index-history|segment-ends|segment-secrets|events|event-copies)"
              + "(?:-([1-9][0-9]{0,6}|(?<=events-)[1-9][0-9]{0,17}))?([.]index|[.]data|)");

  /** Returns null if {@code name} is that of another kind of file. */
  static @Nullable FilePart parseName(String name) {
    Matcher match = NAME.matcher(name);
    return match.matches()
        ? new FilePart(
            match.group(1) + match.group(3),
            match.group(2) == null ? 0 : Long.parseLong(match.group(2)))
        : null;
  }

  static List<FilePart> listParts(FileSource files) {
    return files.listFiles().stream().flatMap(name -> Stream.ofNullable(parseName(name))).toList();
  }

  String getName() {
    int stemLength = fileName.contains(".") ? fileName.indexOf('.') : fileName.length();
    return number == 0
        ? fileName
        : fileName.substring(0, stemLength) + "-" + number + fileName.substring(stemLength);
  }
}
