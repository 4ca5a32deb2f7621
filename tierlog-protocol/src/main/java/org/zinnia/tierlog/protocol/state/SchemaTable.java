package org.zinnia.tierlog.protocol.state;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;

/**
 * The table in which the runtime certifies an application's {@link Schema}. An upgrade adds rows
 * but changes none, so old outcomes and events keep their names.
 *
 * <pre>
 * key:   kind (1) | id (1)
 * value: a table's key length, 1 for a rejection, or else 0 (1) | name in ASCII
 * </pre>
 */
public final class SchemaTable {
  public static final Table TABLE = new Table(Schema.MAX_ID + 1, "schema", 2);

  private static final byte OUTCOME_KIND = 0;
  private static final byte EVENT_KIND = 1;
  private static final byte TABLE_KIND = 2;

  private SchemaTable() {}

  public static List<Row> encodeRows(Schema schema) {
    List<Row> rows = new ArrayList<>();
    for (OutcomeCode outcome : schema.outcomes()) {
      rows.add(
          encodeRow(OUTCOME_KIND, outcome.code(), outcome.isRejection() ? 1 : 0, outcome.name()));
    }
    for (EventType type : schema.eventTypes()) {
      rows.add(encodeRow(EVENT_KIND, type.id(), 0, type.name()));
    }
    for (Table table : schema.tables()) {
      rows.add(encodeRow(TABLE_KIND, table.id(), table.keyBytes(), table.name()));
    }
    return rows;
  }

  private static Row encodeRow(byte kind, int id, int parameter, String name) {
    Bytes value =
        new Encoder().writeByte(parameter).writeFixedBytes(Bytes.encodeUtf8(name)).toBytes();
    return new Row(new byte[] {kind, (byte) id}, value.toArray());
  }

  /** Rejects a schema that would give old receipts, events or rows another meaning. */
  public static void checkUpgrade(Schema earlier, Schema next) {
    checkDeclarations(earlier.outcomes(), next.outcomes(), OutcomeCode::code, OutcomeCode::name);
    checkDeclarations(earlier.eventTypes(), next.eventTypes(), EventType::id, EventType::name);
    checkDeclarations(earlier.tables(), next.tables(), Table::id, Table::name);
  }

  private static <T> void checkDeclarations(
      List<T> earlier, List<T> next, ToIntFunction<T> getId, Function<T, String> getName) {
    for (T before : earlier) {
      for (T after : next) {
        Checks.checkArgument(
            after.equals(before)
                || (getId.applyAsInt(after) != getId.applyAsInt(before)
                    && !getName.apply(after).equals(getName.apply(before))),
            "the schema declares %s, but an earlier version declared %s; expected a new id and a new name",
            after,
            before);
      }
    }
  }

  /** Returns the query whose proof {@link #verifyOutcome} takes. */
  public static Query selectOutcomes() {
    return Query.selectPrefix(TABLE, new byte[] {OUTCOME_KIND});
  }

  /**
   * Returns the declaration of {@code code} in the state with {@code applicationDigest}.
   *
   * @throws InvalidProofException if {@code proof} does not show one
   */
  public static OutcomeCode verifyOutcome(StateProof proof, int code, Hash applicationDigest) {
    if (code == OutcomeCode.APPLICATION_ERROR.code()) {
      return OutcomeCode.APPLICATION_ERROR;
    }
    if (code == OutcomeCode.WRONG_APPLICATION.code()) {
      return OutcomeCode.WRONG_APPLICATION;
    }
    if (code == OutcomeCode.STATE_FULL.code()) {
      return OutcomeCode.STATE_FULL;
    }
    List<Row> rows =
        proof.verifyAllRows(
            Query.selectKey(TABLE, new byte[] {OUTCOME_KIND, (byte) code}), applicationDigest);
    InvalidProofException.checkProof(!rows.isEmpty(), "the schema has no outcome code %d", code);
    return decodeRows(rows).outcomes().getFirst();
  }

  /** Decodes all rows of the table, which the caller has verified. */
  public static Schema decodeRows(List<Row> rows) {
    List<OutcomeCode> outcomes = new ArrayList<>();
    List<EventType> eventTypes = new ArrayList<>();
    List<Table> tables = new ArrayList<>();
    for (Row row : rows) {
      byte kind = row.getKey()[0];
      int id = Byte.toUnsignedInt(row.getKey()[1]);
      byte[] value = row.getValue();
      String name = new String(value, 1, value.length - 1, StandardCharsets.US_ASCII);
      switch (kind) {
        case OUTCOME_KIND -> outcomes.add(new OutcomeCode(id, name, value[0] == 1));
        case EVENT_KIND -> eventTypes.add(new EventType(id, name));
        case TABLE_KIND -> tables.add(new Table(id, name, value[0]));
        default -> throw new DecodeException("schema row kind is " + kind + ", expected 0 to 2");
      }
    }
    return new Schema(outcomes, eventTypes, tables);
  }
}
