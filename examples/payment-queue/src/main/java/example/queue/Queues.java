package example.queue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;

/** Each account's waiting payments, oldest first, and the accounts that offsetting must examine. */
record Queues(State state) {
  static final int MAX_PER_ACCOUNT = State.MAX_VALUE_BYTES / QueuePayment.BYTES;

  /** Without it, one member could fill every replica's heap. */
  static final int MAX_PER_MEMBER = 8192;

  private static byte[] createKey(long account) {
    return ByteBuffer.allocate(QueueSchema.QUEUES.keyBytes()).putLong(account).array();
  }

  boolean hasPayments(long account) {
    return state.getLong(QueueSchema.QUEUED_ACCOUNTS, account, 0) != 0;
  }

  private byte[] readQueue(long account) {
    return hasPayments(account)
        ? state.getValue(QueueSchema.QUEUES, createKey(account))
        : new byte[0];
  }

  List<QueuePayment> listPayments(long account) {

    List<QueuePayment> payments = new ArrayList<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(readQueue(account)); buffer.hasRemaining(); ) {
      payments.add(QueuePayment.readFrom(buffer));
    }
    return payments;
  }

  /** Returns false if the account's or its member's queues are full. */
  boolean tryAppend(QueuePayment payment) {
    byte[] key = createKey(payment.payer());
    byte[] value = readQueue(payment.payer());
    int member = QueuePayment.getMember(payment.payer());
    long queuedCount = state.getLong(QueueSchema.QUEUED_COUNTS, member, 0);
    if (value.length == MAX_PER_ACCOUNT * QueuePayment.BYTES || queuedCount == MAX_PER_MEMBER) {
      return false;
    }
    state.putLong(QueueSchema.QUEUED_COUNTS, member, queuedCount + 1);
    state.putValue(
        QueueSchema.QUEUES,
        key,
        payment.writeTo(ByteBuffer.allocate(value.length + QueuePayment.BYTES).put(value)).array());
    if (value.length == 0) {
      state.putLong(QueueSchema.QUEUED_ACCOUNTS, payment.payer(), 1);
    }
    markChanged(payment.payer());
    return true;
  }

  /**
   * Replaces a queue by the {@code remaining} payments, after {@code removedCount} have left it.
   */
  void shortenQueue(long account, List<QueuePayment> remaining, int removedCount) {
    int member = QueuePayment.getMember(account);
    state.putLong(
        QueueSchema.QUEUED_COUNTS,
        member,
        state.getLong(QueueSchema.QUEUED_COUNTS, member, 0) - removedCount);
    if (remaining.isEmpty()) {
      state.removeValue(QueueSchema.QUEUES, createKey(account));
      state.removeValue(QueueSchema.QUEUED_ACCOUNTS, LongCodec.encodeKey(account));
    } else {
      ByteBuffer buffer = ByteBuffer.allocate(remaining.size() * QueuePayment.BYTES);
      remaining.forEach(payment -> payment.writeTo(buffer));
      state.putValue(QueueSchema.QUEUES, createKey(account), buffer.array());
    }
  }

  /** Has the end of the block examine the account's queue, if it has one. */
  void markChanged(long account) {
    if (hasPayments(account)) {
      state.putValue(QueueSchema.CHANGED_ACCOUNTS, LongCodec.encodeKey(account), new byte[0]);
    }
  }

  void clearChanged(long account) {
    state.removeValue(QueueSchema.CHANGED_ACCOUNTS, LongCodec.encodeKey(account));
  }

  /**
   * Returns up to {@code maxCount} accounts that have a row in {@code table}, from {@code first} on
   * and then from 0.
   */
  List<Long> listAccounts(Table table, long first, int maxCount) {
    Query all = Query.selectAll(table);
    byte[] firstKey = Arrays.copyOf(LongCodec.encodeKey(first), table.keyBytes());
    List<Row> rows =
        new ArrayList<>(
            state.listRows(Query.selectRange(table, firstKey, all.getLastKey()), maxCount));
    rows.addAll(state.listRows(all, maxCount - rows.size()));
    return rows.stream().map(row -> ByteBuffer.wrap(row.getKey()).getLong()).distinct().toList();
  }
}
