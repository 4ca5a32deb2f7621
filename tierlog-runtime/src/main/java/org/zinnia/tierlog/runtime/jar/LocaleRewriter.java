package org.zinnia.tierlog.runtime.jar;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Makes a jar's class obtain its locales through {@link PortableLocales}. Only some runtimes have
 * the data of other locales, and those data change with the JDK's version.
 */
final class LocaleRewriter {
  private static final ClassDesc LOCALE = ClassDesc.of(Locale.class.getName());
  private static final ClassDesc GUARD = ClassDesc.of(PortableLocales.class.getName());

  /** Matches {@code owner.name descriptor} of the JDK's constants and methods that give locales. */
  private static final Pattern SOURCE =
      Pattern.compile(
          "java/util/Locale\\.((<init>|of|forLanguageTag|availableLocales) .*"
              + "|(?!(ROOT|ENGLISH|US) )\\w+ Ljava/util/Locale;)"
              + "|java/util/Locale\\$Builder\\.build .*"
              + "|java/(text|util|time/format)/\\w+\\.getAvailableLocales .*");

  private LocaleRewriter() {}

  /** Throws {@link IllegalArgumentException} for an invalid class file. */
  static byte[] rewriteClass(byte[] classFile) {
    // Computing stack maps would load the jar's classes. No branch is added, so the old ones hold.
    ClassFile context = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = context.parse(classFile);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member && isSource(member)) {
        return context.transformClass(
            model, ClassTransform.transformingMethods(LocaleRewriter::rewriteMethod));
      }
    }
    return classFile;
  }

  private static boolean isSource(MemberRefEntry member) {
    return SOURCE
        .matcher(member.owner().asInternalName() + "." + member.name() + " " + member.type())
        .matches();
  }

  private static void rewriteMethod(MethodBuilder method, MethodElement element) {
    if (element instanceof CodeModel code) {
      method.transformCode(
          code,
          CodeTransform.endHandler(
                  builder ->
                      code.findAttribute(Attributes.stackMapTable())
                          .map(table -> StackMapTableAttribute.of(table.entries()))
                          .ifPresent(builder::with))
              .andThen(LocaleRewriter::rewriteInstruction));
    } else {
      method.with(element);
    }
  }

  private static void rewriteInstruction(CodeBuilder builder, CodeElement element) {
    switch (element) {
      case FieldInstruction field
          when field.opcode() == Opcode.GETSTATIC && isSource(field.field()) ->
          builder.with(field).invokestatic(GUARD, "checkLocale", MethodTypeDesc.of(LOCALE, LOCALE));
      case InvokeInstruction call when isSource(call.method()) -> rewriteCall(builder, call);
      case InvokeDynamicInstruction call -> {
        var bootstrap = call.invokedynamic().bootstrap();
        var pool = builder.constantPool();
        builder.invokedynamic(
            pool.invokeDynamicEntry(
                pool.bsmEntry(
                    bootstrap.bootstrapMethod(),
                    bootstrap.arguments().stream()
                        .map(argument -> rewriteArgument(builder, argument))
                        .toList()),
                call.invokedynamic().nameAndType()));
      }
      default -> builder.with(element);
    }
  }

  private static void rewriteCall(CodeBuilder builder, InvokeInstruction call) {
    DirectMethodHandleDesc replacement = findReplacement(call.method());
    MethodTypeDesc type = replacement.invocationType();
    if (call.opcode() != Opcode.INVOKESPECIAL) {
      builder.invokestatic(GUARD, replacement.methodName(), type);
      return;
    }
    // The constructor must still run, so the check gets copies of its arguments.
    int[] slots = new int[type.parameterCount()];
    for (int index = slots.length - 1; index >= 0; index--) {
      slots[index] = builder.allocateLocal(TypeKind.REFERENCE);
      builder.astore(slots[index]);
    }
    for (int copy = 0; copy < 2; copy++) {
      for (int slot : slots) {
        builder.aload(slot);
      }
    }
    builder.invokestatic(GUARD, replacement.methodName(), type).pop().with(call);
  }

  private static LoadableConstantEntry rewriteArgument(
      CodeBuilder builder, LoadableConstantEntry argument) {
    return argument instanceof MethodHandleEntry handle
            && handle.reference().type().charAt(0) == '('
            && isSource(handle.reference())
        ? builder.constantPool().methodHandleEntry(findReplacement(handle.reference()))
        : argument;
  }

  private static DirectMethodHandleDesc findReplacement(MemberRefEntry method) {
    String name = method.name().stringValue();
    MethodTypeDesc type = MethodTypeDesc.ofDescriptor(method.type().stringValue());
    if (name.equals(ConstantDescs.INIT_NAME)) {
      name = "of";
      type = type.changeReturnType(LOCALE);
    } else if (type.returnType().equals(ConstantDescs.CD_Set)) {
      name = "getAvailableLocaleSet";
    } else if (name.equals("build")) {
      type = type.insertParameterTypes(0, method.owner().asSymbol());
    }
    return MethodHandleDesc.ofMethod(DirectMethodHandleDesc.Kind.STATIC, GUARD, name, type);
  }
}
