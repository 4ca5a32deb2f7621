package org.zinnia.tierlog.runtime;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;

/** Finds the declarations of a {@link Schema} by id. */
final class DeclarationIndex {
  private static final int ID_COUNT = 256;

  private final @Nullable OutcomeCode[] outcomes = new OutcomeCode[ID_COUNT];
  private final @Nullable EventType[] eventTypes = new EventType[ID_COUNT];
  private final @Nullable Table[] tables = new Table[ID_COUNT];

  DeclarationIndex(Schema schema) {
    schema.outcomes().forEach(outcome -> outcomes[outcome.code()] = outcome);
    schema.eventTypes().forEach(type -> eventTypes[type.id()] = type);
    schema.tables().forEach(table -> tables[table.id()] = table);
  }

  void checkOutcome(OutcomeCode outcome) {
    checkDeclared(outcome, outcomes[outcome.code()]);
  }

  void checkEventType(EventType type) {
    checkDeclared(type, eventTypes[type.id()]);
  }

  void checkTable(Table table) {
    checkDeclared(table, tables[table.id()]);
  }

  private static void checkDeclared(Object used, @Nullable Object declared) {
    if (!Objects.equals(used, declared)) {
      throw new IllegalArgumentException("the schema does not declare " + used);
    }
  }
}
