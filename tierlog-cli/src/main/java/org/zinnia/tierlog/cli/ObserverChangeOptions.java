package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import picocli.CommandLine.Option;

/**
 * The options of {@code governance propose} that change secondary sites and independent observers.
 */
final class ObserverChangeOptions {
  @Option(
      names = "--secondary-site",
      paramLabel = "M=DESCRIPTOR",
      description = "Register or replace a member's secondary site. Repeatable.")
  Map<Integer, Path> siteFiles = new TreeMap<>();

  @Option(
      names = "--remove-secondary-site",
      paramLabel = "M",
      description = "Remove a member's secondary site. Its primary site then votes. Repeatable.")
  Set<Integer> removedSites = new TreeSet<>();

  @Option(
      names = "--observer",
      paramLabel = "ID=DESCRIPTOR",
      description =
          "Admit or replace an independent observer, with an id from 5000 to 5099. Repeatable.")
  Map<Integer, Path> observerFiles = new TreeMap<>();

  @Option(
      names = "--remove-observer",
      paramLabel = "ID",
      description = "Remove an independent observer. Repeatable.")
  Set<Integer> removedObservers = new TreeSet<>();

  List<ObserverChange> readChanges(Epoch epoch) throws IOException {
    Stream.concat(siteFiles.keySet().stream(), removedSites.stream())
        .forEach(epoch.getConfiguration()::checkActive);
    Stream.concat(observerFiles.keySet().stream(), removedObservers.stream())
        .forEach(
            id ->
                Checks.checkRange(
                    "the id of an independent observer",
                    id,
                    NodeIds.FIRST_INDEPENDENT,
                    NodeIds.MAX_ID));

    Map<Integer, Path> files = new TreeMap<>(observerFiles);
    siteFiles.forEach((member, file) -> files.put(NodeIds.getStandbyId(member), file));
    List<ObserverChange> changes = new ArrayList<>();
    for (Map.Entry<Integer, Path> file : files.entrySet()) {
      changes.add(
          new ObserverChange(
              file.getKey(),
              MemberDescriptorFile.read(file.getValue(), epoch.getCrypto().bls()).member()));
    }
    removedSites.forEach(
        member -> changes.add(new ObserverChange(NodeIds.getStandbyId(member), null)));
    removedObservers.forEach(id -> changes.add(new ObserverChange(id, null)));
    return changes;
  }
}
