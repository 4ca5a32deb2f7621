package org.zinnia.tierlog.client.key;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Calls a vendor's PKCS #11 library on a 64-bit Linux, where every argument is one register. The
 * JDK's own provider for such libraries has no EdDSA.
 *
 * <p>Callers hold its monitor during each sequence of calls, since none may overlap {@link #reset}.
 */
@SuppressWarnings("restricted")
final class Pkcs11Module {
  /** Has the index of each function in {@code CK_FUNCTION_LIST}. */
  enum Call {
    INITIALIZE(0),
    FINALIZE(1),
    GET_SLOT_LIST(4),
    GET_TOKEN_INFO(6),
    OPEN_SESSION(12),
    CLOSE_SESSION(13),
    LOGIN(18),
    GET_ATTRIBUTE_VALUE(24),
    FIND_OBJECTS_INIT(26),
    FIND_OBJECTS(27),
    FIND_OBJECTS_FINAL(28),
    SIGN_INIT(42),
    SIGN(43);

    private final int index;

    Call(int index) {
      this.index = index;
    }
  }

  private static final long CKR_CRYPTOKI_ALREADY_INITIALIZED = 0x191;
  private static final long CKF_OS_LOCKING_OK = 2;
  private static final int MAX_ARGUMENTS = 5;

  /** A function ignores the registers after its last argument. */
  private static final MethodHandle INVOKER =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  /** By the address of {@code C_GetFunctionList}, since a library has one state in a process. */
  private static final Map<Long, Pkcs11Module> MODULES = new HashMap<>();

  /** The library's version, padded to one pointer, and then its functions. */
  private final MemorySegment functionList;

  /** False if the library is finalized, or if other code of this process has initialized it. */
  private boolean ownsInitialization;

  private long resetCount;

  /** Loads the library for the rest of the process's life. */
  static synchronized Pkcs11Module load(Path library) throws IOException {
    MemorySegment getFunctionList =
        SymbolLookup.libraryLookup(library, Arena.global())
            .find("C_GetFunctionList")
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "module-path " + library + " is not a PKCS #11 library"));
    Pkcs11Module module = MODULES.get(getFunctionList.address());
    if (module == null) {
      module = new Pkcs11Module(getFunctionList);
      MODULES.put(getFunctionList.address(), module);
    }
    return module;
  }

  private Pkcs11Module(MemorySegment getFunctionList) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment pointer = arena.allocate(ADDRESS);
      checkResult("GET_FUNCTION_LIST", invokeFunction(getFunctionList, pointer.address()));
      functionList =
          pointer.get(ADDRESS, 0).reinterpret((Call.SIGN.index + 2) * ADDRESS.byteSize());
    }
  }

  /** Does nothing if the library is initialized. */
  void initialize() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      long result =
          tryCall(
              Call.INITIALIZE,
              arena.allocateFrom(JAVA_LONG, 0, 0, 0, 0, CKF_OS_LOCKING_OK, 0).address());
      if (result != CKR_CRYPTOKI_ALREADY_INITIALIZED) {
        checkResult(Call.INITIALIZE.name(), result);
        ownsInitialization = true;
      }
    }
  }

  /** Ends every session, so that the next {@link #initialize} searches for tokens again. */
  void reset() {
    if (ownsInitialization) {
      tryCall(Call.FINALIZE, 0);
      ownsInitialization = false;
      resetCount++;
    }
  }

  /** After a change of the result, an earlier handle may name another session or key. */
  long getResetCount() {
    return resetCount;
  }

  void runCall(Call call, long... arguments) throws IOException {
    checkResult(call.name(), tryCall(call, arguments));
  }

  /** Returns the call's {@code CK_RV}. */
  long tryCall(Call call, long... arguments) {
    return invokeFunction(functionList.getAtIndex(ADDRESS, call.index + 1), arguments);
  }

  static void checkResult(String call, long result) throws IOException {
    if (result != 0) {
      throw new IOException("the PKCS #11 call %s failed with CK_RV 0x%X".formatted(call, result));
    }
  }

  private static long invokeFunction(MemorySegment function, long... arguments) {
    long[] registers = Arrays.copyOf(arguments, MAX_ARGUMENTS);
    try {
      return (long)
          INVOKER.invokeExact(
              function, registers[0], registers[1], registers[2], registers[3], registers[4]);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the PKCS #11 library", e);
    }
  }
}
