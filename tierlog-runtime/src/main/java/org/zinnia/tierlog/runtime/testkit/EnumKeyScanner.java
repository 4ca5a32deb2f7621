package org.zinnia.tierlog.runtime.testkit;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LocalVariableType;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds hash collections with enum keys, in classes that iterate a map or a set. The hash of an
 * enum constant is constant in one JVM, so the {@link ApplicationTester} sees one order. The key
 * type comes from the variable that receives the collection, and a local one needs {@code javac
 * -g}.
 */
final class EnumKeyScanner {
  private record Variable(String name, String signature) {}

  /** An overload with a {@code Supplier} creates the caller's choice of collection. */
  private static final Pattern CREATION =
      Pattern.compile(
          "java/util/Hash(Map|Set)\\.(<init>|newHash).*"
              + "|java/util/stream/Collectors\\.(toSet|toMap|groupingBy)\\((?!.*Supplier).*");

  private static final Pattern ITERATION =
      Pattern.compile(
          "java/util/(Hash)?(Map|Set)\\.(entrySet|keySet|values|forEach|iterator|stream|toArray)\\(.*");

  private static final Pattern KEY_TYPE =
      Pattern.compile("Ljava/util/(?:Hash)?(?:Map|Set)<L([^;<]+);.*");

  private final Set<String> enumNames;

  EnumKeyScanner(List<ClassModel> classes) {
    enumNames =
        classes.stream()
            .filter(model -> model.flags().has(AccessFlag.ENUM))
            .map(model -> model.thisClass().asInternalName())
            .collect(Collectors.toSet());
  }

  List<String> scanMethod(ClassModel owner, MethodModel method) {
    List<CodeElement> code = streamCode(method).toList();
    List<String> findings = new ArrayList<>();
    boolean hasNewCollection = false;
    for (int index = 0; index < code.size(); index++) {
      CodeElement element = code.get(index);
      hasNewCollection |= isCallOf(element, CREATION);
      if (hasNewCollection && isAssignment(element)) {
        hasNewCollection = false;
        findVariable(owner, code, index)
            .filter(variable -> hasEnumKeys(variable) && iteratesCollection(owner))
            .ifPresent(
                variable ->
                    findings.add(
                        "assigns a hash collection with enum keys to "
                            + variable.name()
                            + ", whose iteration order differs between JVMs; use EnumMap or EnumSet"));
      }
    }
    return findings;
  }

  private static Stream<CodeElement> streamCode(MethodModel method) {
    return method.code().stream().flatMap(CodeModel::elementStream);
  }

  private static boolean iteratesCollection(ClassModel owner) {
    return owner.methods().stream()
        .flatMap(EnumKeyScanner::streamCode)
        .anyMatch(element -> isCallOf(element, ITERATION));
  }

  private static boolean isCallOf(CodeElement element, Pattern signature) {
    if (!(element instanceof InvokeInstruction call)) {
      return false;
    }
    MemberRefEntry target = call.method();
    return signature
        .matcher(
            target.owner().asInternalName()
                + "."
                + target.name().stringValue()
                + target.type().stringValue())
        .matches();
  }

  private static boolean isAssignment(CodeElement element) {
    return element instanceof StoreInstruction
        || (element instanceof FieldInstruction field
            && (field.opcode() == Opcode.PUTFIELD || field.opcode() == Opcode.PUTSTATIC));
  }

  /** Returns the target of the assignment at {@code index}, if it has a generic type. */
  private static Optional<Variable> findVariable(
      ClassModel owner, List<CodeElement> code, int index) {
    if (code.get(index) instanceof FieldInstruction assignment) {
      return owner.fields().stream()
          .filter(field -> field.fieldName().equalsString(assignment.name().stringValue()))
          .flatMap(field -> field.findAttribute(Attributes.signature()).stream())
          .map(
              type -> new Variable(assignment.name().stringValue(), type.signature().stringValue()))
          .findFirst();
    }
    int slot = ((StoreInstruction) code.get(index)).slot();
    // The scope of a declaration starts after its assignment.
    return code.subList(index + 1, code.size()).stream()
        .limit(1)
        .flatMap(
            next -> next instanceof LabelTarget start ? Stream.of(start.label()) : Stream.empty())
        .flatMap(
            start ->
                code.stream()
                    .filter(LocalVariableType.class::isInstance)
                    .map(LocalVariableType.class::cast)
                    .filter(local -> local.slot() == slot && local.startScope().equals(start)))
        .map(local -> new Variable(local.name().stringValue(), local.signature().stringValue()))
        .findFirst();
  }

  private boolean hasEnumKeys(Variable variable) {
    Matcher match = KEY_TYPE.matcher(variable.signature());
    return match.matches() && isEnum(match.group(1));
  }

  private boolean isEnum(String internalName) {
    try {
      return enumNames.contains(internalName)
          || Class.forName(
                  internalName.replace('/', '.'),
                  /* initialize= */ false,
                  EnumKeyScanner.class.getClassLoader())
              .isEnum();
    } catch (ClassNotFoundException _) {
      return false;
    }
  }
}
