package org.zinnia.tierlog.runtime.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.runtime.ScriptedApplication.ACCEPTED;
import static org.zinnia.tierlog.runtime.ScriptedApplication.CONFIGURATION;
import static org.zinnia.tierlog.runtime.ScriptedApplication.NOTICE;
import static org.zinnia.tierlog.runtime.ScriptedApplication.NUMBERS;
import static org.zinnia.tierlog.runtime.ScriptedApplication.REJECTED;
import static org.zinnia.tierlog.runtime.ScriptedApplication.createSubmissions;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.runtime.ScriptedApplication;

class TestKitTest {
  @Test
  void detectsAFieldThatARestartWouldLose() {
    ApplicationFactory factory =
        _ -> {
          Set<Byte> seen = new HashSet<>();
          return new ScriptedApplication(
              (instruction, _) -> seen.add(instruction.payload().get()) ? ACCEPTED : REJECTED);
        };
    ApplicationTester tester = new ApplicationTester(factory, CONFIGURATION, Duration.ofMinutes(2));
    tester.executeBlock(1, createSubmissions(1));

    assertThatThrownBy(() -> tester.executeBlock(2, createSubmissions(2, 1)))
        .isInstanceOf(NonDeterminismError.class)
        .hasMessageEndingWith("the outcome at index 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsAClockInARowOrAnEvent(boolean isEvent) {
    ApplicationTester tester =
        new ScriptedApplication(
                (_, context) -> {
                  if (isEvent) {
                    context.emitEvent(0, NOTICE, LongCodec.encodeValue(System.nanoTime()));
                  } else {
                    context.getState().putLong(NUMBERS, 0, System.nanoTime());
                  }
                  return ACCEPTED;
                })
            .createTester();

    assertThatThrownBy(() -> tester.executeBlock(1, createSubmissions(0)))
        .isInstanceOf(NonDeterminismError.class)
        .hasMessageEndingWith(isEvent ? "its events" : "the rows that it writes");
  }

  /** Has one instance of each kind of finding. */
  static final class NonDeterministicRules {
    static int counter;

    static Object readEnvironment() {
      LongSupplier clock = System::nanoTime;
      try {
        return Set.of(clock, new Random(), new Random(1), Math.pow(2, ++counter));
      } catch (StackOverflowError _) {
        return List.of(Thread.currentThread(), System.getenv(), Locale.getDefault());
      }
    }
  }

  @Test
  void scansTheClassesOfAJar(@TempDir Path directory) throws IOException {
    Path jar = directory.resolve("rules.jar");
    try (FileSystem contents = FileSystems.newFileSystem(jar, Map.of("create", "true"));
        InputStream classFile =
            TestKitTest.class.getResourceAsStream("TestKitTest$NonDeterministicRules.class")) {
      Files.copy(classFile, contents.getPath("Rules.class"));
    }

    assertThat(DeterminismScanner.scanClasses(jar))
        .map(finding -> finding.replaceAll("^\\S+ |, which.*", ""))
        .containsExactlyInAnyOrder(
            "is a mutable static field",
            "catches java/lang/StackOverflowError",
            "calls java/lang/System.nanoTime",
            "calls java/util/Random.<init>",
            "calls java/lang/Math.pow",
            "calls java/util/Set.of",
            "calls java/lang/Thread.currentThread",
            "calls java/lang/System.getenv",
            "calls java/util/Locale.getDefault");
    assertThatThrownBy(() -> DeterminismScanner.scanClasses(directory))
        .hasMessageContaining("contains no class file");
  }

  enum Side {
    BUY,
    SELL
  }

  /** Only the last three depend on the identity hash of an enum constant. */
  static final class EnumKeyRules {
    private final Set<Side> openSides = new HashSet<>();

    static Object listSortedKeys() {
      Map<Side, Long> totals = new EnumMap<>(Side.class);
      Map<Side, Long> counts = new LinkedHashMap<>();
      Map<String, Side> sides = new HashMap<>();
      return List.of(totals.keySet(), counts.keySet(), sides.keySet());
    }

    static Object listHashedKeys() {
      Map<DayOfWeek, Long> totals = new HashMap<>();
      return totals.keySet();
    }

    static Object listGroups(List<Side> sides) {
      Map<Side, List<Side>> groups = sides.stream().collect(Collectors.groupingBy(side -> side));
      return groups.values();
    }

    Object getFirstSide() {
      return openSides.iterator().next();
    }
  }

  static final class EnumLookupRules {
    static Object findTotal(Side side) {
      Map<Side, Long> totals = new HashMap<>();
      totals.put(Side.BUY, 1L);
      return totals.get(side);
    }
  }

  /** Bug 1255: both runs of the tester are in one JVM, where a constant keeps its hash. */
  @Test
  void findsIteratedHashCollectionsWithEnumKeys(@TempDir Path directory) throws IOException {
    for (Class<?> type : List.of(EnumKeyRules.class, EnumLookupRules.class, Side.class)) {
      String name = "TestKitTest$" + type.getSimpleName() + ".class";
      try (InputStream classFile = TestKitTest.class.getResourceAsStream(name)) {
        Files.copy(classFile, directory.resolve(name));
      }
    }

    assertThat(DeterminismScanner.scanClasses(directory))
        .map(finding -> finding.replaceAll("^\\S+[$]|, whose.*", ""))
        .containsExactlyInAnyOrder(
            "EnumKeyRules.<init> assigns a hash collection with enum keys to openSides",
            "EnumKeyRules.listHashedKeys assigns a hash collection with enum keys to totals",
            "EnumKeyRules.listGroups assigns a hash collection with enum keys to groups");
  }
}
