package org.zinnia.tierlog.runtime;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.EventType;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.runtime.state.MerkleState;

/** What an application sees during a call. It records the call's effects for a rollback. */
final class TransactionContext implements BuiltInContext, State {
  private final MerkleState state;
  private final StateQuota quota;
  private final DeclarationIndex declarations;
  private final FeedWriter feeds;
  private final AbortSignal abortSignal;
  private final UndoLog undoLog = new UndoLog();
  private long timestampMs;
  private long index;
  private boolean canRollBack;
  private int protocolVersion;
  private long term;
  private long unnamedTerm;

  TransactionContext(
      MerkleState state,
      StateQuota quota,
      DeclarationIndex declarations,
      FeedWriter feeds,
      AbortSignal abortSignal) {
    this.state = state;
    this.quota = quota;
    this.declarations = declarations;
    this.feeds = feeds;
    this.abortSignal = abortSignal;
  }

  /**
   * Starts a call.
   *
   * @param index the log index that its events record
   * @param canRollBack false for a call that may write too many rows to keep an undo log
   */
  void beginTransaction(long timestampMs, long index, boolean canRollBack) {
    this.timestampMs = timestampMs;
    this.index = index;
    this.canRollBack = canRollBack;
  }

  void setVersionAndTerms(int protocolVersion, long term, long unnamedTerm) {
    this.protocolVersion = protocolVersion;
    this.term = term;
    this.unnamedTerm = unnamedTerm;
  }

  @Override
  public int getProtocolVersion() {
    return protocolVersion;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public long getUnnamedTerm() {
    return unnamedTerm;
  }

  void commitTransaction() {
    undoLog.discardEntries();
    feeds.commitEvents();
  }

  void commitOnlyEvents() {
    undoLog.restoreValues(state, quota);
    feeds.commitEvents();
  }

  void rollBackTransaction() {
    undoLog.restoreValues(state, quota);
    feeds.rollBackEvents();
  }

  @Override
  public long getTimestampMs() {
    return timestampMs;
  }

  @Override
  public State getState() {
    return this;
  }

  @Override
  public void emitEvent(int member, EventType type, byte[] payload) {
    abortSignal.throwIfRaised();
    declarations.checkEventType(type);
    feeds.appendEvent(member, index, type, payload);
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    checkAccess(table);
    return state.getValue(table, key);
  }

  @Override
  public @Nullable ByteBuffer viewValue(Table table, byte[] key) {
    checkAccess(table);
    return state.viewValue(table, key);
  }

  @Override
  public void putValue(Table table, byte[] key, byte[] value) {
    writeValue(table, key, Objects.requireNonNull(value, "value"));
  }

  @Override
  public long getLong(Table table, long key, long defaultValue) {
    checkAccess(table);
    return state.getLong(table, key, defaultValue);
  }

  @Override
  public void putLong(Table table, long key, long value) {
    checkAccess(table);
    long previous = state.tryReplaceLong(table, key, value);
    if (previous == MerkleState.NOT_REPLACED) {
      writeValue(table, LongCodec.encodeKey(key), LongCodec.encodeValue(value));
    } else if (canRollBack) {
      undoLog.recordLong(table, key, previous);
    }
  }

  @Override
  public void fillLongs(Table table, long firstKey, int count, long value) {
    checkAccess(table);
    Checks.checkState(!canRollBack, "fillLongs cannot be rolled back");
    state.fillLongs(table, firstKey, count, value);
  }

  @Override
  public void removeValue(Table table, byte[] key) {
    writeValue(table, key, null);
  }

  @Override
  public List<Row> listRows(Query query, int maxCount) {
    checkAccess(query.getTable());
    return state.listRows(query, maxCount);
  }

  private void writeValue(Table table, byte[] key, byte @Nullable [] value) {
    checkAccess(table);
    RowLeaf.Entry previousRow = quota.replaceRow(table, key, value);
    if (canRollBack) {
      undoLog.recordRow(table, key, previousRow);
    }
  }

  private void checkAccess(Table table) {
    abortSignal.throwIfRaised();
    declarations.checkTable(table);
  }
}
