package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

/** Stores every instruction that it receives under its index. It can follow the ledger. */
public final class RecordingApplication implements Application, ApplicationFactory {
  /** An instruction of only this byte stops execution. */
  static final byte STOPPING_BYTE = 0x7f;

  private static final Table RECORDS = new Table(100, "records", Long.BYTES);
  private static final OutcomeCode RECORDED = OutcomeCode.createSuccess(100, "recorded");
  private static final EventType COPY = new EventType(100, "copy");

  static Path writeJar(Path directory) throws IOException {
    return writeJar(directory, "first");
  }

  /** Each {@code version} gives the jar another hash. */
  static Path writeJar(Path directory, String version) throws IOException {
    Path file = directory.resolve("recording-" + version + ".jar");
    String className = RecordingApplication.class.getName();
    try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(file));
        InputStream classFile =
            RecordingApplication.class.getResourceAsStream("RecordingApplication.class")) {
      jar.putNextEntry(new ZipEntry(className.replace('.', '/') + ".class"));
      classFile.transferTo(jar);
      jar.setComment(version);
      jar.putNextEntry(new ZipEntry("META-INF/services/" + ApplicationFactory.class.getName()));
      jar.write(className.getBytes(StandardCharsets.UTF_8));
    }
    return file;
  }

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return this;
  }

  @Override
  public Schema getSchema() {
    return new Schema(List.of(RECORDED), List.of(COPY), List.of(RECORDS));
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    byte[] payload = new byte[instruction.payload().limit()];
    instruction.payload().get(0, payload);
    if (payload.length == 1 && payload[0] == STOPPING_BYTE) {
      throw new AssertionError("the instruction stops execution");
    }
    context
        .getState()
        .putValue(
            RECORDS, ByteBuffer.allocate(Long.BYTES).putLong(instruction.index()).array(), payload);
    context.emitEvent(instruction.member(), COPY, payload);
    return RECORDED;
  }
}
