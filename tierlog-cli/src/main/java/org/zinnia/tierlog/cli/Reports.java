package org.zinnia.tierlog.cli;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;

/** Unproven answers of distinct validators, of which up to {@code maxLiarCount} may be false. */
record Reports<A>(List<A> answers, int maxLiarCount) {
  static <A> Reports<A> collect(ValidatorSet validators, Map<Integer, A> answersByMember) {
    return new Reports<>(
        validators.getMembers().stream()
            .map(answersByMember::get)
            .filter(Objects::nonNull)
            .toList(),
        Quorums.getFaultTolerance(validators.getSize()));
  }

  Reports<A> selectAnswers(Predicate<A> condition) {
    return new Reports<>(answers.stream().filter(condition).toList(), maxLiarCount);
  }

  boolean hasCorrectAnswer() {
    return answers.size() > maxLiarCount;
  }

  /** Returns the values that some correct validator has reported, the most frequent first. */
  <V> List<V> listConfirmedValues(Function<A, V> getValue) {
    return answers.stream()
        .collect(Collectors.groupingBy(getValue, Collectors.counting()))
        .entrySet()
        .stream()
        .filter(entry -> entry.getValue() > maxLiarCount)
        .sorted(Map.Entry.<V, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the highest value that must lie within the range of the correct ones, or null. */
  @Nullable Long findBoundedValue(ToLongFunction<A> getValue) {
    if (!hasCorrectAnswer()) {
      return null;
    }
    long value =
        answers.stream().mapToLong(getValue).sorted().toArray()[answers.size() - 1 - maxLiarCount];
    return selectAnswers(answer -> getValue.applyAsLong(answer) <= value).hasCorrectAnswer()
        ? value
        : null;
  }
}
