package org.zinnia.tierlog.runtime.jar;

import java.util.List;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;

/** Accepts an instruction if the JDK's service look-ups would search its own class loader. */
public final class LoaderProbe implements Application, ApplicationFactory {
  private static final OutcomeCode OWN_LOADER = OutcomeCode.createSuccess(0, "own_loader");
  private static final OutcomeCode HOST_LOADER = OutcomeCode.createSuccess(1, "host_loader");

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return this;
  }

  @Override
  public Schema getSchema() {
    return new Schema(List.of(OWN_LOADER, HOST_LOADER), List.of(), List.of());
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    return getClass().getClassLoader().equals(Thread.currentThread().getContextClassLoader())
        ? OWN_LOADER
        : HOST_LOADER;
  }
}
