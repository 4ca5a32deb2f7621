package org.zinnia.tierlog.lab.liar;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;

/** The types, fields and constants of peer messages, read from their declarations. */
public final class MessageSchema {
  private static final String PRODUCT_PACKAGE = "org.zinnia.tierlog.";

  /** The message reader creates these from other messages. They have no encoding. */
  private static final Set<Class<?>> DERIVED_TYPES =
      Set.of(DisseminationMessage.InvalidBatchDelivery.class, SyncMessage.HashedBatch.class);

  /** Each concrete type, whichever message wraps it. */
  static final List<Class<?>> MESSAGE_TYPES =
      Stream.of(PeerMessage.class, EngineMessage.class, SyncMessage.class)
          .flatMap(MessageSchema::streamConcreteTypes)
          .distinct()
          .sorted(Comparator.comparing(Class::getName))
          .toList();

  /** The numbers that the code of messages declares. */
  static final List<Long> CONSTANTS =
      collectTypes(MessageSchema::listAccessors).stream()
          .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
          .filter(field -> Modifier.isStatic(field.getModifiers()))
          .filter(field -> field.getType() == long.class || field.getType() == int.class)
          .map(MessageSchema::readConstant)
          .distinct()
          .sorted()
          .toList();

  /**
   * The constants of over 32 bits, shifted to the top of a word. No random draw would match one.
   */
  static final List<Long> PREFIXES =
      CONSTANTS.stream()
          .filter(value -> value >>> Integer.SIZE != 0)
          .map(value -> value << (Long.numberOfLeadingZeros(value) & -Byte.SIZE))
          .toList();

  private MessageSchema() {}

  /** Returns the name of each message type, and of each field that a message has at any depth. */
  public static Set<String> listCoverageTargets() {
    Set<String> targets = new TreeSet<>();
    MESSAGE_TYPES.forEach(type -> targets.add(formatType(type)));
    for (Class<?> type : collectTypes(MessageSchema::listFields)) {
      listFields(type).forEach(field -> targets.add(formatField(field)));
    }
    return targets;
  }

  static String formatType(Class<?> type) {
    return type.getName().substring(type.getPackageName().length() + 1);
  }

  static String formatField(Method accessor) {
    return formatType(accessor.getDeclaringClass()) + "." + accessor.getName();
  }

  static boolean isProductType(Class<?> type) {
    return type.getName().startsWith(PRODUCT_PACKAGE) && !type.isEnum();
  }

  /** Returns the public instance methods of {@code type} that have no parameter. */
  static List<Method> listAccessors(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(method -> method.getParameterCount() == 0)
        .filter(method -> !Modifier.isStatic(method.getModifiers()))
        .filter(method -> isProductType(method.getDeclaringClass()))
        .toList();
  }

  private static List<Method> listFields(Class<?> type) {
    Composite composite = Composite.findFor(type);
    return composite == null ? List.of() : composite.accessors();
  }

  /**
   * Returns the types that the results of {@code methodLister}'s methods lead to from a message.
   */
  private static Set<Class<?>> collectTypes(Function<Class<?>, List<Method>> methodLister) {
    Set<Class<?>> types = new HashSet<>();
    Deque<Type> pending = new ArrayDeque<>(MESSAGE_TYPES);
    while (!pending.isEmpty()) {
      switch (pending.remove()) {
        case ParameterizedType generic -> pending.addAll(List.of(generic.getActualTypeArguments()));
        case Class<?> declared when isProductType(declared) -> {
          for (Class<?> type : streamConcreteTypes(declared).toList()) {
            if (types.add(type)) {
              methodLister
                  .apply(type)
                  .forEach(method -> pending.add(method.getGenericReturnType()));
            }
          }
        }
        default -> {}
      }
    }
    return types;
  }

  private static Stream<Class<?>> streamConcreteTypes(Class<?> type) {
    if (type == Payload.class) {
      return Stream.of(Batch.class, Block.class);
    }
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(MessageSchema::streamConcreteTypes)
        : Stream.<Class<?>>of(type).filter(concrete -> !DERIVED_TYPES.contains(concrete));
  }

  private static long readConstant(Field field) {
    try {
      field.setAccessible(true);
      return field.getLong(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
