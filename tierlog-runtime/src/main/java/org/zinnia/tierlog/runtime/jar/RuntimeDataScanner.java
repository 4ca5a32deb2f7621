package org.zinnia.tierlog.runtime.jar;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Finds the use of locales and charsets that only some Java runtimes have under protocol version 4.
 * From version 5 on, such a locale fails on every runtime, and {@link ExtendedCharsets} are on all.
 */
public final class RuntimeDataScanner {
  /** {@code isConstant} is false if the code computes the name, which may be a portable one. */
  public record Finding(String description, boolean isConstant) {}

  /** {@code signature} matches a method whose last parameter is a name. */
  private record Lookup(String kind, Pattern signature, Predicate<String> isPortable) {}

  private static final Predicate<String> IS_PORTABLE_LOCALE =
      Pattern.compile("(?i)|ROOT|und|ENGLISH|en|US|en-US").asMatchPredicate();

  private static final List<Lookup> LOOKUPS =
      List.of(
          new Lookup(
              "locale",
              Pattern.compile(
                  "java/util/Locale(\\.(<init>|of|forLanguageTag)|\\$Builder\\.set(?!Locale\\()\\w+)\\(.*"),
              IS_PORTABLE_LOCALE),
          new Lookup(
              "charset",
              Pattern.compile(
                  "(java/nio/charset/Charset\\.(forName|isSupported)\\("
                      + "|java/lang/String\\.(getBytes\\(|<init>\\(\\[B(II)?)"
                      + "|java/io/ByteArrayOutputStream\\.toString\\("
                      + "|java/(io/(InputStreamReader|OutputStreamWriter|PrintStream)|util/Scanner)"
                      + "\\.<init>\\(L[^;]+;Z?)Ljava/lang/String;\\).*"),
              RuntimeDataScanner::isStandardCharset));

  /** The JDK's XSLT processor creates the locale of such an element itself. */
  private static final Pattern LOCALIZED_SORT =
      Pattern.compile(
          "<(\\w{1,64}:)?sort\\s[^<]{0,1024}?(?<![\\w:-])lang\\s*=\\s*[\"'](?!en(-US)?[\"'])");

  private RuntimeDataScanner() {}

  /** Throws {@link IllegalArgumentException} if a stylesheet in a jar's entry sorts by a locale. */
  static void checkStylesheets(byte[] entry) {
    Checks.checkArgument(
        !LOCALIZED_SORT.matcher(new String(entry, StandardCharsets.ISO_8859_1)).find(),
        "a stylesheet sorts by a lang attribute, whose locale not every Java runtime has, so replicas could compute different outcomes");
  }

  private static boolean isStandardCharset(String name) {
    // The fallback is returned for an unknown name.
    Charset charset = Charset.forName(name, null);
    return charset != null && charset.name().matches("US-ASCII|ISO-8859-1|UTF-(8|16|32)([BL]E)?");
  }

  /** Throws {@link IllegalArgumentException} for a constant name, or an invalid class file. */
  static void checkClass(byte[] classFile) {
    for (MethodModel method : ClassFile.of().parse(classFile).methods()) {
      for (Finding finding : scanMethod(method)) {
        Checks.checkArgument(
            !finding.isConstant(),
            "%s %s, so replicas could compute different outcomes",
            method.methodName().stringValue(),
            finding.description());
      }
    }
  }

  public static List<Finding> scanMethod(MethodModel method) {
    List<Finding> findings = new ArrayList<>();
    List<String> constants = new ArrayList<>();
    for (var element : method.code().stream().flatMap(CodeModel::elementStream).toList()) {
      if (element instanceof ConstantInstruction constant
          && constant.constantValue() instanceof String text) {
        constants.add(text);
      } else if (element instanceof Instruction instruction) {
        scanInstruction(instruction, constants, findings);
        constants.clear();
      }
    }
    return findings;
  }

  /** {@code constants} are the strings that were loaded right before {@code instruction}. */
  private static void scanInstruction(
      Instruction instruction, List<String> constants, List<Finding> findings) {
    if (instruction instanceof FieldInstruction field
        && field.owner().asInternalName().equals("java/util/Locale")
        && !IS_PORTABLE_LOCALE.test(field.name().stringValue())) {
      findings.add(describeConstant("locale", field.name().stringValue()));
    } else if (instruction instanceof InvokeInstruction call) {
      scanCall(call.method(), constants, findings);
    } else if (instruction instanceof InvokeDynamicInstruction call) {
      for (var argument : call.invokedynamic().bootstrap().arguments()) {
        if (argument instanceof MethodHandleEntry handle) {
          scanCall(handle.reference(), List.of(), findings);
        }
      }
    }
  }

  private static void scanCall(
      MemberRefEntry target, List<String> constants, List<Finding> findings) {
    String name = target.owner().asInternalName() + "." + target.name().stringValue();
    String type = target.type().stringValue();
    for (Lookup lookup : LOOKUPS) {
      if (!lookup.signature().matcher(name + type).matches()) {
        continue;
      }
      int nameCount =
          Collections.frequency(
              MethodTypeDesc.ofDescriptor(type).parameterList(), ConstantDescs.CD_String);
      if (constants.size() < nameCount) {
        findings.add(
            new Finding(
                "calls %s with a computed name, and Java runtimes differ in their %ss"
                    .formatted(name, lookup.kind()),
                false));
      } else {
        constants.subList(constants.size() - nameCount, constants.size()).stream()
            .filter(lookup.isPortable().negate())
            .findFirst()
            .ifPresent(constant -> findings.add(describeConstant(lookup.kind(), constant)));
      }
    }
  }

  private static Finding describeConstant(String kind, String name) {
    return new Finding(
        "uses the %s %s, which not every Java runtime has".formatted(kind, name), true);
  }
}
