package org.zinnia.tierlog.client;

import java.util.function.Function;

/**
 * A value from a certified state.
 *
 * @param logSize the value reflects exactly the instructions below this index
 */
public record Proven<T>(T value, long logSize) {
  public <R> Proven<R> mapValue(Function<T, R> mapper) {
    return new Proven<>(mapper.apply(value), logSize);
  }
}
