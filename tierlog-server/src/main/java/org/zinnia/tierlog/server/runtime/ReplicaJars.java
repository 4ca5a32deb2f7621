package org.zinnia.tierlog.server.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.zinnia.tierlog.runtime.jar.ReplicaLibraries;

/**
 * Prepares the jars of an installation or a lab, so that a replica does not repeat that work at
 * each start. See journal/fast-start.md.
 */
public final class ReplicaJars {
  /** The ahead-of-time cache omits the classes of a signed jar. */
  private static final Pattern SIGNATURE_ENTRY = Pattern.compile("META-INF/[^/]+\\.(SF|RSA|DSA)");

  /** The JDK instantiates every listed provider while it looks for one of its own. */
  private static final String PROVIDER_ENTRY = "META-INF/services/java.security.Provider";

  private static final Pattern NATIVE_LIBRARY_ENTRY =
      Pattern.compile(".*/lib(amazonCorrettoCryptoProvider|netty_\\w+_x86_64)\\.so");

  private ReplicaJars() {}

  /** Prepares the jars that the arguments name. */
  public static void main(String[] arguments) throws IOException {
    for (String jar : arguments) {
      prepareJar(Path.of(jar));
    }
  }

  /**
   * Returns this JVM's class path, without the large libraries that only a gateway uses. A service
   * look-up opens every jar, and the JVM keeps each one's directory in the heap.
   */
  public static List<Path> listClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .filter(entry -> !entry.isEmpty())
        .map(Path::of)
        .filter(Files::exists)
        .filter(entry -> !ReplicaLibraries.isInGatewayLibrary(entry.toString()))
        .toList();
  }

  /** Extracts the native libraries of {@code jar} beside it, and removes its signature in place. */
  public static void prepareJar(Path jar) throws IOException {
    List<String> names;
    try (ZipFile zip = new ZipFile(jar.toFile())) {
      names = zip.stream().map(ZipEntry::getName).filter(name -> !name.endsWith(".class")).toList();
    }
    try (FileSystem contents = FileSystems.newFileSystem(jar)) {
      for (String name : names) {
        Path entry = contents.getPath(name);
        if (NATIVE_LIBRARY_ENTRY.matcher(name).matches()) {
          Path library = jar.resolveSibling(entry.getFileName().toString());
          Files.copy(entry, library, StandardCopyOption.REPLACE_EXISTING);
        } else if (SIGNATURE_ENTRY.matcher(name).matches() || name.equals(PROVIDER_ENTRY)) {
          Files.delete(entry);
        }
      }
    }
  }

  /** Returns the JVM options for {@code jars}, and for their native libraries if extracted. */
  public static List<String> createOptions(List<Path> jars) {
    String classPath =
        jars.stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator, "--class-path=", ""));
    Path library = jars.getFirst().resolveSibling("libamazonCorrettoCryptoProvider.so");
    return Files.exists(library)
        ? List.of(
            classPath,
            "-Djava.library.path=" + library.toAbsolutePath().getParent(),
            "-Dcom.amazon.corretto.crypto.provider.useExternalLib=true")
        : List.of(classPath);
  }
}
