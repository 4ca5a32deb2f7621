package org.zinnia.tierlog.client.key;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Set;
import org.zinnia.tierlog.client.key.Pkcs11Module.Call;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** A session with one token. Only one thread may use it at a time. */
final class Pkcs11Session implements AutoCloseable {
  static final long CKO_PUBLIC_KEY = 2;
  static final long CKO_PRIVATE_KEY = 3;

  private static final long CKA_CLASS = 0;
  private static final long CKA_LABEL = 3;
  private static final long CKA_KEY_TYPE = 0x100;
  private static final long CKK_EC_EDWARDS = 0x40;
  private static final long CKA_EC_POINT = 0x181;
  private static final long CKF_SERIAL_SESSION = 4;
  private static final long CKM_EDDSA = 0x1057;
  private static final long CKR_USER_ALREADY_LOGGED_IN = 0x100;
  private static final int MAX_SLOTS = 1024;
  private static final int TOKEN_INFO_BYTES = 208;
  private static final int TOKEN_LABEL_BYTES = 32;
  private static final int MAX_VALUE_BYTES = 256;

  /** {@code CKR_PIN_INCORRECT}, {@code CKR_PIN_INVALID} and {@code CKR_PIN_LEN_RANGE}. */
  private static final Set<Long> PIN_REJECTIONS = Set.of(0xA0L, 0xA1L, 0xA2L);

  private final Pkcs11Module module;
  private final String tokenLabel;
  private final long handle;
  private final long resetCount;

  Pkcs11Session(Pkcs11Module module, String tokenLabel) throws IOException {
    this.module = module;
    this.tokenLabel = tokenLabel;
    this.resetCount = module.getResetCount();
    module.initialize();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(JAVA_LONG);
      module.runCall(
          Call.OPEN_SESSION, findSlot(arena), CKF_SERIAL_SESSION, 0, 0, result.address());
      handle = result.get(JAVA_LONG, 0);
    }
  }

  /** Returns false once a reset of the module has ended the session. It must not be used then. */
  boolean isOpen() {
    return resetCount == module.getResetCount();
  }

  /** Returns false if the token has rejected {@code pin}. */
  boolean logIn(String pin) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocateFrom(JAVA_BYTE, pin.getBytes(UTF_8));
      long result =
          module.tryCall(Call.LOGIN, handle, /* CKU_USER */ 1, text.address(), text.byteSize());
      if (result != CKR_USER_ALREADY_LOGGED_IN && !PIN_REJECTIONS.contains(result)) {
        Pkcs11Module.checkResult(Call.LOGIN.name(), result);
      }
      return !PIN_REJECTIONS.contains(result);
    }
  }

  /** Returns the handle of the only EdDSA key with that class and label. */
  long findObject(long objectClass, String label) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocateFrom(JAVA_BYTE, label.getBytes(UTF_8));
      MemorySegment template =
          arena.allocateFrom(
              JAVA_LONG,
              CKA_CLASS,
              arena.allocateFrom(JAVA_LONG, objectClass).address(),
              Long.BYTES,
              CKA_KEY_TYPE,
              arena.allocateFrom(JAVA_LONG, CKK_EC_EDWARDS).address(),
              Long.BYTES,
              CKA_LABEL,
              text.address(),
              text.byteSize());
      MemorySegment objects = arena.allocate(JAVA_LONG, 2);
      MemorySegment count = arena.allocate(JAVA_LONG);
      module.runCall(Call.FIND_OBJECTS_INIT, handle, template.address(), 3);
      module.runCall(Call.FIND_OBJECTS, handle, objects.address(), 2, count.address());
      module.runCall(Call.FIND_OBJECTS_FINAL, handle);
      if (count.get(JAVA_LONG, 0) != 1) {
        throw new IOException(
            "token \"%s\" has %s %s keys for EdDSA with the label \"%s\", expected one"
                .formatted(
                    tokenLabel,
                    count.get(JAVA_LONG, 0) == 0 ? "no" : "several",
                    objectClass == CKO_PUBLIC_KEY ? "public" : "private",
                    label));
      }
      return objects.get(JAVA_LONG, 0);
    }
  }

  Bytes readPoint(long publicKey) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(MAX_VALUE_BYTES);
      MemorySegment template =
          arena.allocateFrom(JAVA_LONG, CKA_EC_POINT, value.address(), value.byteSize());
      module.runCall(Call.GET_ATTRIBUTE_VALUE, handle, publicKey, template.address(), 1);
      return Bytes.wrap(value.asSlice(0, template.getAtIndex(JAVA_LONG, 2)).toArray(JAVA_BYTE));
    }
  }

  Bytes signMessage(long privateKey, Bytes message) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment input = arena.allocateFrom(JAVA_BYTE, message.toArray());
      MemorySegment signature = arena.allocate(MAX_VALUE_BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_LONG, signature.byteSize());
      module.runCall(
          Call.SIGN_INIT,
          handle,
          arena.allocateFrom(JAVA_LONG, CKM_EDDSA, 0, 0).address(),
          privateKey);
      module.runCall(
          Call.SIGN,
          handle,
          input.address(),
          input.byteSize(),
          signature.address(),
          length.address());
      return Bytes.wrap(signature.asSlice(0, length.get(JAVA_LONG, 0)).toArray(JAVA_BYTE));
    }
  }

  /** Ignores a failure, since the token may have ended the session already. */
  @Override
  public void close() {
    module.tryCall(Call.CLOSE_SESSION, handle);
  }

  private long findSlot(Arena arena) throws IOException {
    MemorySegment slots = arena.allocate(JAVA_LONG, MAX_SLOTS);
    MemorySegment count = arena.allocateFrom(JAVA_LONG, MAX_SLOTS);
    MemorySegment info = arena.allocate(TOKEN_INFO_BYTES, Long.BYTES);
    module.runCall(Call.GET_SLOT_LIST, /* with a token */ 1, slots.address(), count.address());
    for (int index = 0; index < Math.toIntExact(count.get(JAVA_LONG, 0)); index++) {
      long slot = slots.getAtIndex(JAVA_LONG, index);
      if (module.tryCall(Call.GET_TOKEN_INFO, slot, info.address()) == 0
          && new String(info.toArray(JAVA_BYTE), 0, TOKEN_LABEL_BYTES, UTF_8)
              .stripTrailing()
              .equals(tokenLabel)) {
        return slot;
      }
    }
    throw new IOException(
        "the PKCS #11 library has no token with the label \"" + tokenLabel + "\"");
  }
}
