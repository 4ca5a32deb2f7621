package org.zinnia.tierlog.lab.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.crypto.Hash;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes a history as JSON Lines. Thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 18;

  private final JsonGenerator json;

  public HistoryWriter(Path file) throws IOException {
    json =
        new JsonMapper()
            .writer()
            .withRootValueSeparator("")
            .createGenerator(new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES));
  }

  public synchronized void writeEvent(HistoryEvent event) {
    json.writeStartObject();
    switch (event) {
      case HistoryEvent.Submit submit -> writeSubmit(submit);
      case HistoryEvent.Read read -> writeRead(read);
      case HistoryEvent.Fault fault -> writeFault(fault);
      case HistoryEvent.EpochStart epoch -> writeEpochStart(epoch);
    }
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private void writeSubmit(HistoryEvent.Submit submit) {
    InstructionId id = submit.id();
    HistoryEvent.Completion completion = submit.completion();
    json.writeStringProperty("op", "submit");
    json.writeNumberProperty("member", submit.member());
    json.writeNumberProperty("key", submit.key());
    writeNullableNumber("stream", id == null ? null : Long.valueOf(id.stream()));
    writeNullableNumber("sequence", id == null ? null : id.sequence());
    writePayloadHash(submit.payloadHash());
    json.writeNumberProperty("scheduled_us", submit.scheduledUs());
    json.writeNumberProperty("sent_us", submit.sentUs());
    writeNullableNumber("completed_us", completion == null ? null : completion.completedUs());
    writeNullableNumber("index", completion == null ? null : completion.index());
  }

  private void writeRead(HistoryEvent.Read read) {
    HistoryEvent.ReadEntry entry = read.entry();
    json.writeStringProperty("op", "read");
    json.writeNumberProperty("reader", read.reader());
    json.writeNumberProperty("replica", read.replica());
    json.writeNumberProperty("sent_us", read.sentUs());
    json.writeNumberProperty("completed_us", read.completedUs());
    json.writeNumberProperty("log_size", read.logSize());
    writeNullableNumber("index", entry == null ? null : entry.index());
    writePayloadHash(entry == null ? null : entry.payloadHash());
  }

  private void writeFault(HistoryEvent.Fault fault) {
    json.writeStringProperty("op", "fault");
    json.writeStringProperty("action", fault.action().toString());
    json.writeArrayPropertyStart("members");
    fault.members().forEach(member -> json.writeNumber(member.intValue()));
    json.writeEndArray();
    json.writeNumberProperty("start_us", fault.startUs());
    writeNullableNumber("end_us", fault.endUs());
  }

  private void writeEpochStart(HistoryEvent.EpochStart epoch) {
    json.writeStringProperty("op", "epoch");
    json.writeNumberProperty("epoch", epoch.epoch());
    json.writeNumberProperty("start_us", epoch.startUs());
    json.writePOJOProperty("committees", epoch.committees());
  }

  private void writePayloadHash(@Nullable Hash hash) {
    json.writeStringProperty("payload_sha256", hash == null ? null : hash.toHex());
  }

  private void writeNullableNumber(String name, @Nullable Long value) {
    if (value == null) {
      json.writeNullProperty(name);
    } else {
      json.writeNumberProperty(name, value.longValue());
    }
  }

  @Override
  public synchronized void close() {
    json.close();
  }
}
