package org.zinnia.tierlog.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a cluster, one of its members and a key of that member. */
abstract class MemberOptions {
  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin EpochOptions epochOptions = new EpochOptions();

  @Option(
      names = "--member",
      required = true,
      paramLabel = "M",
      description = "The member to act as, or the observer whose key reads.")
  int member;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description =
          "The member's client key or, for 'sign', the key to sign with. Optional with --lab.")
  @Nullable Path keyFile;
}
