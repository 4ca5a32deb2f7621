package org.zinnia.tierlog.runtime.jar;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.charset.Charset;
import java.nio.charset.spi.CharsetProvider;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;

/**
 * The charsets of the module {@code jdk.charsets}. From protocol version 5 on, a jar finds them on
 * every runtime. The tarball that executed version 4 lacked them, so this one hides them from calls
 * under that version. Other runtimes are left as they are.
 */
final class ExtendedCharsets {
  private static final String MODULE_NAME = "jdk.charsets";

  /** The tarball's runtime sets the property, and gives access to the internals of its one JDK. */
  private static final boolean IS_TARBALL = Boolean.getBoolean("tierlog.tarball");

  /** Whether the JDK's cache of its last two look-ups may hold an extended charset. */
  private static volatile boolean mayBeCached = true;

  private static boolean isFilterInstalled;

  private ExtendedCharsets() {}

  static void checkAvailable() {
    Checks.checkArgument(
        ModuleLayer.boot().findModule(MODULE_NAME).isPresent(),
        "this Java runtime lacks the module %s, which an application jar needs; use the tarball's runtime or a whole JDK",
        MODULE_NAME);
  }

  /** Must precede the first call into a jar under version 4. */
  static synchronized void installFilter() throws ReflectiveOperationException {
    if (IS_TARBALL && !isFilterInstalled) {
      // The XML serializer lists the charsets once, which must not happen while they are hidden.
      Class.forName("com.sun.org.apache.xml.internal.serializer.Encodings");
      Field field =
          Class.forName("java.nio.charset.Charset$ExtendedProviderHolder")
              .getDeclaredField("extendedProviders");
      field.setAccessible(true);
      CharsetProvider[] providers = (CharsetProvider[]) field.get(null);
      Arrays.setAll(providers, index -> new FilteringProvider(providers[index]));
      // After a miss there, the JDK would find the same module as a service.
      Object catalog =
          Class.forName("jdk.internal.module.ServicesCatalog")
              .getMethod("getServicesCatalog", ClassLoader.class)
              .invoke(null, ClassLoader.getPlatformClassLoader());
      Method findServices = catalog.getClass().getMethod("findServices", String.class);
      ((List<?>) findServices.invoke(catalog, CharsetProvider.class.getName())).clear();
      isFilterInstalled = true;
    }
  }

  /** Must follow each change of the thread's context class loader to that of a jar. */
  static void evictHiddenCharsets() {
    if (IS_TARBALL && mayBeCached && isHidden()) {
      mayBeCached = false;
      List.of("UTF-8", "US-ASCII").forEach(Charset::isSupported);
    }
  }

  private static boolean isHidden() {
    return ReplicaLibraries.CLASS_LOADER.equals(Thread.currentThread().getContextClassLoader());
  }

  private static final class FilteringProvider extends CharsetProvider {
    private final CharsetProvider delegate;

    FilteringProvider(CharsetProvider delegate) {
      this.delegate = delegate;
    }

    @Override
    public Iterator<Charset> charsets() {
      return isHidden() ? Collections.emptyIterator() : delegate.charsets();
    }

    @Override
    public @Nullable Charset charsetForName(String charsetName) {
      if (isHidden()) {
        return null;
      }
      mayBeCached = true;
      return delegate.charsetForName(charsetName);
    }
  }
}
