package org.zinnia.tierlog.lab.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to start replicas on this machine.
 *
 * @param host this machine's name in the hosts file, or null for a lab on one machine
 * @param dataRoot the parent of new data directories, or null to keep them in the lab
 * @param jvmOptions they follow the lab's own options, and so override them
 * @param usesAotCache null to decide by the number of replicas to start
 * @param timeout null to derive it from the number of replicas per core
 * @param monitoringPort member m serves its metrics on this port plus m; null changes nothing
 */
public record LaunchOptions(
    @Nullable String host,
    @Nullable Path dataRoot,
    List<String> jvmOptions,
    @Nullable Boolean usesAotCache,
    @Nullable Duration timeout,
    @Nullable Integer monitoringPort) {
  public static final LaunchOptions DEFAULT =
      new LaunchOptions(null, null, List.of(), null, null, null);
}
