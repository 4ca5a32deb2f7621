package org.zinnia.tierlog.gateway.http;

import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.client.Proven;
import org.zinnia.tierlog.client.ProvenQuery;
import org.zinnia.tierlog.gateway.api.ApplicationReads;
import org.zinnia.tierlog.gateway.api.Fields;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.QueryResult;

/** Answers one admitted request that reads the application's state. */
record ApplicationApi(
    ApplicationReads reads, Exchange exchange, IntConsumer chargeBytes, String pathValue) {
  static final String FIRST_KEY = "first_key";
  static final String LAST_KEY = "last_key";
  static final String FIRST_BATCH = "first_batch";

  record OutcomeBody(int code, String name, boolean rejection) {}

  record DescriptionBody(
      @Nullable String jarSha256,
      Map<String, String> settings,
      List<OutcomeBody> outcomes,
      List<EventType> eventTypes,
      List<Table> tables) {}

  record RowBody(String key, Bytes value) {}

  record RowsBody(List<RowBody> rows, @Nullable String nextKey, long logSize) {}

  ApplicationApi(HttpApi api) {
    this(api.service().getApplication(), api.exchange(), api.chargeBytes(), api.pathValue());
  }

  void describeApplication() {
    ApplicationReads.Description description = reads.describeApplication();
    Hash jarSha256 = description.spec().jarSha256();
    Schema schema = description.schema();
    exchange.sendJson(
        HttpStatus.OK_200,
        new DescriptionBody(
            jarSha256 == null ? null : jarSha256.toHex(),
            description.spec().settings(),
            schema.outcomes().stream()
                .map(
                    outcome ->
                        new OutcomeBody(outcome.code(), outcome.name(), outcome.isRejection()))
                .toList(),
            schema.eventTypes(),
            schema.tables()));
  }

  void queryRows() {
    Proven<QueryResult> answer = runQuery().answer();
    Query remainder = answer.value().remainder();
    exchange.sendJson(
        HttpStatus.OK_200,
        new RowsBody(
            Lists.transform(
                answer.value().rows(),
                row -> new RowBody(Bytes.wrap(row.getKey()).toHex(), Bytes.wrap(row.getValue()))),
            remainder == null ? null : Bytes.wrap(remainder.getFirstKey()).toHex(),
            answer.logSize()));
  }

  void proveRows() {
    exchange.writeContent(
        Exchange.JSON_TYPE, runQuery().file().formatJson().getBytes(StandardCharsets.UTF_8), true);
  }

  void readEvents(int member, String cursor) {
    exchange.sendJson(
        HttpStatus.OK_200,
        reads.readEvents(member, cursor, exchange.getQueryNumber(FIRST_BATCH, 0), chargeBytes));
  }

  void getReservation() {
    Checks.checkArgument(
        pathValue.matches("[0-9]{1,18}"),
        "the reservation's id is \"%s\", expected a log index",
        pathValue);
    exchange.sendJson(HttpStatus.OK_200, reads.getReservation(Long.parseLong(pathValue)));
  }

  private ProvenQuery runQuery() {
    return reads.queryRows(pathValue, parseKey(FIRST_KEY), parseKey(LAST_KEY), chargeBytes);
  }

  private Bytes parseKey(String name) {
    return Fields.parseField(
        name, Objects.requireNonNullElse(exchange.getQueryText(name), ""), Bytes::parseHex);
  }
}
