package example.queue;

import java.nio.ByteBuffer;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.EventType;

/**
 * A payment between two accounts. An account is {@code member (4) | index (4)}.
 *
 * @param id the log index of its instruction
 */
record QueuePayment(long id, long payer, long payee, long amount) {
  static final int BYTES = 4 * Long.BYTES;

  /** With the limit on the total balance, it keeps every sum within a long. */
  static final long MAX_AMOUNT = 1L << 44;

  static QueuePayment readFrom(ByteBuffer buffer) {
    return new QueuePayment(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  ByteBuffer writeTo(ByteBuffer buffer) {
    return buffer.putLong(id).putLong(payer).putLong(payee).putLong(amount);
  }

  static int getMember(long account) {
    return (int) (account >> Integer.SIZE);
  }

  /** Returns {@code paying member (4) | receiving member (4)}. */
  long getPair() {
    return ((long) getMember(payer) << Integer.SIZE) | getMember(payee);
  }

  static long reversePair(long pair) {
    return Long.rotateLeft(pair, Integer.SIZE);
  }

  void notifyMember(BlockContext context, long account, EventType type) {
    context.emitEvent(getMember(account), type, writeTo(ByteBuffer.allocate(BYTES)).array());
  }
}
