package org.zinnia.tierlog.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * The JSON of the HTTP API: snake_case fields, bytes in Base64, and no guessing. An unknown or
 * repeated field and a fractional amount are errors.
 */
final class ApiJson {
  /**
   * Above that of the largest valid request, 1,000 instructions of 64 legs with 10 tokens each.
   * Short tokens take far more memory than bytes.
   */
  private static final int MAX_TOKEN_COUNT = 700_000;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .addModule(
              new SimpleModule()
                  .addSerializer(AccountId.class, ToStringSerializer.instance)
                  .addSerializer(InstructionId.class, ToStringSerializer.instance)
                  .addSerializer(OutcomeCode.class, new OutcomeSerializer())
                  .addSerializer(Bytes.class, new BytesSerializer())
                  .addDeserializer(Bytes.class, new BytesDeserializer()))
          .build();

  private ApiJson() {}

  /** Returns {@code value} on one line, with the line feed. */
  static byte[] encodeLine(Object value) {
    byte[] json = MAPPER.writeValueAsBytes(value);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }

  /** Throws {@link IllegalArgumentException}, naming the field, unless the body has that type. */
  static <T> T decodeBody(byte[] body, Class<T> type) {
    try {
      T value = MAPPER.readValue(body, type);
      Checks.checkArgument(value != null, "the body is null, expected a JSON object");
      return value;
    } catch (UnrecognizedPropertyException e) {
      throw new IllegalArgumentException(
          formatPath(e) + " is unknown, expected one of " + e.getKnownPropertyIds(), e);
    } catch (DatabindException e) {
      throw new IllegalArgumentException(
          e.getPath().isEmpty()
              ? "the body is not one JSON object"
              : formatPath(e) + " has the wrong JSON type or format",
          e);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static String formatPath(JacksonException failure) {
    return failure.getPath().stream()
        .map(
            step ->
                step.getPropertyName() == null
                    ? "[" + step.getIndex() + "]"
                    : "." + step.getPropertyName())
        .collect(Collectors.joining())
        .replaceFirst("^\\.", "field ");
  }

  private static final class OutcomeSerializer extends ValueSerializer<OutcomeCode> {
    @Override
    public void serialize(
        OutcomeCode value, JsonGenerator generator, SerializationContext context) {
      generator.writeString(value.name());
    }
  }

  private static final class BytesSerializer extends ValueSerializer<Bytes> {
    @Override
    public void serialize(Bytes value, JsonGenerator generator, SerializationContext context) {
      generator.writeBinary(value.toArray());
    }
  }

  private static final class BytesDeserializer extends ValueDeserializer<Bytes> {
    @Override
    public Bytes deserialize(JsonParser parser, DeserializationContext context) {
      return Bytes.wrap(context.readValue(parser, byte[].class));
    }
  }
}
