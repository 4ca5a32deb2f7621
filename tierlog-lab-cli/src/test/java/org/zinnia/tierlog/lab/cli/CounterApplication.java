package org.zinnia.tierlog.lab.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;

/**
 * Adds each instruction's first byte to a counter. The jar's resource {@code fault} names what goes
 * wrong once that is {@link #POISON}.
 */
public final class CounterApplication implements Application, ApplicationFactory {
  static final int POISON = 100;
  static final String REFUSED_MEMBER = "refused";
  private static final Table COUNTER = new Table(0, "counter", Long.BYTES);
  private static final OutcomeCode COUNTED = OutcomeCode.createSuccess(0, "counted");
  private static final OutcomeCode RECOUNTED = OutcomeCode.createSuccess(200, "recounted");
  private static final EventType TOTAL = new EventType(0, "total");

  private final String fault;

  public CounterApplication() throws IOException {
    try (InputStream input = CounterApplication.class.getResourceAsStream("/fault")) {
      fault = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  static Path writeJar(Path directory, String fault) throws IOException {
    Path file = directory.resolve(fault + ".jar");
    String className = CounterApplication.class.getName();
    try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(file));
        InputStream classFile =
            CounterApplication.class.getResourceAsStream("CounterApplication.class")) {
      jar.putNextEntry(new ZipEntry(className.replace('.', '/') + ".class"));
      classFile.transferTo(jar);
      jar.putNextEntry(new ZipEntry("META-INF/services/" + ApplicationFactory.class.getName()));
      jar.write((className + "\r\n").getBytes(StandardCharsets.UTF_8));
      jar.putNextEntry(new ZipEntry("fault"));
      jar.write(fault.getBytes(StandardCharsets.UTF_8));
    }
    return file;
  }

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return this;
  }

  @Override
  public void checkConfiguration(
      ApplicationConfiguration current, ApplicationConfiguration proposed) {
    if (proposed.members().getLast().name().equals(REFUSED_MEMBER)) {
      throw new IllegalArgumentException("the jar refuses that member");
    }
  }

  @Override
  public Schema getSchema() {
    return new Schema(
        fault.equals("schema")
            ? List.of(OutcomeCode.createRejection(0, "refused"))
            : List.of(COUNTED, RECOUNTED),
        List.of(TOTAL),
        List.of(COUNTER));
  }

  @Override
  public void applyConfiguration(BlockContext context) {
    if (fault.equals("migration")) {
      context.getState().putLong(COUNTER, 0, -1);
      throw new IllegalStateException("the migration is faulty");
    }
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    long total = context.getState().getLong(COUNTER, 0, 0) + instruction.payload().get();
    context.getState().putLong(COUNTER, 0, total);
    context.emitEvent(instruction.member(), TOTAL, new byte[] {(byte) total});
    List<long[]> retained = new ArrayList<>();
    while (total == POISON && fault.equals("heap")) {
      retained.add(new long[(1 << 20) + retained.size()]);
    }
    while (total == POISON && fault.equals("loop")) {
      LockSupport.parkNanos(1_000_000);
    }
    return fault.equals("none") ? RECOUNTED : COUNTED;
  }

  @Override
  public void endBlock(BlockContext context) {
    if (fault.equals("hook") && context.getState().getLong(COUNTER, 0, 0) == POISON) {
      throw new AssertionError("the hook is faulty");
    }
  }
}
