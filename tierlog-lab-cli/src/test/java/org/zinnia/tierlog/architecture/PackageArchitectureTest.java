package org.zinnia.tierlog.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Checks the dependencies between the packages of every module. */
class PackageArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.zinnia.tierlog");

  @Test
  void packagesFormNoCycle() {
    slices().matching("org.zinnia.tierlog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void productionCodeUsesNeitherTheLabNorTheSimulatedDisk() {
    String[] labPackages = {"..tierlog.lab..", "..tierlog.storage.memory"};
    noClasses()
        .that()
        .resideOutsideOfPackages(labPackages)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(labPackages)
        .check(CLASSES);
  }

  @Test
  void theProtocolModuleOpensNoConnection() {
    noClasses()
        .that()
        .resideInAPackage("..tierlog.protocol..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io.grpc.ManagedChannel.*")
        .check(CLASSES);
  }
}
