package org.zinnia.tierlog.cli;

import org.zinnia.tierlog.protocol.Checks;

/** A reservation as the commands name it: {@code INDEX@TERM}, or in term 0 only the index. */
record ReservationId(long index, long term) {
  static ReservationId parse(String text) {
    String[] fields = text.strip().split("@", -1);
    Checks.checkArgument(
        text.strip().matches("[0-9]{1,18}(@[0-9]{1,10})?"),
        "the reservation is \"%s\", expected INDEX or INDEX@TERM",
        text);
    return new ReservationId(
        Long.parseLong(fields[0]), fields.length == 1 ? 0 : Long.parseLong(fields[1]));
  }

  @Override
  public String toString() {
    return term == 0 ? Long.toString(index) : index + "@" + term;
  }
}
