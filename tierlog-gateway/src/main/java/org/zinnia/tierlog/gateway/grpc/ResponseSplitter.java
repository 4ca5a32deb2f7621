package org.zinnia.tierlog.gateway.grpc;

import com.google.common.base.Splitter;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.api.LogFeeds;
import org.zinnia.tierlog.gateway.v1.FollowIncomingPaymentsResponse;
import org.zinnia.tierlog.gateway.v1.FollowLogResponse;
import org.zinnia.tierlog.gateway.v1.FollowStatementLinesResponse;
import org.zinnia.tierlog.gateway.v1.ReadEventsResponse;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.state.FeedCursor;

/** Splits streamed responses into messages that a client with gRPC's default limit accepts. */
final class ResponseSplitter {
  /** The default limit of gRPC's clients. */
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** A larger message has one element, or exceeds this only by the lines of one index. */
  private static final int MAX_PART_BYTES = 1 << 20;

  /** Leaves room for the message's other fields. */
  private static final int MAX_ELEMENT_BYTES = MAX_MESSAGE_BYTES - 128;

  /**
   * An expiry's line has under 128 B, so these fit into a message after {@link #MAX_PART_BYTES}.
   */
  private static final int MAX_UNSPLIT_LINES = 20_000;

  private ResponseSplitter() {}

  /** A client would fail a larger {@code response} with RESOURCE_EXHAUSTED, which means "retry". */
  static <R extends Message> R checkUnarySize(R response, String streamingMethod) {
    Checks.checkArgument(
        response.getSerializedSize() <= MAX_MESSAGE_BYTES,
        "the response has %d bytes, expected at most %d; send the same request to %s",
        response.getSerializedSize(),
        MAX_MESSAGE_BYTES,
        streamingMethod);
    return response;
  }

  /** {@code text} must be ASCII, as a proof file is. */
  static Iterable<String> splitText(String text) {
    return Splitter.fixedLength(MAX_PART_BYTES).split(text);
  }

  static List<FollowLogResponse> splitEntries(FollowLogResponse page) {
    List<FollowLogResponse> parts = splitMessage(page, FollowLogResponse.class);
    for (int i = 1; i < parts.size(); i++) {
      long nextIndex = parts.get(i).getEntries(0).getIndex();
      parts.set(
          i - 1,
          parts.get(i - 1).toBuilder()
              .setNextIndex(nextIndex)
              .setNextCursor(moveCursor(page.getNextCursor(), nextIndex))
              .build());
    }
    return parts;
  }

  /** Omits an attachment that inflates beyond any message that a gateway takes from a caller. */
  static List<FollowIncomingPaymentsResponse> splitPayments(FollowIncomingPaymentsResponse page) {
    FollowIncomingPaymentsResponse.Builder bounded = page.toBuilder();
    for (int i = 0; i < page.getPaymentsCount(); i++) {
      if (page.getPayments(i).getSerializedSize() > MAX_ELEMENT_BYTES) {
        bounded.getPaymentsBuilder(i).getPaymentBuilder().clearAttachment();
      }
    }
    // A feed resumes at an index, so the legs of one instruction must arrive together.
    var parts =
        splitMessage(
            bounded.build(),
            FollowIncomingPaymentsResponse.class,
            offset ->
                page.getPayments(offset).getIndex() != page.getPayments(offset - 1).getIndex());
    for (int i = 1; i < parts.size(); i++) {
      long nextIndex = parts.get(i).getPayments(0).getIndex();
      parts.set(
          i - 1,
          parts.get(i - 1).toBuilder()
              .setNextIndex(nextIndex)
              .setNextCursor(moveCursor(page.getNextCursor(), nextIndex))
              .build());
    }
    return parts;
  }

  /**
   * The lines that share an index arrive together, so that a feed also resumes at {@code
   * next_index}. Only expiries can exceed a message, and are then split at their own cursors.
   */
  static List<FollowStatementLinesResponse> splitLines(LogFeeds.LinePage page) {
    List<LogFeeds.FeedLine> lines = page.lines();
    Map<Long, Long> lineCounts =
        lines.stream()
            .collect(Collectors.groupingBy(line -> line.line().index(), Collectors.counting()));
    IntFunction<@Nullable FeedCursor> findCursor =
        offset -> {
          long index = lines.get(offset).line().index();
          if (index != lines.get(offset - 1).line().index()) {
            return FeedCursor.parse(page.nextCursor()).moveToIndex(index);
          }
          return lineCounts.getOrDefault(index, 0L) > MAX_UNSPLIT_LINES
              ? lines.get(offset).expiryCursor()
              : null;
        };
    var parts =
        splitMessage(
            Messages.encodeLines(page),
            FollowStatementLinesResponse.class,
            offset -> findCursor.apply(offset) != null);
    int lineCount = 0;
    for (int i = 0; i < parts.size() - 1; i++) {
      lineCount += parts.get(i).getLinesCount();
      FeedCursor next = Objects.requireNonNull(findCursor.apply(lineCount));
      parts.set(
          i,
          parts.get(i).toBuilder()
              .setNextIndex(next.firstIndex())
              .setNextCursor(next.toString())
              .build());
    }
    return parts;
  }

  /** The page's cursor follows all of its events, so only the last part has it. */
  static List<ReadEventsResponse> splitEvents(ReadEventsResponse page) {
    List<ReadEventsResponse> parts = splitMessage(page, ReadEventsResponse.class);
    for (int i = 0; i < parts.size() - 1; i++) {
      parts.set(i, parts.get(i).toBuilder().clearNextCursor().build());
    }
    return parts;
  }

  private static String moveCursor(String cursor, long index) {
    return FeedCursor.parse(cursor).moveToIndex(index).toString();
  }

  /** Each part has all singular fields of {@code message}, and the next elements of its lists. */
  static <R extends Message> List<R> splitMessage(R message, Class<R> type) {
    return splitMessage(message, type, _ -> true);
  }

  /** {@code canStartPart} receives the offset of an element in its list. */
  private static <R extends Message> List<R> splitMessage(
      R message, Class<R> type, IntPredicate canStartPart) {
    List<FieldDescriptor> repeatedFields =
        message.getDescriptorForType().getFields().stream()
            .filter(FieldDescriptor::isRepeated)
            .toList();
    Message.Builder part = message.toBuilder();
    repeatedFields.forEach(part::clearField);
    List<R> parts = new ArrayList<>();
    int partBytes = 0;
    for (FieldDescriptor field : repeatedFields) {
      List<?> elements = (List<?>) message.getField(field);
      for (int offset = 0; offset < elements.size(); offset++) {
        Object element = elements.get(offset);
        int elementBytes =
            CodedOutputStream.computeTagSize(field.getNumber())
                + (element instanceof Message nested
                    ? CodedOutputStream.computeMessageSizeNoTag(nested)
                    : CodedOutputStream.computeStringSizeNoTag((String) element));
        if (partBytes > 0
            && partBytes + elementBytes > MAX_PART_BYTES
            && canStartPart.test(offset)) {
          parts.add(type.cast(part.build()));
          repeatedFields.forEach(part::clearField);
          partBytes = 0;
        }
        part.addRepeatedField(field, element);
        partBytes += elementBytes;
      }
    }
    parts.add(type.cast(part.build()));
    return parts;
  }
}
