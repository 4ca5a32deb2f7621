package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;

class PinnedJarTest {
  @TempDir private Path directory;

  /** Needs a module that a jar sees only under version 4. */
  public static final class SmartCardRules implements ApplicationFactory, Application {
    private static final OutcomeCode ACCEPTED = OutcomeCode.createSuccess(100, "accepted");

    @Override
    public Application createApplication(ApplicationConfiguration configuration) {
      try {
        Class.forName("javax.smartcardio.Card");
      } catch (ClassNotFoundException e) {
        throw new IllegalArgumentException("the rules need " + e.getMessage(), e);
      }
      return this;
    }

    @Override
    public Schema getSchema() {
      return new Schema(List.of(ACCEPTED), List.of(), List.of());
    }

    @Override
    public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
      return ACCEPTED;
    }
  }

  /** Bug 1240. */
  @Test
  void versionUnderWhichThePinnedJarCannotRunIsRefusedBeforeSigning() throws Exception {
    try (GovernanceCluster cluster = new GovernanceCluster(directory, 4)) {
      cluster.applyChanges("--application " + writeJar());

      assertThatThrownBy(() -> cluster.applyChanges("--protocol-version 5"))
          .hasMessageContaining("the rules need javax.smartcardio.Card");
    }
  }

  private Path writeJar() throws IOException {
    Path file = directory.resolve("rules.jar");
    String entryName = SmartCardRules.class.getName().replace('.', '/') + ".class";
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(file));
        InputStream classFile = SmartCardRules.class.getResourceAsStream("/" + entryName)) {
      output.putNextEntry(new ZipEntry(entryName));
      classFile.transferTo(output);
      output.putNextEntry(new ZipEntry("META-INF/services/" + ApplicationFactory.class.getName()));
      output.write(SmartCardRules.class.getName().getBytes(StandardCharsets.UTF_8));
    }
    return file;
  }
}
