package org.zinnia.tierlog.lab.liar;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Generates values of any message type from its declaration, so a new type needs no code here. A
 * value is a recent real one, such a one with a field changed, or a new one with extreme numbers
 * and counts.
 */
final class ValueGenerator {
  private static final List<Long> EXTREME_LONGS =
      List.of(
          0L,
          1L,
          -1L,
          1L << 31,
          Limits.MAX_COUNTER - 1,
          Limits.MAX_COUNTER,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<Integer> EXTREME_INTS =
      List.of(0, 1, -1, 100, Limits.MAX_MEMBERS - 1, 1 << 20, Integer.MAX_VALUE, Integer.MIN_VALUE);
  private static final List<Integer> COUNTS =
      List.of(0, 1, 2, 64, Limits.MAX_COMMITTEES, Limits.MAX_MEMBERS, 1024, Proposal.MAX_NONCES);
  private static final List<Integer> BYTE_COUNTS =
      List.of(0, BlsScheme.SIGNATURE_BYTES, Ed25519Scheme.SIGNATURE_BYTES, 1 << 20);

  /** Assumed for an element without an encoding of its own. */
  private static final int ELEMENT_BYTES = 4;

  private final RandomGenerator random;
  private final ValuePool pool;
  private final MessageSigner signer;
  private final LiarContext context;

  /** Limits each list of the current value. */
  private int maxBytes;

  ValueGenerator(RandomGenerator random, ValuePool pool, LiarContext context) {
    this.random = random;
    this.pool = pool;
    this.signer = new MessageSigner(random, context);
    this.context = context;
  }

  /**
   * Generates a value of {@code type} that is unlikely to exceed {@code byteCount}.
   *
   * @throws IllegalArgumentException if a constructor rejects what was drawn
   */
  <T> T generateValue(Class<T> type, int byteCount) {
    maxBytes = byteCount;
    return type.cast(drawValue(type));
  }

  /** Returns {@code value} with each proposal replaced by a child with the same contents. */
  Object extendChain(Object value) {
    if (value instanceof Proposal parent) {
      return new Proposal(
          parent.getView(),
          parent.getRef(),
          parent.getJustify(),
          parent.getNonces(),
          parent.getPayload());
    }
    Composite composite = Composite.findFor(value.getClass());
    if (composite == null) {
      return value;
    }
    List<@Nullable Object> fields = composite.readFields(value);
    fields.replaceAll(field -> field == null ? null : extendChain(field));
    return composite.createValue(fields);
  }

  /**
   * Resizes one list of {@code value}, at any depth. Repeated, it reaches the largest values of a
   * type, whose nested lists a single draw hardly ever fills.
   */
  Object resizeList(Object value) {
    Composite composite = Composite.findFor(value.getClass());
    if (composite == null || !hasList(value.getClass())) {
      return value;
    }
    List<@Nullable Object> fields = composite.readFields(value);
    int index =
        chooseOne(
            IntStream.range(0, fields.size())
                .filter(field -> hasList(composite.accessors().get(field).getReturnType()))
                .boxed()
                .toList());
    fields.set(
        index,
        switch (fields.get(index)) {
          case List<?> list when !list.isEmpty() ->
              switch (random.nextInt(3)) {
                case 0 -> repeatElement(resizeList(list.getFirst()), list.size());
                case 1 -> repeatElement(list.getFirst(), chooseOne(COUNTS));
                // An inner list may be allowed only together with another field.
                default -> repeatElement(resizeList(mutateValue(list.getFirst())), list.size());
              };
          case Encodable field -> resizeList(field);
          case null, default -> drawField(composite.getFieldType(index));
        });
    return signer.signValue(composite.createValue(fields), maxBytes);
  }

  /** Returns whether a value of {@code type} can contain a list or a map. */
  static boolean hasList(Class<?> type) {
    if (type.isSealed()) {
      return Arrays.stream(type.getPermittedSubclasses()).anyMatch(ValueGenerator::hasList);
    }
    Composite composite = Composite.findFor(type);
    return composite == null
        ? type == List.class || type == Map.class || type == Payload.class
        : composite.accessors().stream().anyMatch(field -> hasList(field.getReturnType()));
  }

  private @Nullable Object drawField(AnnotatedType type) {
    if (type.isAnnotationPresent(Nullable.class) && random.nextBoolean()) {
      return null;
    }
    if (!(type instanceof AnnotatedParameterizedType collection)) {
      return drawValue((Class<?>) type.getType());
    }
    List<Object> elements =
        drawList(List.of(collection.getAnnotatedActualTypeArguments()).getLast());
    return ((ParameterizedType) type.getType()).getRawType().equals(List.class)
        ? elements
        : IntStream.range(0, elements.size())
            .boxed()
            .collect(Collectors.toMap(member -> member, elements::get, (a, _) -> a, TreeMap::new));
  }

  private List<Object> drawList(AnnotatedType elementType) {
    if (elementType.getType().equals(ObserverChange.class)) {
      // A proposal rejects an empty list of these, and a repeated one.
      return List.of(drawValue(ObserverChange.class));
    }
    int count = random.nextInt(3) == 0 ? context.getEpoch().getLaneCount() : chooseOne(COUNTS);
    if (count == 0) {
      return List.of();
    }
    return repeatElement(Objects.requireNonNull(drawField(elementType)), count);
  }

  private List<Object> repeatElement(Object element, int count) {
    int elementBytes =
        element instanceof Encodable encodable ? encodable.toBytes().getLength() : ELEMENT_BYTES;
    return Collections.nCopies(Math.min(count, maxBytes / (1 + elementBytes)), element);
  }

  private Object drawValue(Class<?> type) {
    if (type.isEnum()) {
      return chooseOne(List.of(type.getEnumConstants()));
    } else if (type.isSealed()) {
      return drawValue(chooseOne(List.of(type.getPermittedSubclasses())));
    } else if (type == Payload.class) {
      return drawValue(random.nextBoolean() ? Batch.class : Block.class);
    } else if (type == boolean.class) {
      return random.nextBoolean();
    } else if (type == int.class || type == Integer.class) {
      return random.nextInt(3) == 0
          ? chooseOne(EXTREME_INTS)
          : random.nextInt(context.getEpoch().getMembers().size() + 1);
    } else if (type == long.class || type == Long.class) {
      return random.nextBoolean() && pool.drawValue(Long.class, random) instanceof Long known
          ? known
          : chooseOne(EXTREME_LONGS);
    }
    Object known = pool.drawValue(type, random);
    if (known == null || random.nextInt(8) == 0) {
      return createValue(type);
    }
    return random.nextBoolean() ? known : mutateValue(known);
  }

  private Object createValue(Class<?> type) {
    Composite composite = Composite.findFor(type);
    if (type == Bytes.class) {
      return Bytes.wrap(new byte[Math.min(maxBytes, chooseOne(BYTE_COUNTS))]);
    } else if (type == String.class) {
      return "x".repeat(chooseOne(COUNTS));
    } else if (type == BitSet.class) {
      BitSet bits = new BitSet();
      bits.set(0, chooseOne(COUNTS));
      return bits;
    } else if (type == ObserverChange.class) {
      return new ObserverChange(random.nextInt(Limits.MAX_MEMBERS, NodeIds.MAX_ID + 1), null);
    } else if (type == Bundle.class) {
      return signer.createBundle(maxBytes);
    } else if (composite == null) {
      throw new IllegalArgumentException("no " + type.getName() + " has occurred in a message");
    }
    List<@Nullable Object> fields = new ArrayList<>();
    while (fields.size() < composite.accessors().size()) {
      fields.add(drawField(composite.getFieldType(fields.size())));
    }
    return signer.signValue(composite.createValue(fields), maxBytes);
  }

  /** Changes one or two fields, so that the value passes the checks of the others. */
  private Object mutateValue(Object value) {
    Composite composite = Composite.findFor(value.getClass());
    if (composite == null || composite.accessors().isEmpty()) {
      return createValue(value.getClass());
    }
    List<@Nullable Object> fields = composite.readFields(value);
    for (int index : random.ints(1 + random.nextInt(2), 0, fields.size()).toArray()) {
      fields.set(index, mutateField(fields.get(index), composite.getFieldType(index)));
    }
    return signer.signValue(composite.createValue(fields), maxBytes);
  }

  private @Nullable Object mutateField(@Nullable Object field, AnnotatedType type) {
    if (field instanceof Long number && random.nextBoolean()) {
      return number + random.nextInt(-2, 3);
    }
    return field != null && Composite.findFor(field.getClass()) != null && random.nextInt(3) > 0
        ? mutateValue(field)
        : drawField(type);
  }

  private <T> T chooseOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
