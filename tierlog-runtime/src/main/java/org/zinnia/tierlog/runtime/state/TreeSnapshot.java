package org.zinnia.tierlog.runtime.state;

import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.ProofNode;
import org.zinnia.tierlog.protocol.state.TreeProof;

/** One version of a {@link TreeState}. Every read holds a reference, so none sees reused memory. */
final class TreeSnapshot implements StateSnapshot {
  private final NodeMemory nodes;
  private final List<TableRoot> tables;
  private final long changedBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** True while this is the latest version of a memory that no state writes to. */
  private final AtomicBoolean isFinal;

  /** It does not refer to this snapshot once it is complete. */
  private final CompletableFuture<Hash> digest = new CompletableFuture<>();

  private TreeSnapshot(NodeMemory nodes, List<TableRoot> tables, boolean isFinal) {
    this.nodes = nodes;
    this.tables = List.copyOf(tables);
    this.changedBytes = nodes.getChangedBytes();
    this.isFinal = new AtomicBoolean(isFinal);
  }

  /** Seals the open version of {@code nodes}, and hashes it after {@code previousHashing}. */
  static TreeSnapshot sealVersion(
      NodeMemory nodes,
      List<TableRoot> tables,
      boolean isFinal,
      CompletableFuture<?> previousHashing) {
    TreeSnapshot snapshot = new TreeSnapshot(nodes, tables, isFinal);
    int version = nodes.getOpenVersion();
    nodes.sealVersion(snapshot);
    snapshot.referenceCount.incrementAndGet();
    var _ =
        previousHashing
            .thenApplyAsync(
                _ -> {
                  TreeHasher.hashVersion(nodes, version, tables, snapshot.changedBytes);
                  return snapshot.computeDigest();
                },
                TreeHasher.selectExecutor(snapshot.changedBytes))
            .whenComplete(snapshot::finishHashing);
    return snapshot;
  }

  /** Seals the first version of {@code nodes}, which have their hashes already. */
  static TreeSnapshot sealLoadedVersion(NodeMemory nodes, List<TableRoot> tables) {
    TreeSnapshot snapshot = new TreeSnapshot(nodes, tables, /* isFinal= */ true);
    nodes.sealVersion(snapshot);
    snapshot.digest.complete(snapshot.computeDigest());
    return snapshot;
  }

  private void finishHashing(Hash result, @Nullable Throwable failure) {
    release();
    if (failure == null) {
      digest.complete(result);
    } else {
      digest.completeExceptionally(failure);
    }
  }

  private Hash computeDigest() {
    return new TreeProof(
            tables.stream()
                .map(
                    table ->
                        new TreeProof.TableTree(
                            table.id(),
                            table.keyBytes(),
                            new ProofNode.Pruned(nodes.readHash(table.node()))))
                .toList())
        .getRoot();
  }

  NodeMemory getNodes() {
    return nodes;
  }

  List<TableRoot> getTables() {
    return tables;
  }

  CompletableFuture<?> getHashing() {
    return digest;
  }

  /** Returns the same rows in a memory of their own. */
  TreeSnapshot copySnapshot() {
    return readNodes(() -> new StateLoader().copyTables(nodes, tables).createTreeSnapshot());
  }

  @Override
  public MerkleState openState(int protocolVersion) {
    if (readNodes(() -> isFinal.getAndSet(false))) {
      return new TreeState(this, TreeState.MAX_VERSION);
    }
    TreeSnapshot copy = copySnapshot();
    MerkleState state = copy.openState(protocolVersion);
    copy.release();
    return state;
  }

  @Override
  public Hash getDigest() {
    try {
      return digest.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e;
    }
  }

  @Override
  public long getChangedBytes() {
    return changedBytes;
  }

  @Override
  public long getEncodedBytes() {
    return readNodes(() -> new TreeEncoder(nodes, tables).computeEncodedBytes());
  }

  @Override
  public byte @Nullable [] getValue(Table table, byte[] key) {
    table.checkKey(key);
    TreeCursor cursor = new TreeCursor(nodes);
    cursor.setKey(key);
    int root =
        tables.stream()
            .filter(held -> held.isTable(table))
            .mapToInt(TableRoot::node)
            .findAny()
            .orElse(NodeMemory.NONE);
    return this.<byte @Nullable []>readNodes(
        () -> cursor.seekRow(root) ? cursor.readValue() : null);
  }

  @Override
  public Bytes proveQuery(Query query) {
    // An empty state has no chunks, so its proof cannot depend on the version.
    return tables.isEmpty()
        ? EMPTY.proveQuery(query)
        : readNodes(() -> new TreeEncoder(nodes, tables).encodeProof(query));
  }

  @Override
  public List<Bytes> listChunks() {
    TreeChunks chunks = readNodes(() -> new TreeChunks(nodes, tables));
    return new ChunkList(
        chunks.streamByteCounts(), index -> readNodes(() -> chunks.encodeChunk(index)));
  }

  /** Calls {@code reader} once the nodes have their hashes. */
  private <T extends @Nullable Object> T readNodes(Supplier<T> reader) {
    Checks.checkState(tryRetain(), "the snapshot has been released");
    try {
      var _ = getDigest();
      return reader.get();
    } finally {
      release();
      Reference.reachabilityFence(this);
    }
  }

  @Override
  public boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void release() {
    int previousCount = referenceCount.getAndUpdate(count -> Math.max(0, count - 1));
    Checks.checkState(previousCount > 0, "the snapshot has been released already");
  }

  boolean isReleased() {
    return referenceCount.get() == 0;
  }
}
