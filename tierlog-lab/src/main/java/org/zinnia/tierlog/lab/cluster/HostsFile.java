package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.SmallFiles;

/** A UTF-8 file with one host name or IPv4 address per line. {@code #} starts a comment. */
public final class HostsFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern HOST_NAME = Pattern.compile("[a-z0-9][a-z0-9._-]{0,252}");

  private HostsFile() {}

  /** Returns the names in lower case, in the order of the file. */
  public static List<String> readFile(Path file) throws IOException {
    List<String> lines = SmallFiles.readText(file, "hosts file", MAX_FILE_BYTES).lines().toList();
    Set<String> hosts = new LinkedHashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String host = lines.get(index).replaceFirst("#.*", "").strip().toLowerCase(Locale.ROOT);
      if (!host.isEmpty()) {
        Checks.checkArgument(
            HOST_NAME.matcher(host).matches(),
            "%s, line %d: \"%.80s\" is not a host name or an IPv4 address",
            file,
            index + 1,
            host);
        Checks.checkArgument(
            hosts.add(host), "%s, line %d: host %s is repeated", file, index + 1, host);
      }
    }
    Checks.checkRange("number of hosts in " + file, hosts.size(), 1, Limits.MAX_MEMBERS);
    return List.copyOf(hosts);
  }
}
