package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The most recent values of each class that occurred in messages, at any depth. */
final class ValuePool {
  private static final int MAX_VALUES_PER_CLASS = 64;

  private final Map<Class<?>, List<Object>> valuesByClass = new HashMap<>();

  /** Adds {@code value} and its fields. One element stands for a list. */
  void addValue(@Nullable Object value) {
    if (value instanceof List<?> list) {
      addValue(list.isEmpty() ? null : list.getLast());
    } else if (value != null) {
      List<Object> values = valuesByClass.computeIfAbsent(value.getClass(), _ -> new ArrayList<>());
      values.addFirst(value);
      if (values.size() > MAX_VALUES_PER_CLASS) {
        values.removeLast();
      }
      Composite composite = Composite.findFor(value.getClass());
      if (composite != null && !(value instanceof Hash)) {
        composite.readFields(value).forEach(this::addValue);
      }
      if (value instanceof Proposal proposal) {
        addValue(proposal.getRef());
      }
    }
  }

  /** Returns a value of {@code type}, usually a recent one, or null if none has occurred. */
  @Nullable Object drawValue(Class<?> type, RandomGenerator random) {
    List<Object> values = valuesByClass.get(type);
    return values == null
        ? null
        : values.get((int) StrictMath.pow(values.size() + 1, random.nextDouble()) - 1);
  }
}
