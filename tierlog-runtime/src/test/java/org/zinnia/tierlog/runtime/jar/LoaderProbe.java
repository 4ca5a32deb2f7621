package org.zinnia.tierlog.runtime.jar;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.ResourceBundle;
import java.util.ServiceLoader;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;

/** Reports whether it finds what an instruction of the form {@code KIND NAME} names. */
public final class LoaderProbe implements Application, ApplicationFactory {
  private static final OutcomeCode FOUND = OutcomeCode.createSuccess(0, "found");
  private static final OutcomeCode ABSENT = OutcomeCode.createSuccess(1, "absent");

  @Override
  public Application createApplication(ApplicationConfiguration configuration) {
    return this;
  }

  @Override
  public Schema getSchema() {
    return new Schema(List.of(FOUND, ABSENT), List.of(), List.of());
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    String[] words = StandardCharsets.UTF_8.decode(instruction.payload()).toString().split(" ", 2);
    try {
      return isFound(words[0], words[1]) ? FOUND : ABSENT;
    } catch (ClassNotFoundException _) {
      return ABSENT;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isFound(String kind, String name) throws ClassNotFoundException, IOException {
    return switch (kind) {
      case "class" -> Class.forName(name).getName().equals(name);
      case "service" -> ServiceLoader.load(Class.forName(name)).findFirst().isPresent();
      case "own-service" ->
          ServiceLoader.load(Class.forName(name), getClass().getClassLoader())
              .findFirst()
              .isPresent();
      case "charset" -> Charset.isSupported(name);
      case "bundle" -> ResourceBundle.getBundle(name, Locale.ROOT).containsKey("key");
      case "context-resource" ->
          Thread.currentThread().getContextClassLoader().getResource(name) != null;
      default -> {
        URL url = getClass().getResource(name);
        if (url == null) {
          yield false;
        }
        try (InputStream content = url.openStream()) {
          yield content.read() == '1';
        }
      }
    };
  }
}
