package org.zinnia.tierlog.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.json.JsonErrors;
import org.zinnia.tierlog.server.runtime.LogFormat;
import org.zinnia.tierlog.server.s3.S3Location;
import org.zinnia.tierlog.storage.ArchiveDirectory;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;
import org.zinnia.tierlog.storage.StoreOptions;
import org.zinnia.tierlog.storage.TieredDisk;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * One replica's local settings, kept in a TOML file. Everything that replicas must agree on is in
 * the genesis instead.
 *
 * @param member the replica's member id, or one of the {@link NodeIds} for a secondary site or an
 *     observer
 * @param peerListenAddress null to listen on the member's peer address in the genesis
 * @param clientListenAddress null to listen on the member's client address in the genesis
 * @param monitoringListenAddress null to serve no metrics and no health checks
 * @param archive null to keep the whole log in the data directory
 * @param bootstrapAddress a replica's client address to fetch the epoch boundaries from at each
 *     start, or null
 * @param segmentMib the size at which a segment of the log is sealed
 * @param sources the ids of the nodes that feed it while it has no vote, best first, or none for
 *     the default
 * @param markDirectory where the high-water mark is, or null to let {@link MarkDirectories} choose
 */
public record ReplicaConfig(
    int member,
    Path genesisFile,
    Path keyDirectory,
    Path dataDirectory,
    @Nullable Address peerListenAddress,
    @Nullable Address clientListenAddress,
    @Nullable Address monitoringListenAddress,
    LogFormat logFormat,
    @Nullable ArchiveConfig archive,
    @Nullable Address bootstrapAddress,
    int segmentMib,
    List<Integer> sources,
    @Nullable Path markDirectory) {
  /** Also the default. */
  public static final int MAX_SEGMENT_MIB = 1024;

  private static final String SEGMENT_MIB = "segment_mib";
  private static final String MEMBER = "member";
  private static final String SITE = "site";
  private static final String OBSERVER = "observer";
  private static final String SOURCES = "sources";
  private static final String GENESIS_FILE = "genesis_file";
  private static final String KEY_DIRECTORY = "key_directory";
  private static final String DATA_DIRECTORY = "data_directory";
  static final String MARK_DIRECTORY = "mark_directory";
  private static final String PEER_LISTEN_ADDRESS = "peer_listen_address";
  private static final String CLIENT_LISTEN_ADDRESS = "client_listen_address";
  private static final String MONITORING_LISTEN_ADDRESS = "monitoring_listen_address";
  private static final String BOOTSTRAP_ADDRESS = "bootstrap_address";
  private static final String LOG_FORMAT = "log_format";
  private static final List<String> KEYS =
      List.of(
          MEMBER,
          SITE,
          OBSERVER,
          SOURCES,
          GENESIS_FILE,
          KEY_DIRECTORY,
          DATA_DIRECTORY,
          MARK_DIRECTORY,
          PEER_LISTEN_ADDRESS,
          CLIENT_LISTEN_ADDRESS,
          MONITORING_LISTEN_ADDRESS,
          BOOTSTRAP_ADDRESS,
          LOG_FORMAT,
          SEGMENT_MIB,
          ArchiveConfig.DIRECTORY_KEY,
          ArchiveConfig.S3_FILE_KEY,
          ArchiveConfig.LOCAL_SEGMENTS_KEY);
  private static final int MAX_FILE_BYTES = 64 << 10;
  private static final TomlMapper MAPPER = new TomlMapper();

  public ReplicaConfig {
    Checks.checkRange(MEMBER, member, 0, NodeIds.MAX_ID);
    sources.forEach(source -> Checks.checkRange("an id in " + SOURCES, source, 0, NodeIds.MAX_ID));
    sources = List.copyOf(sources);
    Checks.checkRange(SEGMENT_MIB, segmentMib, 1, MAX_SEGMENT_MIB);
  }

  /** Creates a config that listens on the member's addresses in the genesis. */
  public ReplicaConfig(int member, Path genesisFile, Path keyDirectory, Path dataDirectory) {
    this(
        member,
        genesisFile,
        keyDirectory,
        dataDirectory,
        null,
        null,
        null,
        LogFormat.TEXT,
        null,
        null,
        MAX_SEGMENT_MIB,
        List.of(),
        null);
  }

  public ReplicaConfig withListenAddresses(
      @Nullable Address peer, @Nullable Address client, @Nullable Address monitoring) {
    return new ReplicaConfig(
        member,
        genesisFile,
        keyDirectory,
        dataDirectory,
        peer,
        client,
        monitoring,
        logFormat,
        archive,
        bootstrapAddress,
        segmentMib,
        sources,
        markDirectory);
  }

  public ReplicaConfig withArchive(ArchiveConfig newArchive) {
    return new ReplicaConfig(
        member,
        genesisFile,
        keyDirectory,
        dataDirectory,
        peerListenAddress,
        clientListenAddress,
        monitoringListenAddress,
        logFormat,
        newArchive,
        bootstrapAddress,
        segmentMib,
        sources,
        markDirectory);
  }

  public ReplicaConfig withSegmentMib(int newSegmentMib) {
    return new ReplicaConfig(
        member,
        genesisFile,
        keyDirectory,
        dataDirectory,
        peerListenAddress,
        clientListenAddress,
        monitoringListenAddress,
        logFormat,
        archive,
        bootstrapAddress,
        newSegmentMib,
        sources,
        markDirectory);
  }

  public StoreOptions createStoreOptions() {
    return StoreOptions.DEFAULT.withSegmentBytes(segmentMib << 20);
  }

  /** Returns the data directory together with its archive. */
  public TieredDisk openDisk() {
    checkArchiveLocation();
    TieredDisk disk = openDisk(new FileDisk(dataDirectory));
    disk.checkSegmentsPresent();
    return disk;
  }

  /**
   * Returns {@code dataDisk} together with its archive, which may be down if the directory has used
   * it.
   */
  public TieredDisk openDisk(Disk dataDisk) {
    TieredDisk disk = TieredDisk.open(dataDisk, archive == null ? null : archive.location());
    if (!disk.hasLink()) {
      checkArchiveLocation();
    }
    return disk;
  }

  private void checkArchiveLocation() {
    if (archive != null) {
      archive.location().checkMounted();
      archive.location().checkSettings();
    }
  }

  /**
   * Reads a config file, and resolves its relative paths against the directory that contains it.
   *
   * @throws IllegalArgumentException if the content is invalid; the message names the file and key
   */
  public static ReplicaConfig read(Path file) throws IOException {
    String text = SmallFiles.readText(file, "config file", MAX_FILE_BYTES);
    try {
      return parseTable(MAPPER.readTree(text), file.toAbsolutePath());
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "config file " + file + ": " + describeSyntaxError(e, text), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("config file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Writes the paths as they are, so a directory tree with relative ones can be moved. */
  public void write(Path file) throws IOException {
    int voterId = NodeIds.getVoterId(member);
    boolean isObserver = NodeIds.isObserver(voterId);
    ObjectNode table =
        MAPPER
            .createObjectNode()
            .put(isObserver ? OBSERVER : MEMBER, voterId)
            .put(GENESIS_FILE, genesisFile.toString())
            .put(KEY_DIRECTORY, keyDirectory.toString())
            .put(DATA_DIRECTORY, dataDirectory.toString())
            .put(LOG_FORMAT, logFormat.name().toLowerCase(Locale.ROOT));
    putOptional(table, SITE, NodeIds.isStandby(member) ? "secondary" : null);
    sources.forEach(source -> table.withArrayProperty(SOURCES).add(source));
    putOptional(table, MARK_DIRECTORY, markDirectory);
    putOptional(table, PEER_LISTEN_ADDRESS, peerListenAddress);
    putOptional(table, CLIENT_LISTEN_ADDRESS, clientListenAddress);
    putOptional(table, MONITORING_LISTEN_ADDRESS, monitoringListenAddress);
    putOptional(table, BOOTSTRAP_ADDRESS, bootstrapAddress);
    if (segmentMib != MAX_SEGMENT_MIB) {
      table.put(SEGMENT_MIB, segmentMib);
    }
    if (archive != null) {
      switch (archive.location()) {
        case ArchiveDirectory(Path path) -> table.put(ArchiveConfig.DIRECTORY_KEY, path.toString());
        case S3Location(Path path) -> table.put(ArchiveConfig.S3_FILE_KEY, path.toString());
        default -> throw new IllegalStateException("no config key names " + archive.location());
      }
      table.put(ArchiveConfig.LOCAL_SEGMENTS_KEY, archive.localSegmentCount());
    }
    Files.writeString(file, MAPPER.writeValueAsString(table));
  }

  /** Changes one key of a valid config file. Relative paths stay relative; comments are lost. */
  public static void setMonitoringListenAddress(Path file, Address address) throws IOException {
    ObjectNode table = MAPPER.readTree(file).asObject();
    Files.writeString(
        file, MAPPER.writeValueAsString(table.put(MONITORING_LISTEN_ADDRESS, address.toString())));
  }

  private static String describeSyntaxError(JacksonException error, String text) {
    // A violated limit, such as that on nesting, has no location.
    if (error.getLocation() == null) {
      return JsonErrors.describeCause(error);
    }
    // The parser has already read the line after a repeated key.
    if (error.getOriginalMessage().startsWith("Duplicate")) {
      return "Duplicate key at or before line " + error.getLocation().getLineNr();
    }
    int lineNumber = error.getLocation().getLineNr();
    String line = text.lines().skip(lineNumber - 1L).findFirst().orElse("");
    String key = line.contains("=") ? line.substring(0, line.indexOf('=')).strip() : "key";
    return "line %d: malformed TOML, expected %s = \"text\" or an integer"
        .formatted(lineNumber, key);
  }

  private static void putOptional(ObjectNode table, String key, @Nullable Object value) {
    if (value != null) {
      table.put(key, value.toString());
    }
  }

  private static ReplicaConfig parseTable(JsonNode table, Path file) {
    for (String key : table.propertyNames()) {
      Checks.checkArgument(KEYS.contains(key), "unknown key %s, expected one of %s", key, KEYS);
    }
    int member = parseSiteId(table);
    Path genesisFile = getPath(table, GENESIS_FILE, file);
    Path keyDirectory = getPath(table, KEY_DIRECTORY, file);
    Path dataDirectory = getPath(table, DATA_DIRECTORY, file);
    // A key rotation deletes the one, and the replacement of a disk the other.
    Checks.checkArgument(
        !dataDirectory.normalize().startsWith(keyDirectory.normalize())
            && !keyDirectory.normalize().startsWith(dataDirectory.normalize()),
        "%s %s and %s %s overlap, expected separate directories",
        DATA_DIRECTORY,
        dataDirectory,
        KEY_DIRECTORY,
        keyDirectory);
    return new ReplicaConfig(
        member,
        genesisFile,
        keyDirectory,
        dataDirectory,
        findValue(table, PEER_LISTEN_ADDRESS, Address::parse).orElse(null),
        findValue(table, CLIENT_LISTEN_ADDRESS, Address::parse).orElse(null),
        findValue(table, MONITORING_LISTEN_ADDRESS, Address::parse).orElse(null),
        findValue(table, LOG_FORMAT, LogFormat::parse).orElse(LogFormat.TEXT),
        parseArchive(table, file),
        findValue(table, BOOTSTRAP_ADDRESS, Address::parse).orElse(null),
        table.has(SEGMENT_MIB) ? getInteger(table, SEGMENT_MIB) : MAX_SEGMENT_MIB,
        parseSources(table),
        table.has(MARK_DIRECTORY) ? getPath(table, MARK_DIRECTORY, file) : null);
  }

  private static int parseSiteId(JsonNode table) {
    if (table.has(OBSERVER)) {
      Checks.checkArgument(
          !table.has(MEMBER) && !table.has(SITE),
          "expected either %s, or %s and %s",
          OBSERVER,
          MEMBER,
          SITE);
      int id = getInteger(table, OBSERVER);
      Checks.checkRange(OBSERVER, id, NodeIds.listObserverIds(0).getFirst(), NodeIds.MAX_ID);
      return id;
    }

    int member = getInteger(table, MEMBER);
    Checks.checkRange(MEMBER, member, 0, Limits.MAX_MEMBERS - 1);
    String site = table.has(SITE) ? getString(table, SITE).toLowerCase(Locale.ROOT) : "primary";
    Checks.checkArgument(
        List.of("primary", "secondary").contains(site),
        "%s is %s, expected primary or secondary",
        SITE,
        site);
    return site.equals("primary") ? member : NodeIds.getStandbyId(member);
  }

  private static List<Integer> parseSources(JsonNode table) {
    JsonNode list = table.path(SOURCES);
    Checks.checkArgument(
        list.isMissingNode() || (list.isArray() && list.valueStream().allMatch(JsonNode::isInt)),
        "%s is %s, expected a list of ids such as [1002, 2]",
        SOURCES,
        list);
    return list.valueStream().map(JsonNode::intValue).toList();
  }

  private static @Nullable ArchiveConfig parseArchive(JsonNode table, Path file) {
    boolean hasCount = table.has(ArchiveConfig.LOCAL_SEGMENTS_KEY);
    boolean hasDirectory = table.has(ArchiveConfig.DIRECTORY_KEY);
    boolean hasS3File = table.has(ArchiveConfig.S3_FILE_KEY);
    if (!hasCount && !hasDirectory && !hasS3File) {
      return null;
    }
    Checks.checkArgument(
        !hasDirectory || !hasS3File,
        "expected either %s or %s",
        ArchiveConfig.DIRECTORY_KEY,
        ArchiveConfig.S3_FILE_KEY);
    return new ArchiveConfig(
        hasS3File
            ? new S3Location(getPath(table, ArchiveConfig.S3_FILE_KEY, file))
            : new ArchiveDirectory(getPath(table, ArchiveConfig.DIRECTORY_KEY, file)),
        hasCount
            ? getInteger(table, ArchiveConfig.LOCAL_SEGMENTS_KEY)
            : ArchiveConfig.DEFAULT_LOCAL_SEGMENTS);
  }

  private static Path getPath(JsonNode table, String key, Path file) {
    String text = getString(table, key);
    Checks.checkArgument(
        !text.startsWith("~"),
        "%s is \"%s\", but ~ is not expanded; write the full path",
        key,
        text);
    return file.resolveSibling(text);
  }

  private static int getInteger(JsonNode table, String key) {
    JsonNode value = getValue(table, key);
    Checks.checkArgument(value.isInt(), "%s is %s, expected an integer", key, value);
    return value.intValue();
  }

  private static JsonNode getValue(JsonNode table, String key) {
    Checks.checkArgument(table.has(key), "missing key %s", key);
    return table.get(key);
  }

  private static String getString(JsonNode table, String key) {
    JsonNode value = getValue(table, key);
    Checks.checkArgument(
        value.isString() && !value.stringValue().isBlank(),
        "%s is %s, expected a non-empty string",
        key,
        value);
    return value.stringValue();
  }

  private static <T> Optional<T> findValue(JsonNode table, String key, Function<String, T> parser) {
    if (!table.has(key)) {
      return Optional.empty();
    }
    String text = getString(table, key);
    try {
      return Optional.of(parser.apply(text));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + ": " + e.getMessage(), e);
    }
  }
}
