package org.zinnia.tierlog.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Calendar;
import java.util.Date;
import java.util.Timer;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGeneratorFactory;
import org.junit.jupiter.api.Test;

/**
 * Keeps the modules from consensus to replica a function of their inputs, so that a simulation
 * replays from its seed. Time, randomness and I/O must come from the caller.
 */
class DeterminismArchitectureTest {
  private static final JavaClasses DETERMINISTIC_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(
              "org.zinnia.tierlog.consensus",
              "org.zinnia.tierlog.core",
              "org.zinnia.tierlog.dissemination",
              "org.zinnia.tierlog.mempool",
              "org.zinnia.tierlog.ordering",
              "org.zinnia.tierlog.execution",
              "org.zinnia.tierlog.replica");

  @Test
  void stateMachinesPerformNoIo() {
    assertNoDependencyOn(
        resideInAnyPackage(
            "java.io..", "java.nio.file..", "java.nio.channels..", "java.net..", "javax.net.."));
    assertNoDependencyOn(resideInAnyPackage("io.grpc..", "io.netty.."));
    assertNoDependencyOn(belongToAnyOf(Process.class, ProcessBuilder.class, Runtime.class));
  }

  @Test
  void stateMachinesUseNoThreads() {
    assertNoDependencyOn(
        assignableTo(Thread.class)
            .or(assignableTo(Timer.class))
            .or(resideInAnyPackage("java.util.concurrent", "java.util.concurrent.locks"))
            .and(not(belongToAnyOf(TimeUnit.class))));
    assertNoCallTo("java\\..*\\.(parallel\\w*|wait)\\(.*");
  }

  @Test
  void stateMachinesReadNoClock() {
    assertNoDependencyOn(
        assignableTo(InstantSource.class)
            .or(assignableTo(Date.class))
            .or(assignableTo(Calendar.class)));
    assertNoCallTo("java.lang.System.(nanoTime|currentTimeMillis)\\(\\)");
    assertNoCallTo("java\\.time\\..*\\.now\\(.*");
  }

  @Test
  void stateMachinesUseNoUnseededRandomness() {
    assertNoDependencyOn(
        assignableTo(SecureRandom.class).or(assignableTo(RandomGeneratorFactory.class)));
    assertNoCallTo("java.util.(Splittable)?Random.<init>\\(\\)");
    assertNoCallTo("java.util.random.RandomGenerator.*\\.(of|getDefault)\\(.*");
    assertNoCallTo("java.lang.(Strict)?Math.random\\(\\)|java.util.UUID.randomUUID\\(\\)");
    assertNoCallTo("java.util.Collections.shuffle\\(java.util.List\\)");
  }

  private static void assertNoDependencyOn(DescribedPredicate<? super JavaClass> forbiddenClasses) {
    noClasses()
        .should()
        .dependOnClassesThat(forbiddenClasses)
        .allowEmptyShould(true)
        .check(DETERMINISTIC_CLASSES);
  }

  /** Rejects calls and method references whose target's full name matches the pattern. */
  private static void assertNoCallTo(String signaturePattern) {
    DescribedPredicate<JavaAccess<?>> isForbidden =
        describe(
            "the signature matches " + signaturePattern,
            access -> access.getTarget().getFullName().matches(signaturePattern));
    noClasses()
        .should()
        .accessTargetWhere(isForbidden)
        .allowEmptyShould(true)
        .check(DETERMINISTIC_CLASSES);
  }
}
