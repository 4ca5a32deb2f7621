package org.zinnia.tierlog.gateway.payment;

import java.security.SecureRandom;
import java.util.List;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * One gateway's period as its member's writer. It starts with one ordered record, after which the
 * log accepts no bundle of an earlier generation. It ends with the next such record, or with a
 * recovery plan.
 *
 * @param logTerm the log's term. A plan can discard records, so numbers repeat between terms.
 * @param number how many records the member's generation stream has, including this generation's
 */
public record WriterGeneration(long logTerm, long number) {
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * Submits the record that starts this generation, and blocks until its sequence is decided.
   * Returns true to at most one call, because a random nonce follows {@code announcement}.
   */
  public boolean tryStart(LogAccess log, int member, Bytes announcement) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    Bytes instruction =
        new Encoder().writeFixedBytes(announcement).writeFixedBytes(Bytes.wrap(nonce)).toBytes();
    InstructionId id = new InstructionId(member, StreamSet.GENERATION_STREAM, number - 1);
    return log.submitBundle(id, List.of(instruction), this)
        .join()
        .getFirst()
        .instruction()
        .equals(instruction);
  }
}
