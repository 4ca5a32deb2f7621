package org.zinnia.tierlog.runtime.jar;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.NumberFormat;
import java.time.format.DecimalStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.ResourceBundle;
import java.util.ServiceLoader;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.transform.OutputKeys;
import javax.xml.transform.Transformer;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.stream.StreamResult;
import javax.xml.transform.stream.StreamSource;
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

  private static boolean canParseXml(String encoding) {
    byte[] document =
        ("<?xml version='1.0' encoding='" + encoding + "'?><a/>")
            .getBytes(StandardCharsets.US_ASCII);
    try {
      return XMLInputFactory.newDefaultFactory()
              .createXMLStreamReader(new ByteArrayInputStream(document))
              .nextTag()
          > 0;
    } catch (XMLStreamException _) {
      return false;
    }
  }

  private static boolean canWriteXml(String encoding) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      Transformer transformer = TransformerFactory.newDefaultInstance().newTransformer();
      transformer.setOutputProperty(OutputKeys.ENCODING, encoding);
      transformer.transform(
          new StreamSource(new StringReader("<a>\u0e01</a>")), new StreamResult(output));
    } catch (TransformerException _) {
      return false;
    }
    return output.toString(StandardCharsets.ISO_8859_1).contains(encoding);
  }

  @SuppressWarnings("deprecation")
  private boolean isFound(String kind, String name) throws ClassNotFoundException, IOException {
    return switch (kind) {
      case "class" -> Class.forName(name).getName().equals(name);
      case "service" -> ServiceLoader.load(Class.forName(name)).findFirst().isPresent();
      case "own-service" ->
          ServiceLoader.load(Class.forName(name), getClass().getClassLoader())
              .findFirst()
              .isPresent();
      case "charset" -> Charset.isSupported(name);
      case "xml-input" -> canParseXml(name);
      case "xml-output" -> canWriteXml(name);
      case "locale-of" -> Locale.of(name) != null;
      case "locale-tag" -> Locale.forLanguageTag(name) != null;
      case "locale-new" -> new Locale(name.isEmpty() ? "" : name, "", "").getVariant().isEmpty();
      case "locale-builder" -> new Locale.Builder().setLanguage(name).build() != null;
      case "locale-reference" -> Optional.of(name).map(Locale::forLanguageTag).isPresent();
      case "locale-constructor" -> Optional.of(name).map(Locale::new).isPresent();
      case "locale-field" -> (name.equals("en") ? Locale.ENGLISH : Locale.GERMAN) != null;
      case "locale-count" ->
          NumberFormat.getAvailableLocales().length == Integer.parseInt(name)
              && DecimalStyle.getAvailableLocales().size() == Integer.parseInt(name)
              && Locale.availableLocales().count() == Integer.parseInt(name);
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
