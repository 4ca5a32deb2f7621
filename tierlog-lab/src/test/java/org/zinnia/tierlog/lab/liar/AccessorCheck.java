package org.zinnia.tierlog.lab.liar;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.Proposal;

/** Calls every public method without parameters on a decoded message and on each of its parts. */
final class AccessorCheck {
  /** These select one variant of a value, and the predicate tells their caller which it has. */
  private static final Map<String, Predicate<Object>> VARIANT_SELECTORS =
      Map.of(
          "Proposal.getBatch", value -> !((Proposal) value).getEngine().isTopLayer(),
          "Proposal.getBlock", value -> ((Proposal) value).getEngine().isTopLayer(),
          "QuorumCertificate.getCommitted", value -> ((QuorumCertificate) value).isCommit());

  private static final Map<Class<?>, List<Accessor>> ACCESSORS_BY_TYPE = new ConcurrentHashMap<>();

  private record Accessor(Method method, Predicate<Object> precondition) {}

  private AccessorCheck() {}

  static void checkValue(@Nullable Object value) {
    switch (value) {
      case List<?> list -> list.stream().distinct().forEach(AccessorCheck::checkValue);
      case Map<?, ?> map -> map.values().forEach(AccessorCheck::checkValue);
      case Object part when MessageSchema.isProductType(part.getClass()) -> {
        callAccessors(part);
        checkBlockFields(part);
        Composite composite = Composite.findFor(part.getClass());
        if (composite != null) {
          composite.readFields(part).forEach(AccessorCheck::checkValue);
        }
      }
      case null, default -> {}
    }
  }

  /** Bug 1280: the reader of a field with this name calls {@link Proposal#getBlock} unchecked. */
  private static void checkBlockFields(Object value) {
    if (!value.getClass().isRecord()) {
      return;
    }
    RecordComponent[] components = value.getClass().getRecordComponents();
    for (int index = 0; index < components.length; index++) {
      if (!components[index].getName().matches("(?i).*blocks?")) {
        continue;
      }
      Object field = Composite.findFor(value.getClass()).readFields(value).get(index);
      for (Object element : field instanceof List<?> list ? list : Collections.singleton(field)) {
        if (element instanceof Proposal proposal && !proposal.getEngine().isTopLayer()) {
          throw new IllegalStateException(
              components[index]
                  + " of a decoded "
                  + value.getClass().getSimpleName()
                  + " has a batch");
        }
      }
    }
  }

  private static void callAccessors(Object value) {
    for (Accessor accessor :
        ACCESSORS_BY_TYPE.computeIfAbsent(value.getClass(), AccessorCheck::listAccessors)) {
      try {
        if (accessor.precondition().test(value)) {
          accessor.method().invoke(value);
        }
      } catch (ReflectiveOperationException e) {
        // A batch's events are opaque bytes in a message, and this method is their decoder.
        if (e.getCause() instanceof DecodeException
            && MessageSchema.formatField(accessor.method()).equals("FeedBatch.decodeEvents")) {
          continue;
        }
        throw new IllegalStateException(
            MessageSchema.formatField(accessor.method()) + " throws on a decoded message", e);
      }
    }
  }

  private static List<Accessor> listAccessors(Class<?> type) {
    return MessageSchema.listAccessors(type).stream()
        .map(
            method ->
                new Accessor(
                    method,
                    VARIANT_SELECTORS.getOrDefault(MessageSchema.formatField(method), _ -> true)))
        .toList();
  }
}
