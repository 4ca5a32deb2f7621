package org.zinnia.tierlog.client;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.JsonErrors;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON that all {@link ProofFile proof files} share. */
final class ProofJson {
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private ProofJson() {}

  /** Parses a file; {@code kind} names it in error messages. */
  static <T> T readFile(Path file, String kind, Function<JsonNode, T> parser) throws IOException {
    byte[] json = SmallFiles.readBytes(file, kind, MAX_FILE_BYTES);
    try {
      return parser.apply(parseTree(json));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(kind + " " + file + ": " + e.getMessage(), e);
    }
  }

  static JsonNode parseTree(byte[] json) {
    try {
      return MAPPER.readTree(json);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid JSON: " + JsonErrors.describeError(e), e);
    }
  }

  static void checkFormat(JsonNode root, String expected) {
    String format = parseField(root, "format", JsonNode::stringValue);
    Checks.checkArgument(
        format.equals(expected), "format is \"%s\", expected \"%s\"", format, expected);
  }

  /** A reader would take any further field for something that the verifier has checked. */
  static void checkFieldCount(JsonNode root, int fieldCount, String format) {
    Checks.checkArgument(
        root.size() == fieldCount,
        "the fields are %s, expected only the %d of %s",
        root.propertyNames(),
        fieldCount,
        format);
  }

  static <T> T parseField(JsonNode root, String name, Function<JsonNode, T> parser) {
    Checks.checkArgument(root.hasNonNull(name), "field %s is missing", name);
    try {
      return parser.apply(root.get(name));
    } catch (JacksonException e) {
      throw new IllegalArgumentException("field " + name + " has the wrong JSON type or range", e);
    } catch (DecodeException | IllegalArgumentException e) {
      throw new IllegalArgumentException("field " + name + ": " + e.getMessage(), e);
    }
  }

  static <T> T decodeField(JsonNode root, String name, Function<Decoder, T> reader) {
    return parseField(root, name, node -> decodeHex(node, reader));
  }

  static List<OrderCertificate> decodeBoundaries(JsonNode root) {
    return parseField(
        root,
        "epoch_boundaries",
        array -> {
          Checks.checkArgument(array.isArray(), "expected an array");
          return array
              .valueStream()
              .map(node -> decodeHex(node, OrderCertificate::decode))
              .toList();
        });
  }

  /** Returns an object with the fields that open every file. */
  static ObjectNode startDocument(String format, Hash clusterId) {
    return MAPPER.createObjectNode().put("format", format).put("cluster_id", clusterId.toHex());
  }

  /** Adds the field that ends every file, and returns the text. */
  static String finishDocument(ObjectNode root, List<OrderCertificate> epochBoundaries) {
    ArrayNode boundaries = root.putArray("epoch_boundaries");
    epochBoundaries.forEach(boundary -> boundaries.add(boundary.toBytes().toHex()));
    return root.toPrettyString() + "\n";
  }

  private static <T> T decodeHex(JsonNode node, Function<Decoder, T> reader) {
    Checks.checkArgument(node.isString(), "expected a hexadecimal string");
    return Decoder.decodeAll(Bytes.parseHex(node.stringValue()), reader);
  }
}
