package org.zinnia.tierlog.lab.cli;

import picocli.CommandLine.Command;

/** Groups the commands that manage a lab. */
@Command(
    name = "lab",
    description = "Run a cluster for tests and benchmarks, with one process per replica.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      LabUpCommand.class,
      LabStatusCommand.class,
      LabUsageCommand.class,
      LabFaultCommand.class,
      LabDownCommand.class,
      LabInitCommand.class
    })
final class LabCommand {}
