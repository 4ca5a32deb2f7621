package org.zinnia.tierlog.application;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * What an application declares. The runtime stores it in the certified state, so that a client
 * without the application's code can name outcomes and events, and find tables.
 */
public record Schema(List<OutcomeCode> outcomes, List<EventType> eventTypes, List<Table> tables) {
  /** The highest outcome code, event type id and table id. The platform reserves those above. */
  public static final int MAX_ID = 239;

  public Schema {
    outcomes = List.copyOf(outcomes);
    eventTypes = List.copyOf(eventTypes);
    tables = List.copyOf(tables);
    checkDeclarations("outcome", outcomes, OutcomeCode::code, OutcomeCode::name);
    checkDeclarations("event type", eventTypes, EventType::id, EventType::name);
    checkDeclarations("table", tables, Table::id, Table::name);
  }

  private static <T> void checkDeclarations(
      String kind, List<T> declarations, ToIntFunction<T> getId, Function<T, String> getName) {
    Set<Integer> ids = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (T declaration : declarations) {
      int id = getId.applyAsInt(declaration);
      String name = getName.apply(declaration);
      Arguments.checkRange("the id of " + kind + " " + name, id, 0, MAX_ID);
      if (!ids.add(id) || !names.add(name)) {
        throw new IllegalArgumentException(
            kind + " " + name + " with id " + id + " repeats an earlier name or id");
      }
    }
  }
}
