package org.zinnia.tierlog.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.JsonErrors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;

/**
 * The JSON file of a record that members exchange: a {@code version}, then the record's components
 * in snake case, with bytes in hexadecimal. Hashes and signatures cover the record's canonical
 * encoding and not this text, so a file may be reformatted.
 *
 * @param label names the kind of file in error messages, such as "genesis file"
 */
public record JsonFormat<T>(String label, Class<T> type, int version, int maxFileBytes) {
  private static final String VERSION_KEY = "version";
  private static final JsonMapper MAPPER = createMapper();

  /**
   * Reads a file, in which an unknown, repeated or missing key is an error. An optional component
   * has {@code @JsonSetter(nulls = Nulls.SET)}.
   *
   * @throws IllegalArgumentException if the content is invalid; the message names the file and key
   */
  public T read(Path file) throws IOException {
    try {
      JsonNode root = MAPPER.readTree(SmallFiles.readBytes(file, label, maxFileBytes));
      JsonNode fileVersion = root.path(VERSION_KEY);
      Checks.checkArgument(
          fileVersion.isInt() && fileVersion.intValue() == version,
          "%s %s: version is %s, expected %d",
          label,
          file,
          fileVersion.isMissingNode() ? "missing" : fileVersion,
          version);
      return MAPPER.treeToValue(((ObjectNode) root).without(VERSION_KEY), type);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          label + " " + file + ": " + JsonErrors.describeError(e), e);
    }
  }

  /** Creates the file, and syncs it and its directory. It never replaces one. */
  public void write(Path file, T value) throws IOException {
    ObjectNode root = MAPPER.createObjectNode().put(VERSION_KEY, version);
    root.setAll(MAPPER.<ObjectNode>valueToTree(value));
    SmallFiles.createFile(file, root.toPrettyString() + "\n");
    SmallFiles.syncParentDirectory(file);
  }

  private static JsonMapper createMapper() {
    SimpleModule module = new SimpleModule();
    addTextType(module, Bytes.class, Bytes::toHex, Bytes::parseHex);
    addTextType(module, Hash.class, Hash::toHex, Hash::parseHex);
    addTextType(module, Address.class, Address::toString, Address::parse);
    return JsonMapper.builder()
        .addModule(module)
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .changeDefaultNullHandling(nulls -> nulls.withValueNulls(Nulls.FAIL, Nulls.FAIL))
        .changeDefaultPropertyInclusion(
            inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .build();
  }

  private static <T> void addTextType(
      SimpleModule module, Class<T> type, Function<T, String> format, Function<String, T> parse) {
    module.addSerializer(
        type,
        new ValueSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator generator, SerializationContext context) {
            generator.writeString(format.apply(value));
          }
        });
    module.addDeserializer(
        type,
        new ValueDeserializer<T>() {
          @Override
          public T deserialize(JsonParser parser, DeserializationContext context) {
            return parse.apply(context.readValue(parser, String.class));
          }
        });
  }
}
