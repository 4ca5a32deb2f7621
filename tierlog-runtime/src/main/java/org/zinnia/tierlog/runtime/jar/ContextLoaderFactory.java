package org.zinnia.tierlog.runtime.jar;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.Schema;

/**
 * Makes every call into a jar with one context class loader. The thread's own depends on the
 * program, and the JDK looks up services there, such as an XML parser.
 */
final class ContextLoaderFactory implements ApplicationFactory {
  /** Restores the thread's context class loader when it is closed. */
  private record Scope(Thread thread, @Nullable ClassLoader previous) implements AutoCloseable {
    static Scope enterLoader(ClassLoader loader) {
      Thread thread = Thread.currentThread();
      Scope scope = new Scope(thread, thread.getContextClassLoader());
      thread.setContextClassLoader(loader);
      ExtendedCharsets.evictHiddenCharsets();
      return scope;
    }

    @Override
    public void close() {
      thread.setContextClassLoader(previous);
    }
  }

  private final ClassLoader loader;
  private final ApplicationFactory factory;

  ContextLoaderFactory(JarClassLoader jarLoader, String className)
      throws ReflectiveOperationException {
    loader = jarLoader.getContextLoader();
    try (var _ = Scope.enterLoader(loader)) {
      factory =
          jarLoader
              .loadClass(className)
              .asSubclass(ApplicationFactory.class)
              .getConstructor()
              .newInstance();
    }
  }

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    try (var _ = Scope.enterLoader(loader)) {
      return new ScopedApplication(factory.createApplication(configuration), loader);
    }
  }

  @Override
  public void checkConfiguration(
      @Nullable ApplicationConfiguration current, ApplicationConfiguration proposed) {
    try (var _ = Scope.enterLoader(loader)) {
      factory.checkConfiguration(current, proposed);
    }
  }

  private record ScopedApplication(Application application, ClassLoader loader)
      implements Application {
    @Override
    public Schema getSchema() {
      try (var _ = Scope.enterLoader(loader)) {
        return application.getSchema();
      }
    }

    @Override
    public void applyConfiguration(BlockContext context) {
      try (var _ = Scope.enterLoader(loader)) {
        application.applyConfiguration(context);
      }
    }

    @Override
    public void prefetchRows(Instruction instruction, Prefetcher prefetcher) {
      try (var _ = Scope.enterLoader(loader)) {
        application.prefetchRows(instruction, prefetcher);
      }
    }

    @Override
    public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
      try (var _ = Scope.enterLoader(loader)) {
        return application.executeInstruction(instruction, context);
      }
    }

    @Override
    public void onRejection(Instruction instruction, OutcomeCode outcome, BlockContext context) {
      try (var _ = Scope.enterLoader(loader)) {
        application.onRejection(instruction, outcome, context);
      }
    }

    @Override
    public void endBlock(BlockContext context) {
      try (var _ = Scope.enterLoader(loader)) {
        application.endBlock(context);
      }
    }
  }
}
