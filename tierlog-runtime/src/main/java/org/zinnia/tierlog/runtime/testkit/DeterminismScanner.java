package org.zinnia.tierlog.runtime.testkit;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.runtime.jar.RuntimeDataScanner;

/**
 * Lists what class files use that can differ between replicas. It is a check for an author's
 * mistakes and not a sandbox: it does not follow calls into libraries that it is not given.
 */
public final class DeterminismScanner {
  /** {@code signature} matches a prefix of {@code class.method(parameter descriptors)}. */
  private record Rule(String cause, Pattern signature) {
    Rule(String cause, String... alternatives) {
      this(cause, Pattern.compile(String.join("|", alternatives)));
    }
  }

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              "reads a clock",
              "java/lang/System\\.(currentTimeMillis|nanoTime)",
              "java/time/\\w+\\.(now|system|tick)",
              "java/util/(Date\\.<init>\\(\\)|(Gregorian)?Calendar\\.)"),
          new Rule(
              "uses unseeded randomness",
              "java/util/(Splittable)?Random\\.<init>\\(\\)",
              "java/lang/(Strict)?Math\\.random",
              "java/util/UUID\\.randomUUID",
              "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)",
              "java/util/random/RandomGenerator(Factory)?\\.(of|getDefault)",
              "java/security/SecureRandom"),
          new Rule(
              "creates a collection whose iteration order differs between JVMs",
              "java/util/(Set|Map)\\.(of|copyOf)",
              "java/util/stream/Collectors\\.toUnmodifiable(Set|Map)",
              "java/util/(Identity|Weak)HashMap"),
          new Rule(
              "depends on the locale or the time zone",
              "java/lang/String\\.(toLowerCase\\(\\)|toUpperCase\\(\\)|formatted)",
              "java/lang/String\\.format\\(Ljava/lang/String;",
              "java/util/(Locale|TimeZone)\\.getDefault"),
          new Rule(
              "has results that differ between platforms; use StrictMath",
              "java/lang/Math\\.(a?(sin|cos|tan)[h2]?|exp|expm1|log\\w*|pow|cbrt|hypot)\\("),
          new Rule(
              "uses threads",
              "java/lang/Thread",
              "java/util/concurrent/(?!TimeUnit)",
              "java/util/[\\w/]+\\.parallel"),
          new Rule(
              "depends on the machine or the process",
              "java/lang/System\\.(getenv|getPropert|identityHashCode|lineSeparator|exit|load)",
              "java/lang/(Runtime\\.|Process|ref/|management/|foreign/)",
              "java/(net/|nio/file/|nio/channels/|io/(RandomAccess)?File|sql/)",
              "java/nio/ByteOrder\\.nativeOrder"));

  /** The compiler itself catches Throwable, for try-with-resources and record patterns. */
  private static final Pattern CAUGHT_ERROR = Pattern.compile("java/lang/\\w*Error");

  private DeterminismScanner() {}

  /** Returns one line for each finding in a jar, a directory of classes or one class file. */
  public static List<String> scanClasses(Path path) throws IOException {
    if (path.toString().endsWith(".jar")) {
      try (FileSystem jar = FileSystems.newFileSystem(path)) {
        return scanClasses(jar.getPath("/"));
      }
    }
    List<Path> files;
    try (Stream<Path> entries = Files.walk(path)) {
      files = entries.filter(entry -> entry.toString().endsWith(".class")).sorted().toList();
    }
    Checks.checkArgument(!files.isEmpty(), "%s contains no class file", path.toUri());
    List<String> findings = new ArrayList<>();
    List<ClassModel> models = new ArrayList<>();
    for (Path file : files) {
      models.add(ClassFile.of().parse(file));
    }
    EnumKeyScanner enumKeys = new EnumKeyScanner(models);
    for (ClassModel model : models) {
      String className = model.thisClass().asInternalName().replace('/', '.');
      for (FieldModel field : model.fields()) {
        if (field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.FINAL)) {
          findings.add(
              className + "." + field.fieldName().stringValue() + " is a mutable static field");
        }
      }
      for (MethodModel method : model.methods()) {
        String methodName = className + "." + method.methodName().stringValue();
        Stream.of(
                method.code().stream()
                    .flatMap(CodeModel::elementStream)
                    .flatMap(DeterminismScanner::findCauses),
                RuntimeDataScanner.scanMethod(method).stream()
                    .map(RuntimeDataScanner.Finding::description),
                enumKeys.scanMethod(model, method).stream())
            .flatMap(causes -> causes)
            .distinct()
            .forEach(cause -> findings.add(methodName + " " + cause));
      }
    }
    return findings;
  }

  private static Stream<String> findCauses(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> matchRules(call.method());
      case InvokeDynamicInstruction call ->
          call.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .flatMap(argument -> matchRules(((MethodHandleEntry) argument).reference()));
      case ExceptionCatch handler ->
          handler.catchType().stream()
              .map(ClassEntry::asInternalName)
              .filter(CAUGHT_ERROR.asMatchPredicate())
              .map(type -> "catches " + type);
      default -> Stream.empty();
    };
  }

  private static Stream<String> matchRules(MemberRefEntry target) {
    String name = target.owner().asInternalName() + "." + target.name().stringValue();
    return RULES.stream()
        .filter(rule -> rule.signature().matcher(name + target.type().stringValue()).lookingAt())
        .map(rule -> "calls " + name + ", which " + rule.cause());
  }
}
