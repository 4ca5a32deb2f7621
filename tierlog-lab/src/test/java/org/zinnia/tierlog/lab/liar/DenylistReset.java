package org.zinnia.tierlog.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.service.MisbehaviorRecord;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * Has an honest replica forget which peers it has found faulty. It would otherwise ignore a liar
 * after the first invalid mutant, whereas a real liar sends its worst message first. The denylists
 * are the fields whose names start with "faulty", and the {@link MisbehaviorRecord}.
 */
public final class DenylistReset implements ServerHooks {
  private static final int SEARCH_INTERVAL_MS = 200;
  private static final Map<Class<?>, List<Field>> FIELDS_BY_TYPE = new ConcurrentHashMap<>();

  /** The modules that hold a replica's values and its shell, but none of its protocol state. */
  private static final Pattern SKIPPED_PACKAGES =
      Pattern.compile(
          "org\\.zinnia\\.tierlog\\.(protocol|storage|ledger|server|lab)\\b|\\.message\\.");

  private final BooleanSupplier isEnabled;
  private final List<Runnable> resets = new ArrayList<>();
  private long searchedAtMs;

  public DenylistReset(BooleanSupplier isEnabled) {
    this.isEnabled = isEnabled;
  }

  @Override
  public boolean acceptMessage(int sender, InboundMessage message) {
    resetDenylists();
    return true;
  }

  @Override
  public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
    if (isEnabled.getAsBoolean() && wallClockMs - searchedAtMs >= SEARCH_INTERVAL_MS) {
      searchedAtMs = wallClockMs;
      resets.clear();
      findDenylists(replica, Collections.newSetFromMap(new IdentityHashMap<>()));
      assertThat(resets).as("denylists of the replica").hasSizeGreaterThan(2);
    }
    resetDenylists();
    return replica.poll();
  }

  private void resetDenylists() {
    if (isEnabled.getAsBoolean()) {
      resets.forEach(Runnable::run);
    }
  }

  private void findDenylists(@Nullable Object object, Set<Object> visited) {
    if (object instanceof List<?> list) {
      list.forEach(element -> findDenylists(element, visited));
    } else if (object != null && visited.add(object)) {
      for (Field field :
          FIELDS_BY_TYPE.computeIfAbsent(object.getClass(), DenylistReset::listFields)) {
        Object value = readField(object, field);
        if (value instanceof BitSet members && field.getName().startsWith("faulty")) {
          resets.add(members::clear);
        } else if (value instanceof Map<?, ?> members && object instanceof MisbehaviorRecord) {
          resets.add(members::clear);
        } else {
          findDenylists(value, visited);
        }
      }
    }
  }

  private static List<Field> listFields(Class<?> type) {
    if (!MessageSchema.isProductType(type) || SKIPPED_PACKAGES.matcher(type.getName()).find()) {
      return List.of();
    }
    List<Field> fields =
        Arrays.stream(type.getDeclaredFields())
            .filter(
                field -> !Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive())
            .toList();
    fields.forEach(field -> field.setAccessible(true));
    return fields;
  }

  private static Object readField(Object object, Field field) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
