package org.zinnia.tierlog.ledger.settlement;

import java.util.List;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.FastPath;
import org.zinnia.tierlog.runtime.state.MerkleState;

/**
 * Settles the plain transfers that need no rejection, no rollback and no row but the two amounts.
 * {@link TransferRules#executePlain} defines the rules, and executes every other transfer.
 */
final class PlainTransferFastPath implements FastPath {
  private final Balances balances;
  private final long[] payerKeys = new long[MAX_INSTRUCTION_COUNT];
  private final long[] payeeKeys = new long[MAX_INSTRUCTION_COUNT];
  private final long[] amounts = new long[MAX_INSTRUCTION_COUNT];

  PlainTransferFastPath(Balances balances) {
    this.balances = balances;
  }

  @Override
  public int executePrefix(long firstIndex, int member, List<Bytes> payloads, Context context) {
    MerkleState state = context.getState();
    int maxCount = balances.isActive(member) ? payloads.size() : 0;
    int count = 0;
    for (;
        count < maxCount
            && tryDecodeTransfer(payloads.get(count), member, context.getTimestampMs(), count);
        count++) {
      state.addPrefetch(LedgerTables.ACCOUNTS, payerKeys[count]);
      state.addPrefetch(LedgerTables.ACCOUNTS, payeeKeys[count]);
    }
    state.loadPrefetches();
    for (int offset = 0; offset < count; offset++) {
      // A closed account, or one in another currency, has a negative value. See AccountRow.
      if (!state.tryMoveAmount(
          LedgerTables.ACCOUNTS, payerKeys[offset], payeeKeys[offset], amounts[offset])) {
        return offset;
      }
      context.emitEvent(member, firstIndex + offset, LedgerEventTypes.EXECUTED);
      int payeeMember = getMember(payeeKeys[offset]);
      if (payeeMember != member) {
        context.emitEvent(payeeMember, firstIndex + offset, LedgerEventTypes.EXECUTED);
      }
    }
    return count;
  }

  /** Stores the fields at {@code offset}, and returns whether only the two rows can reject it. */
  private boolean tryDecodeTransfer(Bytes payload, int signer, long timestampMs, int offset) {
    int headerBytes = findHeaderBytes(payload, timestampMs);
    if (headerBytes == 0) {
      return false;
    }
    payerKeys[offset] = payload.getLong(Transfer.PAYER_MEMBER_OFFSET);
    payeeKeys[offset] = payload.getLong(Transfer.PAYEE_MEMBER_OFFSET);
    amounts[offset] = payload.getLong(Transfer.AMOUNT_OFFSET);
    return amounts[offset] > 0
        && getMember(payerKeys[offset]) == signer
        && balances.isActive(getMember(payeeKeys[offset]))
        && !MessageRecipients.mayHaveRecipients(payload, headerBytes);
  }

  /** Returns 0 unless {@code payload} is a plain transfer that has not expired. */
  private static int findHeaderBytes(Bytes payload, long timestampMs) {
    if (payload.getLength() >= Transfer.HEADER_BYTES && payload.getByte(0) == Transfer.VERSION) {
      return Transfer.HEADER_BYTES;
    }
    if (payload.getLength() < Transfer.EXPIRING_HEADER_BYTES
        || payload.getByte(0) != Transfer.EXPIRING_VERSION) {
      return 0;
    }
    long expiresAtMs = payload.getLong(Transfer.EXPIRY_OFFSET);
    return Transfer.isValidExpiry(payload.getLong(Transfer.EXPIRY_TAG_OFFSET), expiresAtMs)
            && timestampMs <= expiresAtMs
        ? Transfer.EXPIRING_HEADER_BYTES
        : 0;
  }

  private static int getMember(long accountKey) {
    return (int) (accountKey >> Integer.SIZE);
  }
}
