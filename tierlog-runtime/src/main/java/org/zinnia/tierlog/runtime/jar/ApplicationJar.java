package org.zinnia.tierlog.runtime.jar;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** A jar in memory, so that the bytes that run are the bytes that were hashed. Immutable. */
public final class ApplicationJar {
  /** The limit on the file, and on its uncompressed entries together. */
  private static final int MAX_BYTES = 64 << 20;

  /** Selects the entries of a multi-release jar, so that a later JDK runs the same ones. */
  private static final int JAVA_RELEASE = 25;

  private static final String SERVICE_ENTRY =
      "META-INF/services/" + ApplicationFactory.class.getName();

  private final Path file;
  private final byte[] content;
  private final Hash hash;

  private ApplicationJar(Path file, byte[] content) {
    this.file = file;
    this.content = content;
    this.hash = Hash.compute(Bytes.wrap(content));
  }

  public static ApplicationJar readFile(Path file) throws IOException {
    return new ApplicationJar(file, SmallFiles.readBytes(file, "application jar", MAX_BYTES));
  }

  /** Returns the file's SHA-256. */
  public Hash getHash() {
    return hash;
  }

  /** Atomically writes the jar into {@code directory}, named by its hash. */
  void copyTo(Path directory) throws IOException {
    SmallFiles.replaceFile(
        Files.createDirectories(directory).resolve(hash.toHex() + ".jar"), content);
  }

  /**
   * Like {@link #readFile}, for a jar that members have not signed yet.
   *
   * @throws IllegalArgumentException if it names a locale or a charset that only some runtimes have
   */
  public static ApplicationJar readProposedFile(Path file) throws IOException {
    ApplicationJar jar = readFile(file);
    for (var entry : new TreeMap<>(jar.readEntries(ProtocolVersion.LATEST)).entrySet()) {
      try {
        RuntimeDataScanner.checkStylesheets(entry.getValue());
        if (entry.getKey().endsWith(".class") && !entry.getKey().startsWith("META-INF/")) {
          RuntimeDataScanner.checkClass(entry.getValue());
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "application jar %s: %s: %s".formatted(file, entry.getKey(), e.getMessage()), e);
      }
    }
    return jar;
  }

  /** Loads the factory as a replica does under the latest protocol version. */
  public ApplicationFactory loadFactory() {
    return loadFactory(ProtocolVersion.LATEST);
  }

  /**
   * Instantiates the jar's factory in a new class loader. This runs the application's code.
   *
   * @throws IllegalArgumentException if the jar does not provide exactly one factory that loads
   */
  public ApplicationFactory loadFactory(int protocolVersion) {
    try {
      Map<String, byte[]> entries = readEntries(protocolVersion);
      List<String> classNames =
          new String(entries.getOrDefault(SERVICE_ENTRY, new byte[0]), StandardCharsets.UTF_8)
              .lines()
              .map(line -> line.replaceAll("^\\uFEFF|#.*", "").strip())
              .filter(line -> !line.isEmpty())
              .toList();
      Checks.checkArgument(
          classNames.size() == 1,
          "application jar %s names %d classes in %s, expected 1",
          file,
          classNames.size(),
          SERVICE_ENTRY);
      if (protocolVersion >= ProtocolVersion.JAR_ENVIRONMENT) {
        ExtendedCharsets.checkAvailable();
      } else {
        ExtendedCharsets.installFilter();
      }
      return new ContextLoaderFactory(
          new JarClassLoader(entries, protocolVersion), classNames.getFirst());
    } catch (IOException | ReflectiveOperationException | ClassCastException | LinkageError e) {
      throw new IllegalArgumentException(
          "application jar %s does not load: %s"
              .formatted(file, Objects.requireNonNullElse(e.getCause(), e)),
          e);
    }
  }

  private Map<String, byte[]> readEntries(int protocolVersion) throws IOException {
    Map<String, byte[]> entries = new HashMap<>();
    int remainingBytes = MAX_BYTES;
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(content))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        byte[] entryContent = input.readNBytes(remainingBytes + 1);
        remainingBytes -= entryContent.length;
        Checks.checkArgument(
            remainingBytes >= 0,
            "application jar %s expands to more than %d bytes",
            file,
            MAX_BYTES);
        Checks.checkArgument(
            entries.put(entry.getName(), entryContent) == null,
            "application jar %s has two entries with one name",
            file);
      }
    }
    if (protocolVersion >= ProtocolVersion.JAR_ENVIRONMENT && isMultiRelease(entries)) {
      for (int release = 9; release <= JAVA_RELEASE; release++) {
        String prefix = "META-INF/versions/" + release + "/";
        for (String name : List.copyOf(entries.keySet())) {
          if (name.startsWith(prefix)) {
            entries.put(name.substring(prefix.length()), entries.get(name));
          }
        }
      }
    }
    return entries;
  }

  private static boolean isMultiRelease(Map<String, byte[]> entries) throws IOException {
    byte[] manifest = entries.getOrDefault(JarFile.MANIFEST_NAME, new byte[0]);
    return Boolean.parseBoolean(
        new Manifest(new ByteArrayInputStream(manifest))
            .getMainAttributes()
            .getValue(Attributes.Name.MULTI_RELEASE));
  }
}
