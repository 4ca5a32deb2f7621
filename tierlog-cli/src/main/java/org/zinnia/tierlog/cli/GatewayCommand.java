package org.zinnia.tierlog.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.System.Logger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.gateway.Gateway;
import org.zinnia.tierlog.gateway.GatewaySettings;
import org.zinnia.tierlog.gateway.access.TlsFiles;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.server.runtime.BlockingLog;
import org.zinnia.tierlog.server.runtime.LogFormat;
import org.zinnia.tierlog.server.runtime.Logging;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = "Serve HTTP and gRPC to a member's programs, signing and verifying for them.")
final class GatewayCommand implements Callable<Integer> {
  private static final int MAX_RETENTION_HOURS = 10 * 365 * 24;

  static final class TlsOptions {
    @Option(
        names = "--tls-cert",
        required = true,
        paramLabel = "FILE",
        description = "The gateway's certificate chain, in PEM.")
    Path certificateChain;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "Its private key, in PEM.")
    Path privateKey;

    @Option(
        names = "--tls-client-ca",
        required = true,
        paramLabel = "FILE",
        description = "The authorities that issue the callers' certificates, in PEM.")
    Path clientAuthority;
  }

  @Mixin ClientOptions client = new ClientOptions();

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description =
          "The directory of the key table, which is rebuilt from the log and --checkpoints if it is lost.")
  Path dataDirectory;

  @Option(
      names = "--checkpoints",
      paramLabel = "DIR",
      description =
          "A directory on another disk than --data, for copies of the key table. Required if the log has a retention period.")
  @Nullable Path checkpointDirectory;

  @Option(
      names = "--allow-shared-disk",
      description =
          "Accept --checkpoints on the file system of --data, whose loss then loses the pruned idempotency keys.")
  boolean allowsSharedDisk;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "Where to serve HTTP (default: ${DEFAULT-VALUE}).")
  Address httpAddress = new Address("127.0.0.1", 7480);

  @Option(
      names = "--grpc",
      paramLabel = "HOST:PORT",
      description = "Where to serve gRPC (default: ${DEFAULT-VALUE}).")
  Address grpcAddress = new Address("127.0.0.1", 7481);

  @Option(
      names = "--peer",
      paramLabel = "HOST:PORT",
      description =
          "Where the member's other gateways reach this one (default: a free port on the host of --grpc).")
  @Nullable Address peerAddress;

  @Option(
      names = "--retention-h",
      paramLabel = "H",
      description =
          "Age from which a UUIDv7 key is forgotten and refused (default: ${DEFAULT-VALUE}). Other keys are permanent.")
  int retentionHours = 24;

  @Option(
      names = "--roles",
      paramLabel = "FILE",
      description =
          "Each caller's role: monitor, read or pay. TLS requires it (default: only root and the gateway's user may call).")
  @Nullable Path rolesFile;

  @Option(
      names = "--previous-key",
      paramLabel = "FILE",
      description =
          "An earlier decryption or client key, to decrypt the messages of its time. Repeatable.")
  List<Path> previousKeyFiles = new ArrayList<>();

  @Option(
      names = "--instance",
      paramLabel = "N",
      description =
          "Names this gateway in the logs of the member's gateways (default: ${DEFAULT-VALUE}).")
  int instance;

  @Option(
      names = "--log-format",
      paramLabel = "FORMAT",
      description = "text or json (default: text).")
  LogFormat logFormat = LogFormat.TEXT;

  @ArgGroup(exclusive = false, heading = "TLS, which any address but loopback requires:%n")
  @Nullable TlsOptions tls;

  @Override
  public Integer call() throws IOException {
    client.checkMayWrite();
    GatewaySettings settings = createSettings();
    Logging.startServerLog(logFormat, client.member);
    BlockingLog auditLog =
        new BlockingLog(new FileOutputStream(FileDescriptor.err), logFormat, client.member);
    try (ClientContext context = client.createContext();
        Gateway gateway =
            new Gateway(
                settings,
                context,
                client.newClient(context, /* isLongRunning= */ true),
                readDecryptionSecrets(),
                auditLog::writeLine)) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    gateway.close();
                    Logging.stopServerLog();
                  },
                  "shutdown"));
      System.getLogger(GatewayCommand.class.getName())
          .log(Logger.Level.INFO, "ready: HTTP on " + httpAddress + ", gRPC on " + grpcAddress);
      gateway.awaitTermination();
    }
    return ExitCodes.SUCCESS;
  }

  private List<Bytes> readDecryptionSecrets() throws IOException {
    List<Bytes> secrets =
        new ArrayList<>(ClientKeys.readDecryptionSecrets(client.resolveKeyFile()));
    for (Path file : previousKeyFiles) {
      secrets.add(KeyFile.read(file, KeyFile.Kind.CLIENT, Set.of(KeyFile.Kind.DECRYPTION)));
    }
    return secrets;
  }

  private GatewaySettings createSettings() throws IOException {
    Checks.checkRange("--retention-h", retentionHours, 1, MAX_RETENTION_HOURS);
    checkSeparateDisks();
    return new GatewaySettings(
        client.member,
        instance,
        dataDirectory,
        resolveCheckpointDirectory(),
        Duration.ofHours(retentionHours),
        Duration.ofSeconds(client.timeoutS),
        resolveAddress(httpAddress),
        resolveAddress(grpcAddress),
        peerAddress == null
            ? new InetSocketAddress(grpcAddress.host(), 0)
            : resolveAddress(peerAddress),
        tls == null
            ? null
            : new TlsFiles(tls.certificateChain, tls.privateKey, tls.clientAuthority),
        rolesFile);
  }

  private void checkSeparateDisks() throws IOException {
    if (checkpointDirectory != null && client.cluster.labDirectory == null && !allowsSharedDisk) {
      Checks.checkArgument(
          !readDeviceId(checkpointDirectory).equals(readDeviceId(dataDirectory)),
          "--checkpoints %s is on the file system of --data %s, so one failure would lose both; name or mount another disk, or pass --allow-shared-disk",
          checkpointDirectory,
          dataDirectory);
    }
  }

  private static Object readDeviceId(Path directory) throws IOException {
    return Files.getAttribute(Files.createDirectories(directory), "unix:dev");
  }

  /** A lab has only one disk, so its default need only outlive {@code --data}. */
  private @Nullable Path resolveCheckpointDirectory() {
    Path labDirectory = client.cluster.labDirectory;
    return checkpointDirectory == null && labDirectory != null
        ? labDirectory.resolve("gateway-checkpoints")
        : checkpointDirectory;
  }

  private static InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }
}
