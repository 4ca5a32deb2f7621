package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.ObserverAdmin;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code tierlog observer}. Each subcommand returns once its change is in effect, and is safe to
 * repeat.
 */
@Command(
    name = "observer",
    description = "Authorise or revoke a member's own observers, or promote its standby.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ObserverCommand.Add.class,
      ObserverCommand.Revoke.class,
      ObserverCommand.Promote.class
    })
final class ObserverCommand {
  record ObserverResult(int observer) {}

  ObserverCommand() {}

  /** {@code tierlog observer add}. */
  @Command(
      name = "add",
      sortOptions = false,
      description = "Authorise an observer, and print its id.")
  static final class Add implements Callable<Integer> {

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin Output output = new Output();

    @Parameters(
        paramLabel = "DESCRIPTOR",
        description = "The member.json from 'keygen --observer'.")
    Path descriptorFile = Path.of("");

    @Override
    public Integer call() throws IOException {
      try (ClientContext context = client.createContext()) {
        Member description =
            MemberDescriptorFile.read(
                    descriptorFile, context.getEpochs().getLatestEpoch().getCrypto().bls())
                .member();
        int id = createAdmin(client, context).addObserver(description);
        output.printResult(
            new ObserverResult(id), () -> "%s is observer %d".formatted(description.name(), id));
      }
      return ExitCodes.SUCCESS;
    }
  }

  /** {@code tierlog observer revoke}. */
  @Command(
      name = "revoke",
      sortOptions = false,
      description = "Stop an observer from following the log.")
  static final class Revoke implements Callable<Integer> {

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin Output output = new Output();

    @Parameters(paramLabel = "ID", description = "The observer's id.")
    int id;

    @Override
    public Integer call() throws IOException {
      try (ClientContext context = client.createContext()) {
        createAdmin(client, context).revokeObserver(id);
      }
      output.printResult(
          new ObserverResult(id), () -> "observer %d is not authorised any more".formatted(id));
      return ExitCodes.SUCCESS;
    }
  }

  /** {@code tierlog observer promote}. */
  @Command(
      name = "promote",
      sortOptions = false,
      description =
          "Give the member's vote to one of its two sites. The other becomes the standby.")
  static final class Promote implements Callable<Integer> {
    enum Site {
      PRIMARY,
      SECONDARY
    }

    record Result(int member, String site, long epoch) {}

    @Mixin ClientOptions client = new ClientOptions();
    @Mixin Output output = new Output();

    @Parameters(
        paramLabel = "SITE",
        description = "The site that is to vote: primary or secondary.")
    Site site = Site.SECONDARY;

    @Override
    public Integer call() throws IOException {
      try (ClientContext context = client.createContext()) {
        createAdmin(client, context).promoteSite(site == Site.SECONDARY);
        Result result =
            new Result(
                client.member,
                site.name().toLowerCase(Locale.ROOT),
                context.getEpochs().getLatestEpoch().getNumber());
        output.printResult(
            result,
            () ->
                "the %s site of member %d votes in epoch %d"
                    .formatted(result.site(), result.member(), result.epoch()));
      }
      return ExitCodes.SUCCESS;
    }
  }

  private static ObserverAdmin createAdmin(ClientOptions client, ClientContext context)
      throws IOException {
    return new ObserverAdmin(
        client.newClient(context).createStatusClient(), client.timeoutS * 1000L);
  }
}
