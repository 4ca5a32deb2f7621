package org.zinnia.tierlog.protocol.state;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The only record of a gateway's streams that an application jar executes. The others are the
 * ledger's instructions and the gateway's own records, to which a jar could give any meaning.
 *
 * <pre>
 * "TLA1" | optional jarSha256 | length of the payload (4) | payload | bytes that execution ignores
 * </pre>
 *
 * @param jarSha256 the only jar that may execute it, or null if any jar may
 * @param payload what the jar receives
 */
public record JarInstruction(@Nullable Hash jarSha256, Bytes payload) implements Encodable {
  private static final Bytes PREFIX = Bytes.encodeUtf8("TLA1");

  /** Returns null unless {@code record} starts with a whole instruction. */
  public static @Nullable JarInstruction tryParse(Bytes record) {
    if (record.getLength() < PREFIX.getLength() || record.getByte(0) != PREFIX.getByte(0)) {
      return null;
    }
    Decoder decoder = new Decoder(record);
    try {
      return decoder.readFixedBytes(PREFIX.getLength()).equals(PREFIX)
          ? new JarInstruction(
              decoder.readOptional(Hash::decode), decoder.readBytes(Limits.MAX_INSTRUCTION_BYTES))
          : null;
    } catch (DecodeException _) {
      return null;
    }
  }

  /**
   * Returns what an application executes of a gateway's {@code record}, or null if nothing.
   *
   * @param runningJarSha256 null for the built-in ledger
   */
  public static @Nullable Bytes selectPayload(Bytes record, @Nullable Hash runningJarSha256) {
    JarInstruction instruction = tryParse(record);
    if (instruction == null) {
      return runningJarSha256 == null ? record : null;
    }
    return instruction.isExecutedBy(runningJarSha256) ? instruction.payload : null;
  }

  /** {@code runningJarSha256} is null for the built-in ledger. */
  public boolean isExecutedBy(@Nullable Hash runningJarSha256) {
    return runningJarSha256 != null && (jarSha256 == null || jarSha256.equals(runningJarSha256));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeFixedBytes(PREFIX).writeOptional(jarSha256).writeBytes(payload);
  }
}
