package org.zinnia.tierlog.runtime.jar;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Application;

/**
 * Defines classes from the entries of one jar. They see the JDK and the application interface, and
 * none of the replica's other classes, so a new release cannot change what they compute.
 */
final class JarClassLoader extends ClassLoader {
  private static final String INTERFACE_PREFIX = Application.class.getPackageName() + ".";

  private final Map<String, byte[]> entries;

  JarClassLoader(Map<String, byte[]> entries) {
    super("application", ClassLoader.getPlatformClassLoader());
    this.entries = entries;
    // A replica's JVM options must not decide whether an assertion throws.
    clearAssertionStatus();
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(INTERFACE_PREFIX)) {
      return Application.class.getClassLoader().loadClass(name);
    }
    byte[] content = entries.get(name.replace('.', '/') + ".class");
    if (content == null) {
      throw new ClassNotFoundException(name);
    }
    return defineClass(name, content, 0, content.length);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] content = entries.get(name);
    return content == null ? null : new ByteArrayInputStream(content);
  }
}
