package org.zinnia.tierlog.gateway.payment;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.state.JarInstruction;

/**
 * A caller's instruction other than a {@link Payment}, and the key under which it is saved at most
 * once.
 *
 * @param instruction a {@link LedgerInstruction} or a {@link JarInstruction}
 */
public record KeyedInstruction(String idempotencyKey, Encodable instruction)
    implements KeyedRecord {
  public static final int MAX_PAYLOAD_BYTES = Payment.MAX_ATTACHMENT_BYTES;

  public KeyedInstruction {
    Payment.checkKey(idempotencyKey);
  }

  /** Returns the instruction with which {@code bytes} start, or null if there is none. */
  public static @Nullable Encodable tryParseInstruction(Bytes bytes) {
    LedgerInstruction instruction = LedgerInstruction.tryParse(bytes);
    return instruction != null ? instruction : JarInstruction.tryParse(bytes);
  }

  /** Returns the digest that distinguishes a retry from another instruction under the same key. */
  public Bytes computeDigest() {
    return Payment.digestBytes(instruction.toBytes());
  }

  @Override
  public boolean matchesApplication(@Nullable Hash jarSha256) {
    return instruction instanceof JarInstruction forJar
        ? forJar.isExecutedBy(jarSha256)
        : jarSha256 == null;
  }
}
