package org.zinnia.tierlog.runtime.jar;

import java.net.URL;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The libraries on a replica's class path, which are the commands' without the gateway's. */
public final class ReplicaLibraries {
  /**
   * Has only a replica's libraries, in any program. It is a jar's context class loader under
   * protocol version 4, because replicas executed that history with their own class path.
   */
  static final ClassLoader CLASS_LOADER = new FilteringLoader();

  private static final Pattern GATEWAY_LIBRARY =
      Pattern.compile(
          "(^|/)(pw-iso20022|pw-swift-core|rocksdbjni|jetty|jaxb|woodstox)-[^/]*\\.jar(!|$)");

  private ReplicaLibraries() {}

  /** {@code location} is the path of a jar, or the URL of one of its entries. */
  public static boolean isInGatewayLibrary(String location) {
    return GATEWAY_LIBRARY.matcher(location).find();
  }

  /** The host's loader is its parent, since a service look-up finds modules through the parents. */
  private static final class FilteringLoader extends ClassLoader {
    FilteringLoader() {
      super(ReplicaLibraries.class.getClassLoader());
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
      URL location = super.getResource(name.replace('.', '/') + ".class");
      if (location != null && isInGatewayLibrary(location.toString())) {
        throw new ClassNotFoundException(name);
      }
      return super.loadClass(name, resolve);
    }

    @Override
    public @Nullable URL getResource(String name) {
      return listResources(name).stream().findFirst().orElse(null);
    }

    @Override
    public Enumeration<URL> getResources(String name) {
      return Collections.enumeration(listResources(name));
    }

    private List<URL> listResources(String name) {
      return getParent()
          .resources(name)
          .filter(url -> !isInGatewayLibrary(url.toString()))
          .toList();
    }
  }
}
