package org.zinnia.tierlog.runtime;

import static org.zinnia.tierlog.protocol.state.RowLeaf.NO_OWNER;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.state.QuotaTable;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.runtime.state.MerkleState;

/**
 * Charges each row to the member whose instruction has last added or enlarged it, until anyone
 * removes it. Half of the quota is divided equally, and the other half serves whoever exceeds that
 * share first. So a busy member has room, and none can use up another's share.
 */
final class StateQuota {
  private final MerkleState state;
  private final BitSet changedMembers = new BitSet();
  private long[] usedBytes = new long[0];
  private boolean isLimited;
  private long shareBytes;
  private long poolBytes;

  /** What all members use beyond their shares. */
  private long excessBytes;

  /** The member whose instruction is running, if there is a limit. */
  private int signer = NO_OWNER;

  private long signerStartBytes;

  StateQuota(MerkleState state) {
    this.state = state;
    for (Row row : state.listRows(Query.selectAll(QuotaTable.TABLE), Integer.MAX_VALUE)) {
      addBytes((int) LongCodec.decodeKey(row.getKey()), LongCodec.decodeValue(row.getValue()));
    }
    changedMembers.clear();
  }

  /** Until this call, new rows have no owner. Removing an owned row is credited all the same. */
  void setLimit(long quotaBytes, int memberCount) {
    isLimited = true;
    shareBytes = quotaBytes / 2 / memberCount;
    poolBytes = quotaBytes / 2;
    excessBytes = Arrays.stream(usedBytes).map(this::computeExcess).sum();
  }

  void beginInstruction(int member) {
    signer = isLimited ? member : NO_OWNER;
    signerStartBytes = getUsedBytes(signer);
  }

  /** Returns whether the instruction has added more than its member has room for. */
  boolean endInstruction() {
    long endBytes = getUsedBytes(signer);
    signer = NO_OWNER;
    return endBytes > signerStartBytes && endBytes > shareBytes && excessBytes > poolBytes;
  }

  /** Like {@link MerkleState#replaceRow}. A hook's write leaves the owner as it is. */
  RowLeaf.@Nullable Entry replaceRow(Table table, byte[] key, byte @Nullable [] value) {
    return writeRow(
        table,
        key,
        value,
        (previous, newValue) ->
            previous == null || (signer != NO_OWNER && newValue.length > previous.value().length)
                ? signer
                : previous.owner());
  }

  /** Undoes {@link #replaceRow}, which has returned {@code row}. */
  void restoreRow(Table table, byte[] key, RowLeaf.@Nullable Entry row) {
    var _ =
        writeRow(
            table,
            key,
            row == null ? null : row.value(),
            (_, _) -> row == null ? NO_OWNER : row.owner());
  }

  private RowLeaf.@Nullable Entry writeRow(
      Table table, byte[] key, byte @Nullable [] value, MerkleState.OwnerRule rule) {
    RowLeaf.Entry previous = state.replaceRow(table, key, value, rule);
    if (previous != null) {
      addBytes(previous.owner(), -QuotaTable.computeCharge(key, previous.value()));
    }
    if (value != null) {
      addBytes(rule.selectOwner(previous, value), QuotaTable.computeCharge(key, value));
    }
    return previous;
  }

  /** Writes each member's usage to the state, at the end of a block. */
  void storeUsage() {
    for (int member : changedMembers.stream().toArray()) {
      byte[] value = usedBytes[member] == 0 ? null : LongCodec.encodeValue(usedBytes[member]);
      state.replaceValue(QuotaTable.TABLE, LongCodec.encodeKey(member), value);
    }
    changedMembers.clear();
  }

  private long getUsedBytes(int member) {
    return member == NO_OWNER || member >= usedBytes.length ? 0 : usedBytes[member];
  }

  private void addBytes(int member, long byteCount) {
    if (member != NO_OWNER) {
      usedBytes = member < usedBytes.length ? usedBytes : Arrays.copyOf(usedBytes, member + 1);
      excessBytes +=
          computeExcess(usedBytes[member] + byteCount) - computeExcess(usedBytes[member]);
      usedBytes[member] += byteCount;
      changedMembers.set(member);
    }
  }

  private long computeExcess(long memberBytes) {
    return Math.max(0, memberBytes - shareBytes);
  }
}
