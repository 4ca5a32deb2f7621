package org.zinnia.tierlog.lab.cli;

import org.zinnia.tierlog.lab.cluster.LabDirectory;

/** The result of {@code lab up} and {@code lab init}. */
record LabSummary(
    String directory,
    int members,
    int committees,
    long seed,
    boolean emulation,
    String genesisFile) {
  static LabSummary create(LabDirectory lab) {
    return new LabSummary(
        lab.getRoot().toString(),
        lab.getMemberCount(),
        lab.getGenesis().committeeCount(),
        lab.getSettings().seed(),
        lab.getSettings().isEmulated(),
        lab.getGenesisFile().toString());
  }

  String formatText() {
    return "%s (members %d, committees %d, seed %d, link emulation %s)"
        .formatted(directory, members, committees, seed, emulation ? "on" : "off");
  }
}
