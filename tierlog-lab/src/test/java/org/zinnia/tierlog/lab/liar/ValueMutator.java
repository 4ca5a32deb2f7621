package org.zinnia.tierlog.lab.liar;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Bundle;

/**
 * Changes one field of a value, at any depth, so that the rest still passes its checks. Fields come
 * from declarations, and each is equally likely, however deeply it is nested.
 */
final class ValueMutator {
  private static final int MAX_GENERATED_BYTES = 2048;
  private static final List<Long> EXTREME_NUMBERS =
      List.of(
          -1L,
          255L,
          Limits.MAX_COMMITTEES - 1L,
          Limits.MAX_MEMBERS - 1L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          1L << Integer.SIZE,
          Limits.MAX_COUNTER - 1,
          Limits.MAX_COUNTER,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final RandomGenerator random;
  private final ValuePool pool;
  private final ValueGenerator generator;
  private final MessageSigner signer;
  private final MutationFuzzer byteMutator;

  /** A field or an element, with the function that rebuilds the whole value around another one. */
  private record Site(
      String fieldName, AnnotatedType type, @Nullable Object value, UnaryOperator<Object> setter) {}

  ValueMutator(RandomGenerator random, ValuePool pool, LiarContext context) {
    this.random = random;
    this.pool = pool;
    this.generator = new ValueGenerator(random, pool, context);
    this.signer = new MessageSigner(random, context);
    this.byteMutator = new MutationFuzzer(random.nextLong());
  }

  /** Throws {@link IllegalArgumentException} if a constructor rejects what was drawn. */
  Object generateValue(Class<?> type) {
    return generator.generateValue(type, MAX_GENERATED_BYTES);
  }

  /**
   * Changes a field of {@code root} that passes {@code fieldFilter}, if there is one, and adds its
   * name to {@code changedFields}.
   *
   * @throws IllegalArgumentException if a constructor rejects the change
   */
  Object mutateValue(Object root, Predicate<String> fieldFilter, Set<String> changedFields) {
    Map<String, List<Site>> sitesByField = findSites(root);
    sitesByField.keySet().removeIf(fieldFilter.negate());
    if (sitesByField.isEmpty()) {
      return root;
    }
    Site site = chooseOne(chooseOne(List.copyOf(sitesByField.values())));
    Object replacement = drawReplacement(site.type(), site.value());
    if (!Objects.equals(replacement, site.value())) {
      changedFields.add(site.fieldName());
    }
    boolean isCollection = site.type() instanceof AnnotatedParameterizedType;
    return !isCollection && site.value() != null && replacement != null && random.nextInt(4) == 0
        ? replaceEverywhere(root, site.value(), replacement)
        : site.setter().apply(replacement);
  }

  /** Keeps parts that must be equal, such as a proposal's view and its certificate's, equal. */
  private @Nullable Object replaceEverywhere(
      @Nullable Object value, Object target, Object replacement) {
    if (target.equals(value)) {
      return replacement;
    }
    if (value instanceof List<?> list) {
      return list.stream().map(element -> replaceEverywhere(element, target, replacement)).toList();
    }
    Composite composite = value == null ? null : Composite.findFor(value.getClass());
    if (composite == null) {
      return value;
    }
    List<Object> fields = composite.readFields(value);
    fields.replaceAll(field -> replaceEverywhere(field, target, replacement));
    Object changed = composite.createValue(fields);
    return changed.equals(value) ? value : signCertificate(changed);
  }

  /** Adds the class of {@code value}, and those of its parts, to {@code classes}. */
  static void collectClasses(@Nullable Object value, Set<Class<?>> classes) {
    if (value instanceof List<?> list) {
      list.forEach(element -> collectClasses(element, classes));
    } else if (value instanceof Map<?, ?> map) {
      map.values().forEach(element -> collectClasses(element, classes));
    } else if (value != null
        && !(value instanceof Hash)
        && Composite.findFor(value.getClass()) != null) {
      classes.add(value.getClass());
      Composite.findFor(value.getClass())
          .readFields(value)
          .forEach(field -> collectClasses(field, classes));
    }
  }

  Set<String> listFieldNames(Object root) {
    return findSites(root).keySet();
  }

  private Map<String, List<Site>> findSites(Object root) {
    Map<String, List<Site>> sitesByField = new LinkedHashMap<>();
    collectFields(root, UnaryOperator.identity(), sitesByField);
    return sitesByField;
  }

  private void collectFields(
      Object value, UnaryOperator<Object> setter, Map<String, List<Site>> sitesByField) {
    Composite composite = Composite.findFor(value.getClass());
    if (composite == null) {
      return;
    }
    List<Object> fields = composite.readFields(value);
    for (int index : IntStream.range(0, fields.size()).toArray()) {
      collectSite(
          new Site(
              MessageSchema.formatField(composite.accessors().get(index)),
              composite.getFieldType(index),
              fields.get(index),
              field ->
                  setter.apply(
                      signCertificate(
                          composite.createValue(replaceElement(fields, index, field))))),
          sitesByField);
    }
  }

  /** One random element stands for a list or a map. */
  private void collectSite(Site site, Map<String, List<Site>> sitesByField) {
    sitesByField.computeIfAbsent(site.fieldName(), _ -> new ArrayList<>()).add(site);
    switch (site.value()) {
      case null -> {}
      case List<?> list when !list.isEmpty() -> {
        int index = random.nextInt(list.size());
        collectSite(
            new Site(
                site.fieldName(),
                getElementType(site.type()),
                list.get(index),
                element -> site.setter().apply(replaceElement(list, index, element))),
            sitesByField);
      }
      case Map<?, ?> map when !map.isEmpty() -> {
        Object key = chooseOne(List.copyOf(new TreeSet<Object>(map.keySet())));
        collectFields(
            map.get(key),
            element -> site.setter().apply(putEntry(map, key, element)),
            sitesByField);
      }
      default -> collectFields(site.value(), site.setter(), sitesByField);
    }
  }

  /** Replaces the signers of a changed certificate by the coalition, where that is a quorum. */
  private Object signCertificate(Object value) {
    return value instanceof Certificate ? signer.signValue(value, MAX_GENERATED_BYTES) : value;
  }

  private @Nullable Object drawReplacement(AnnotatedType type, @Nullable Object value) {
    if (value != null && type.isAnnotationPresent(Nullable.class) && random.nextInt(3) == 0) {
      return null;
    }
    return switch (value) {
      case Boolean flag -> !flag;
      case Long number -> mutateNumber(number);
      case Integer number -> (int) mutateNumber(number);
      // A hash may pack values behind a prefix.
      case Hash hash when random.nextBoolean() ->
          new Hash(
              chooseOne(MessageSchema.PREFIXES),
              mutateNumber(hash.word1()),
              hash.word2(),
              hash.word3());
      case BitSet bits when random.nextInt(4) > 0 -> flipBit(bits);
      // Zeros are a compromised key's signature of any message.
      case Bytes bytes when !bytes.isEmpty() ->
          random.nextInt(3) == 0
              ? Bytes.wrap(new byte[bytes.getLength()])
              : byteMutator.mutate(bytes);
      case Bundle bundle when random.nextInt(4) > 0 ->
          Decoder.decodeAll(byteMutator.mutate(bundle.toBytes()), Bundle::decode);
      case List<?> list -> mutateList(list, getElementType(type));
      case Map<?, ?> map ->
          putEntry(map, drawKey(type), generateValue(getRawType(getElementType(type))));
      case null, default -> generateValue(getRawType(type));
    };
  }

  private Object drawKey(AnnotatedType map) {
    Class<?> type =
        getRawType(((AnnotatedParameterizedType) map).getAnnotatedActualTypeArguments()[0]);
    return generateValue(type);
  }

  private long mutateNumber(long number) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> number + (random.nextBoolean() ? 1L : -1L) * random.nextInt(1, 4);
      case 2 -> random.nextInt(1 + random.nextInt(16));
      case 3 -> number ^ (1L << random.nextInt(Long.SIZE));
      case 4 -> pool.drawValue(Long.class, random) instanceof Long known ? known : 0;
      case 5 -> chooseOne(MessageSchema.CONSTANTS);
      default -> chooseOne(EXTREME_NUMBERS);
    };
  }

  private BitSet flipBit(BitSet bits) {
    BitSet copy = (BitSet) bits.clone();
    copy.flip(random.nextInt(random.nextInt(4) == 0 ? Limits.MAX_MEMBERS : bits.length() + 2));
    return copy;
  }

  private List<Object> mutateList(List<?> list, AnnotatedType elementType) {
    List<Object> copy = new ArrayList<>(list);
    int index = random.nextInt(copy.size() + 1);
    switch (copy.isEmpty() ? 0 : random.nextInt(5)) {
      case 0 -> copy.add(index, generateValue(getRawType(elementType)));
      case 1 -> copy.add(index, chooseOne(list));
      case 2 -> copy.subList(0, index).clear();
      case 3 -> copy.subList(index, copy.size()).clear();
      default -> Collections.shuffle(copy, random);
    }
    return copy;
  }

  private static List<Object> replaceElement(List<?> list, int index, @Nullable Object element) {
    List<Object> copy = new ArrayList<>(list);
    copy.set(index, element);
    return copy;
  }

  private static Map<Object, Object> putEntry(Map<?, ?> map, Object key, Object element) {
    Map<Object, Object> copy = new TreeMap<>(map);
    copy.put(key, element);
    return copy;
  }

  private static AnnotatedType getElementType(AnnotatedType collection) {
    return List.of(((AnnotatedParameterizedType) collection).getAnnotatedActualTypeArguments())
        .getLast();
  }

  private static Class<?> getRawType(AnnotatedType type) {
    return (Class<?>)
        (type.getType() instanceof ParameterizedType generic
            ? generic.getRawType()
            : type.getType());
  }

  private <T> T chooseOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
