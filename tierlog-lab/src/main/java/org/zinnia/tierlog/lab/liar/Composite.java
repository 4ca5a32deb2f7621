package org.zinnia.tierlog.lab.liar;

import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Encodable;

/**
 * Takes apart and rebuilds the values of one class by reflection: a record, or a class with one
 * public constructor and a getter for the type of each parameter.
 */
record Composite(Constructor<?> constructor, List<Method> accessors) {
  private static final Map<Class<?>, Optional<Composite>> CACHE = new ConcurrentHashMap<>();

  /** Returns null for a class of another form. */
  static @Nullable Composite findFor(Class<?> type) {
    return CACHE.computeIfAbsent(type, Composite::inspectClass).orElse(null);
  }

  private static Optional<Composite> inspectClass(Class<?> type) {
    if (type.isRecord()) {
      List<Method> accessors =
          Arrays.stream(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
      Object[] types = accessors.stream().map(Method::getReturnType).toArray();
      return Arrays.stream(type.getConstructors())
          .filter(constructor -> Arrays.equals(constructor.getParameterTypes(), types))
          .findAny()
          .map(constructor -> new Composite(constructor, accessors));
    }
    if (!Encodable.class.isAssignableFrom(type) || type.getConstructors().length != 1) {
      return Optional.empty();
    }
    Constructor<?> constructor = type.getConstructors()[0];
    List<Method> getters = new ArrayList<>();
    for (Class<?> parameter : constructor.getParameterTypes()) {
      Arrays.stream(type.getDeclaredMethods())
          .filter(
              method -> method.getReturnType() == parameter && method.getName().startsWith("get"))
          .min(Comparator.comparing(Method::getName))
          .ifPresent(getters::add);
    }
    return Optional.of(new Composite(constructor, getters))
        .filter(_ -> getters.size() == constructor.getParameterCount());
  }

  AnnotatedType getFieldType(int index) {
    return accessors.get(index).getAnnotatedReturnType();
  }

  List<@Nullable Object> readFields(Object value) {
    List<@Nullable Object> fields = new ArrayList<>();
    try {
      for (Method accessor : accessors) {
        fields.add(accessor.invoke(value));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read a " + value.getClass().getName(), e);
    }
    return fields;
  }

  /**
   * Calls the constructor.
   *
   * @throws IllegalArgumentException if it rejects {@code fields}
   */
  Object createValue(List<@Nullable Object> fields) {
    try {
      return constructor.newInstance(fields.toArray());
    } catch (InvocationTargetException e) {
      throw new IllegalArgumentException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call " + constructor, e);
    }
  }
}
