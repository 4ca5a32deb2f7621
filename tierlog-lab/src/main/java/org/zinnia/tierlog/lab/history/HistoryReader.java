package org.zinnia.tierlog.lab.history;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.fault.FaultAction;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.json.JsonErrors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Parses a history one line at a time. Unknown fields are ignored. */
public final class HistoryReader {
  private static final int MAX_READERS = 1 << 16;
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  private final int memberCount;

  public HistoryReader(int memberCount) {
    this.memberCount = memberCount;
  }

  /**
   * Passes each event and its line number to {@code consumer}.
   *
   * @throws IllegalArgumentException naming the line, if it is malformed or the consumer rejects it
   */
  public void readEvents(Path file, ObjLongConsumer<HistoryEvent> consumer) throws IOException {
    Checks.checkArgument(!Files.isDirectory(file), "%s is a directory, expected a history", file);
    try (InputStream input = Files.newInputStream(file);
        JsonParser parser = MAPPER.createParser(input)) {
      long line = 0;
      try {
        while (parser.nextToken() != null) {
          line = parser.currentTokenLocation().getLineNr();
          consumer.accept(parseEvent(MAPPER.readTree(parser)), line);
          line = 0;
        }
      } catch (JacksonException e) {
        long errorLine = line > 0 ? line : parser.currentLocation().getLineNr();
        throw new IllegalArgumentException(
            file + " line " + errorLine + ": invalid JSON: " + JsonErrors.describeCause(e), e);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(file + " line " + line + ": " + e.getMessage(), e);
      }
    }
  }

  private HistoryEvent parseEvent(JsonNode node) {
    Checks.checkArgument(node.isObject(), "expected one JSON object per line");
    String operation = getString(node, "op");
    return switch (operation) {
      case "submit" -> parseSubmit(node);
      case "read" -> parseRead(node);
      case "fault" -> parseFault(node);
      case "epoch" -> parseEpochStart(node);
      default ->
          throw new IllegalArgumentException(
              "op is " + node.get("op") + ", expected submit, read, fault or epoch");
    };
  }

  private HistoryEvent parseSubmit(JsonNode node) {
    int member = (int) getNumber(node, "member", 0, memberCount - 1);
    long sentUs = getCounter(node, "sent_us");
    HistoryEvent.Completion completion = null;
    if (node.hasNonNull("index") || node.hasNonNull("completed_us")) {
      completion =
          new HistoryEvent.Completion(
              getNumber(node, "completed_us", sentUs, Limits.MAX_COUNTER),
              getCounter(node, "index"));
    }
    InstructionId id = null;
    if (completion != null || node.hasNonNull("stream") || node.hasNonNull("sequence")) {
      int stream = (int) getNumber(node, "stream", 0, Limits.MAX_STREAMS_PER_MEMBER - 1);
      id = new InstructionId(member, stream, getCounter(node, "sequence"));
    }
    return new HistoryEvent.Submit(
        member,
        getNumber(node, "key", Long.MIN_VALUE, Long.MAX_VALUE),
        id,
        getPayloadHash(node),
        getCounter(node, "scheduled_us"),
        sentUs,
        completion);
  }

  private HistoryEvent parseRead(JsonNode node) {
    long sentUs = getCounter(node, "sent_us");
    return new HistoryEvent.Read(
        (int) getNumber(node, "reader", 0, MAX_READERS - 1),
        (int) getNumber(node, "replica", 0, memberCount - 1),
        sentUs,
        getNumber(node, "completed_us", sentUs, Limits.MAX_COUNTER),
        getCounter(node, "log_size"),
        node.hasNonNull("index") || node.hasNonNull("payload_sha256")
            ? new HistoryEvent.ReadEntry(getCounter(node, "index"), getPayloadHash(node))
            : null);
  }

  private HistoryEvent parseEpochStart(JsonNode node) {
    JsonNode committees = node.path("committees");
    if (!committees.isArray() || committees.isEmpty()) {
      throw describeMismatch("committees", committees, "a non-empty list of committees");
    }
    return new HistoryEvent.EpochStart(
        getNumber(node, "epoch", 1, Limits.MAX_COUNTER),
        getCounter(node, "start_us"),
        committees.valueStream().map(committee -> parseMembers("committee", committee)).toList());
  }

  private List<Integer> parseMembers(String name, JsonNode list) {
    if (!list.isArray()) {
      throw describeMismatch(name, list, "a list of members");
    }
    return list.valueStream()
        .map(value -> (int) parseNumber("member", value, 0, memberCount - 1))
        .toList();
  }

  private HistoryEvent parseFault(JsonNode node) {
    List<Integer> members = parseMembers("members", node.path("members"));
    long startUs = getCounter(node, "start_us");
    @Nullable Long endUs =
        node.hasNonNull("end_us") ? getNumber(node, "end_us", startUs, Limits.MAX_COUNTER) : null;
    return new HistoryEvent.Fault(
        FaultAction.parse(getString(node, "action")), members, startUs, endUs);
  }

  private static Hash getPayloadHash(JsonNode node) {
    String hex = getString(node, "payload_sha256");
    if (hex.length() != 2 * Hash.BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw describeMismatch(
          "payload_sha256", node.path("payload_sha256"), "64 hexadecimal digits");
    }
    return Hash.parseHex(hex);
  }

  private static String getString(JsonNode node, String name) {
    JsonNode value = node.path(name);
    if (!value.isString()) {
      throw describeMismatch(name, value, "a string");
    }
    return value.stringValue();
  }

  private static long getCounter(JsonNode node, String name) {
    return getNumber(node, name, 0, Limits.MAX_COUNTER);
  }

  private static long getNumber(JsonNode node, String name, long minimum, long maximum) {
    return parseNumber(name, node.path(name), minimum, maximum);
  }

  private static long parseNumber(String name, JsonNode value, long minimum, long maximum) {
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw describeMismatch(name, value, "an integer");
    }
    Checks.checkRange(name, value.longValue(), minimum, maximum);
    return value.longValue();
  }

  private static IllegalArgumentException describeMismatch(
      String name, JsonNode value, String expected) {
    return new IllegalArgumentException(
        name
            + " is "
            + (value.isMissingNode() ? "missing" : value.toString())
            + ", expected "
            + expected);
  }
}
