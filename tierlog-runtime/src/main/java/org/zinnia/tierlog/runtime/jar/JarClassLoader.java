package org.zinnia.tierlog.runtime.jar;

import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/**
 * Defines classes from the entries of one jar. They see the JDK and the application interface, and
 * none of the replica's other classes, so a new release cannot change what they compute.
 */
final class JarClassLoader extends ClassLoader {
  /** The modules besides Java SE that a jar sees. The tarball's runtime must have each. */
  static final Set<String> JDK_MODULES =
      Set.of("jdk.httpserver", "jdk.jfr", "jdk.management", "jdk.net", "jdk.unsupported");

  private static final String INTERFACE_PREFIX = Application.class.getPackageName() + ".";

  private final Map<String, byte[]> entries;
  private final boolean hasFixedEnvironment;

  JarClassLoader(Map<String, byte[]> entries, int protocolVersion) {
    super("application", ClassLoader.getPlatformClassLoader());
    this.entries = entries;
    this.hasFixedEnvironment = protocolVersion >= ProtocolVersion.JAR_ENVIRONMENT;
    // A replica's JVM options must not decide whether an assertion throws.
    clearAssertionStatus();
  }

  /** Returns the loader in which the JDK and the jar's libraries look up services. */
  ClassLoader getContextLoader() {
    return hasFixedEnvironment ? this : ReplicaLibraries.CLASS_LOADER;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = super.loadClass(name, resolve);
      return hasFixedEnvironment && isOptional(loaded.getModule()) ? findClass(name) : loaded;
    }
  }

  private static boolean isOptional(Module module) {
    return ModuleLayer.boot().equals(module.getLayer())
        && (module.getName().startsWith("java.")
            ? module.getName().equals("java.smartcardio")
            : !JDK_MODULES.contains(module.getName()));
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (hasFixedEnvironment && name.equals(PortableLocales.class.getName())) {
      return PortableLocales.class;
    }
    if (name.startsWith(INTERFACE_PREFIX)) {
      return Application.class.getClassLoader().loadClass(name);
    }
    byte[] content = entries.get(name.replace('.', '/') + ".class");
    if (content == null) {
      throw new ClassNotFoundException(name);
    }
    try {
      content = hasFixedEnvironment ? LocaleRewriter.rewriteClass(content) : content;
    } catch (IllegalArgumentException e) {
      throw new LinkageError("the jar's class " + name + " is invalid", e);
    }
    return defineClass(name, content, 0, content.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] content = entries.get(name);
    return content == null ? null : new ByteArrayInputStream(content);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    if (!hasFixedEnvironment || !entries.containsKey(name)) {
      return null;
    }
    try {
      return URL.of(new URI(getName(), null, "/" + name, null), new EntryHandler());
    } catch (URISyntaxException | MalformedURLException e) {
      throw new IllegalArgumentException("the jar's entry " + name + " has no URL", e);
    }
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(Stream.ofNullable(findResource(name)).toList());
  }

  /** Reads from memory, since the jar's file may change or disappear. */
  private final class EntryHandler extends URLStreamHandler {
    @Override
    protected URLConnection openConnection(URL entryUrl) {
      return new URLConnection(entryUrl) {
        @Override
        public void connect() {}

        @Override
        public InputStream getInputStream() throws IOException {
          InputStream content =
              getResourceAsStream(URI.create(url.toString()).getPath().substring(1));
          if (content == null) {
            throw new FileNotFoundException(url.toString());
          }
          return content;
        }
      };
    }
  }
}
