package org.zinnia.tierlog.runtime.state;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Accesses memory by its address, which it cannot check. Under a replica's compiler options, the
 * accessors of {@code MemorySegment} make several calls each, and double the cost of a transfer.
 * See journal/row-trees.md. Method handles avoid a compiler warning that cannot be suppressed.
 */
final class NativeMemory {
  private static final boolean IS_BIG_ENDIAN = ByteOrder.nativeOrder().equals(ByteOrder.BIG_ENDIAN);

  private static final MethodHandle GET_BYTE =
      findMethod("getByte", methodType(byte.class, long.class));
  private static final MethodHandle GET_INT =
      findMethod("getInt", methodType(int.class, long.class));
  private static final MethodHandle GET_LONG =
      findMethod("getLong", methodType(long.class, long.class));
  private static final MethodHandle PUT_SHORT =
      findMethod("putShort", methodType(void.class, long.class, short.class));
  private static final MethodHandle PUT_INT =
      findMethod("putInt", methodType(void.class, long.class, int.class));
  private static final MethodHandle GET_WORD =
      findMethod("getLong", methodType(long.class, Object.class, long.class));
  private static final MethodHandle PUT_WORD =
      findMethod("putLong", methodType(void.class, Object.class, long.class, long.class));
  private static final MethodHandle COPY_MEMORY =
      findMethod(
          "copyMemory",
          methodType(void.class, Object.class, long.class, Object.class, long.class, long.class));
  private static final long ARRAY_OFFSET = findArrayOffset();

  private NativeMemory() {}

  private static MethodHandle findMethod(String name, MethodType type) {
    try {
      Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
      Field instance = unsafeClass.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      return MethodHandles.lookup().bind(instance.get(null), name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the module jdk.unsupported lacks Unsafe." + name, e);
    }
  }

  private static long findArrayOffset() {
    try {
      return (int)
          findMethod("arrayBaseOffset", methodType(int.class, Class.class))
              .invokeExact(byte[].class);
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  private static Error createError(Throwable cause) {
    return cause instanceof Error error
        ? error
        : new LinkageError("cannot access native memory", cause);
  }

  /** Returns an unsigned byte. */
  static int readByte(long address) {
    try {
      return (byte) GET_BYTE.invokeExact(address) & 0xFF;
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  /** In the CPU's byte order, like {@link #writeInt}. */
  static int readInt(long address) {
    try {
      return (int) GET_INT.invokeExact(address);
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  static void writeInt(long address, int value) {
    try {
      PUT_INT.invokeExact(address, value);
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  static long readBigEndian(long address) {
    try {
      long value = (long) GET_LONG.invokeExact(address);
      return IS_BIG_ENDIAN ? value : Long.reverseBytes(value);
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  static void writeBigEndianShort(long address, int value) {
    short stored = IS_BIG_ENDIAN ? (short) value : Short.reverseBytes((short) value);
    try {
      PUT_SHORT.invokeExact(address, stored);
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  static void writeBigEndianInt(long address, int value) {
    writeInt(address, IS_BIG_ENDIAN ? value : Integer.reverseBytes(value));
  }

  /** The two ranges may overlap. */
  static void copyBytes(long sourceAddress, long targetAddress, int length) {
    copyMemory(null, sourceAddress, null, targetAddress, length);
  }

  static void readBytes(long address, byte[] target, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, target.length);
    copyMemory(null, address, target, ARRAY_OFFSET + offset, length);
  }

  static void writeBytes(long address, byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    copyMemory(source, ARRAY_OFFSET + offset, null, address, length);
  }

  /** This and the next two copy a few words of 8 bytes, without the call that the others make. */
  static void copyWords(long sourceAddress, long targetAddress, int wordCount) {
    copyWords(null, sourceAddress, null, targetAddress, wordCount);
  }

  static void readWords(long address, byte[] target, int offset, int wordCount) {
    checkWords(target, offset, wordCount);
    copyWords(null, address, target, ARRAY_OFFSET + offset, wordCount);
  }

  static void writeWords(long address, byte[] source, int offset, int wordCount) {
    checkWords(source, offset, wordCount);
    copyWords(source, ARRAY_OFFSET + offset, null, address, wordCount);
  }

  private static void checkWords(byte[] array, int offset, int wordCount) {
    if (offset < 0 || offset + (long) wordCount * Long.BYTES > array.length) {
      throw new ArrayIndexOutOfBoundsException(offset);
    }
  }

  private static void copyWords(
      byte @Nullable [] source,
      long sourceOffset,
      byte @Nullable [] target,
      long targetOffset,
      int wordCount) {
    try {
      for (int offset = 0; offset < wordCount * Long.BYTES; offset += Long.BYTES) {
        long word = (long) GET_WORD.invokeExact((Object) source, sourceOffset + offset);
        PUT_WORD.invokeExact((Object) target, targetOffset + offset, word);
      }
    } catch (Throwable e) {
      throw createError(e);
    }
  }

  private static void copyMemory(
      @Nullable Object source,
      long sourceOffset,
      @Nullable Object target,
      long targetOffset,
      long length) {
    try {
      COPY_MEMORY.invokeExact(source, sourceOffset, target, targetOffset, length);
    } catch (Throwable e) {
      throw createError(e);
    }
  }
}
