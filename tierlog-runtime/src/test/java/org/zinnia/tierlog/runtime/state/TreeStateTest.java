package org.zinnia.tierlog.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.ProofNode;
import org.zinnia.tierlog.protocol.state.RowLeaf;
import org.zinnia.tierlog.protocol.state.StateProof;
import org.zinnia.tierlog.protocol.state.TreeProof;

/** {@link MerkleStateTest} has what holds for the states of all versions. */
class TreeStateTest {
  private static final Table NUMBERS = new Table(2, "numbers", Long.BYTES);

  private record Version(StateSnapshot snapshot, NavigableMap<byte[], byte[]> rows) {}

  private static TreeState createState() {
    return TreeState.createEmpty(TreeState.MAX_VERSION);
  }

  private static TreeState createNumbers(int rowCount, long value) {
    TreeState state = createState();
    for (long key = 0; key < rowCount; key++) {
      state.replaceValue(NUMBERS, LongCodec.encodeKey(key), LongCodec.encodeValue(value));
    }
    return state;
  }

  private static List<Row> listRows(Map<byte[], byte[]> rows) {
    return rows.entrySet().stream().map(row -> new Row(row.getKey(), row.getValue())).toList();
  }

  private static List<Row> proveAllRows(StateSnapshot snapshot, Table table) {
    List<Row> rows = new ArrayList<>();
    for (Query query = Query.selectAll(table); query != null; ) {
      var result =
          Decoder.decodeAll(snapshot.proveQuery(query), StateProof::decode)
              .verifyQuery(query, snapshot.getDigest());
      rows.addAll(result.rows());
      query = result.remainder();
    }
    return rows;
  }

  /** The definition in docs/reference/formats.md. */
  private static Hash computeDigest(
      Table table, NavigableMap<byte[], byte[]> rows, ToIntFunction<byte[]> ownerSelector) {
    List<RowLeaf.Entry> entries =
        rows.entrySet().stream()
            .map(
                row ->
                    new RowLeaf.Entry(
                        row.getKey(), row.getValue(), ownerSelector.applyAsInt(row.getValue())))
            .toList();
    return rows.isEmpty()
        ? Hash.ZERO
        : Hash.compute(
            new Encoder()
                .writeByte(20)
                .writeByte(table.id())
                .writeByte(table.keyBytes())
                .write(hashSubtree(entries))
                .toBytes());
  }

  private static Hash hashSubtree(List<RowLeaf.Entry> entries) {
    if (entries.size() == 1
        || entries.stream().mapToInt(row -> row.key().length + row.value().length).sum() <= 1024) {
      return Hash.compute(
          new Encoder()
              .writeByte(18)
              .writeFixedBytes(Bytes.wrap(RowLeaf.encodeEntries(entries)))
              .toBytes());
    }
    byte[] firstKey = entries.getFirst().key();
    int depth =
        IntStream.iterate(0, index -> index + 1)
            .filter(
                index ->
                    KeyDigits.getDigit(firstKey, index)
                        != KeyDigits.getDigit(entries.getLast().key(), index))
            .findFirst()
            .orElseThrow();
    Map<Integer, List<RowLeaf.Entry>> children = new TreeMap<>();
    entries.forEach(
        row ->
            children
                .computeIfAbsent(KeyDigits.getDigit(row.key(), depth), _ -> new ArrayList<>())
                .add(row));
    Encoder content = new Encoder().writeByte(19).writeByte(depth);
    content.writeFixedBytes(Bytes.wrap(KeyDigits.createPrefix(firstKey, depth)));
    content.writeByte(children.keySet().stream().mapToInt(digit -> 1 << digit).sum());
    children.values().forEach(child -> content.write(hashSubtree(child)));
    return Hash.compute(content.toBytes());
  }

  private static byte[] drawKey(Random random, String pattern, int keyBytes) {
    byte[] key = new byte[keyBytes];
    switch (pattern) {
      case "random" -> random.nextBytes(key);
      case "counter" -> {
        int counter = random.nextInt(3000);
        key[Math.max(0, keyBytes - 2)] = (byte) (counter >> Byte.SIZE);
        key[keyBytes - 1] = (byte) counter;
      }
      default -> {
        // Few set bits give the longest paths, and prefixes that end inside a byte.
        for (int count = random.nextInt(4); count > 0; count--) {
          key[random.nextInt(keyBytes)] |= (byte) (1 << random.nextInt(Byte.SIZE));
        }
      }
    }
    return key;
  }

  private static byte[] drawValue(Random random, int minBytes, int maxBytes) {
    boolean isTypical = random.nextInt(maxBytes > 100 ? 30 : 2) > 0;
    byte[] value = new byte[isTypical ? minBytes : random.nextInt(minBytes, maxBytes + 1)];
    random.nextBytes(value);
    return value;
  }

  @ParameterizedTest
  @CsvSource({
    "random,1,0,0", "random,1,6,9", "random,2,0,0", "random,16,8,8", "random,16,0,4096",
        "counter,8,6,6",
    "counter,8,6,8", "counter,9,40,4096", "counter,64,0,0", "sparse,3,20,20", "sparse,8,0,60",
        "sparse,64,0,0",
    "sparse,64,600,700"
  })
  void everyRetainedVersionHasTheRowsAndTheDigestOfASortedMap(
      String pattern, int keyBytes, int minValueBytes, int maxValueBytes) {
    Random random = new Random(31L * keyBytes + maxValueBytes);
    Table table = new Table(7, "rows", keyBytes);
    int ownedCount = new int[] {0, 8, 256}[keyBytes % 3];
    ToIntFunction<byte[]> ownerSelector =
        value ->
            value.length > 0 && Byte.toUnsignedInt(value[0]) < ownedCount
                ? 3 * Byte.toUnsignedInt(value[0])
                : RowLeaf.NO_OWNER;
    // The low limit also makes the state move to new memory.
    MerkleState state = TreeState.createEmpty(/* maxVersion= */ 45);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    List<Version> versions = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      // The table grows and shrinks twice.
      int removalPercent = round % 30 < 15 ? 15 : 90;
      for (int count = random.nextInt(1 << random.nextInt(4, 11)); count > 0; count--) {
        byte[] key = drawKey(random, pattern, keyBytes);
        boolean removes = random.nextInt(100) < removalPercent;
        if (model.ceilingKey(key) != null && random.nextInt(5) < (removes ? 4 : 1)) {
          key = model.ceilingKey(key);
        }
        byte[] value = removes ? null : drawValue(random, minValueBytes, maxValueBytes);
        RowLeaf.Entry previous =
            state.replaceRow(table, key, value, (_, written) -> ownerSelector.applyAsInt(written));
        assertThat(previous == null ? null : previous.value())
            .isEqualTo(removes ? model.remove(key) : model.put(key, value));
        assertThat(state.viewValue(table, key)).isEqualTo(removes ? null : ByteBuffer.wrap(value));
        checkRange(state, model, table, key, drawKey(random, pattern, keyBytes));
      }
      Version version = new Version(state.createSnapshot(), new TreeMap<>(model));
      assertThat(version.snapshot.getDigest())
          .isEqualTo(computeDigest(table, model, ownerSelector));
      versions.add(version);
      while (versions.size() > random.nextInt(2, 12)) {
        Version released = versions.remove(random.nextInt(versions.size()));
        assertThat(proveAllRows(released.snapshot, table)).isEqualTo(listRows(released.rows));
        released.snapshot.release();
      }
    }
    for (Version version : versions) {
      StateSnapshot loaded =
          StateSnapshot.loadChunks(
              version.snapshot.listChunks().iterator(), version.snapshot.getDigest());
      assertThat(proveAllRows(loaded, table)).isEqualTo(listRows(version.rows));
    }
  }

  private static void checkRange(
      MerkleState state,
      NavigableMap<byte[], byte[]> model,
      Table table,
      byte[] key,
      byte[] otherKey) {
    boolean isAscending = Arrays.compareUnsigned(key, otherKey) <= 0;
    byte[] firstKey = isAscending ? key : otherKey;
    byte[] lastKey = isAscending ? otherKey : key;
    List<Row> expected = new ArrayList<>();
    var iterator = model.subMap(firstKey, true, lastKey, true).entrySet().iterator();
    while (iterator.hasNext() && expected.size() < 3) {
      Map.Entry<byte[], byte[]> row = iterator.next();
      expected.add(new Row(row.getKey(), row.getValue()));
    }
    assertThat(state.listRows(Query.selectRange(table, firstKey, lastKey), 3)).isEqualTo(expected);
  }

  @Test
  void numbersAndTransfersAgreeWithAMap() {
    Random random = new Random(1);
    TreeState state = createNumbers(200_000, 100);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    state
        .listRows(Query.selectAll(NUMBERS), Integer.MAX_VALUE)
        .forEach(row -> model.put(row.getKey(), row.getValue()));
    long[] values = {-1, 0, 7, (1L << 47) - 5, -(1L << 47), 1L << 47, Long.MIN_VALUE};
    for (int step = 0; step < 60_000; step++) {
      long source = random.nextInt(random.nextBoolean() ? 300 : 201_000);
      long target = random.nextInt(random.nextBoolean() ? 300 : 201_000);
      state.addPrefetch(NUMBERS, source);
      state.addPrefetch(NUMBERS, random.nextLong());
      state.loadPrefetches();
      byte[] sourceRow = model.get(LongCodec.encodeKey(source));
      byte[] targetRow = model.get(LongCodec.encodeKey(target));
      long sourceValue = sourceRow == null ? -2 : LongCodec.decodeValue(sourceRow);
      long targetValue = targetRow == null ? -2 : LongCodec.decodeValue(targetRow);
      assertThat(state.getLong(NUMBERS, source, -2)).isEqualTo(sourceValue);
      if (step % 10 == 0) {
        long value = values[random.nextInt(values.length)];
        long previous = state.tryReplaceLong(NUMBERS, source, value);
        boolean isCompact =
            sourceRow != null && LongCodec.isCompact(sourceValue) && LongCodec.isCompact(value);
        assertThat(previous).isEqualTo(isCompact ? sourceValue : MerkleState.NOT_REPLACED);
        if (!isCompact) {
          state.replaceValue(NUMBERS, LongCodec.encodeKey(source), LongCodec.encodeValue(value));
        }
        model.put(LongCodec.encodeKey(source), LongCodec.encodeValue(value));
      } else {
        boolean moves =
            source != target
                && sourceValue >= 30
                && LongCodec.isCompact(sourceValue)
                && targetValue >= 0
                && LongCodec.isCompact(targetValue + 30);
        assertThat(state.tryMoveAmount(NUMBERS, source, target, 30)).isEqualTo(moves);
        if (moves) {
          model.put(LongCodec.encodeKey(source), LongCodec.encodeValue(sourceValue - 30));
          model.put(LongCodec.encodeKey(target), LongCodec.encodeValue(targetValue + 30));
        }
      }
      if (random.nextInt(1000) == 0) {
        state.createSnapshot().release();
      }
    }
    assertThat(state.createSnapshot().getDigest())
        .isEqualTo(computeDigest(NUMBERS, model, _ -> RowLeaf.NO_OWNER));
  }

  @Test
  void aSnapshotThatIsHeldForLongRetainsOnlyItsOwnRows() {
    Random random = new Random(2);
    TreeState state = createNumbers(100_000, 1000);
    StateSnapshot held = state.createSnapshot();
    List<Row> heldRows = proveAllRows(held, NUMBERS);
    LineAllocator allocator = state.getNodes().getAllocator();
    long stateBytes = allocator.getUsedBytes();

    for (int block = 0; block < 500; block++) {
      for (int count = 0; count < 100; count++) {
        state.tryMoveAmount(NUMBERS, random.nextInt(100_000), random.nextInt(100_000), 1);
      }
      StateSnapshot snapshot = state.createSnapshot();
      var _ = snapshot.getDigest();
      snapshot.release();
    }

    assertThat(stateBytes).isLessThan(9 * 100_000);
    assertThat(allocator.computeReservedBytes()).isLessThan(4 * stateBytes);
    assertThat(proveAllRows(held, NUMBERS)).isEqualTo(heldRows);
    held.release();
    state.createSnapshot().release();
    assertThat(allocator.getUsedBytes()).isEqualTo(stateBytes);
    assertThat(held.tryRetain()).isFalse();
    assertThatIllegalStateException().isThrownBy(() -> held.proveQuery(Query.selectAll(NUMBERS)));
  }

  @Test
  void removingEveryRowFreesEveryNode() {
    Random random = new Random(3);
    TreeState state = createState();
    long[] keys = random.longs(20_000).toArray();
    for (boolean removes : new boolean[] {false, true}) {
      for (long key : keys) {
        state.replaceValue(
            NUMBERS,
            LongCodec.encodeKey(key),
            removes ? null : drawValue(random, 3, State.MAX_VALUE_BYTES));
      }
      StateSnapshot snapshot = state.createSnapshot();
      assertThat(snapshot.getDigest().equals(Hash.ZERO)).isEqualTo(removes);
      snapshot.release();
    }

    assertThat(state.getNodes().getAllocator().getUsedBytes()).isZero();
  }

  @Test
  void aReaderSeesWholeVersionsWhileTheirMemoryIsReused() {
    int rowCount = 30_000;
    TreeState state = createNumbers(rowCount, 1000);
    AtomicReference<StateSnapshot> published = new AtomicReference<>(state.createSnapshot());
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              for (int readCount = 0; readCount < 40; ) {
                StateSnapshot snapshot = published.get();
                if (snapshot.tryRetain()) {
                  assertThat(
                          proveAllRows(snapshot, NUMBERS).stream()
                              .mapToLong(row -> LongCodec.decodeValue(row.getValue()))
                              .sum())
                      .isEqualTo(1000L * rowCount);
                  snapshot.release();
                  readCount++;
                }
              }
            },
            task -> Thread.ofPlatform().start(task));
    Random random = new Random(4);

    while (!reader.isDone()) {
      for (int count = random.nextInt(600); count > 0; count--) {
        state.tryMoveAmount(NUMBERS, random.nextInt(rowCount), random.nextInt(rowCount), 1);
      }
      StateSnapshot previous = published.getAndSet(state.createSnapshot());
      var _ = previous.getDigest();
      previous.release();
    }

    reader.join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statesThatAreOpenedFromOneSnapshotAreIndependent(boolean isFinal) {
    TreeState original = createNumbers(1000, 5);
    StateSnapshot snapshot = isFinal ? original.createFinalSnapshot() : original.createSnapshot();
    List<Row> rows = proveAllRows(snapshot, NUMBERS);
    TreeState first = (TreeState) snapshot.openState(ProtocolVersion.ROW_TREES);
    first.tryReplaceLong(NUMBERS, 1, 6);
    first.createSnapshot().release();
    MerkleState second = snapshot.openState(ProtocolVersion.ROW_TREES);
    second.tryReplaceLong(NUMBERS, 2, 7);

    assertThat(first.getNodes().equals(original.getNodes())).isEqualTo(isFinal);
    assertThat(List.of(first.getLong(NUMBERS, 1, 0), first.getLong(NUMBERS, 2, 0)))
        .containsExactly(6L, 5L);
    assertThat(List.of(second.getLong(NUMBERS, 1, 0), second.getLong(NUMBERS, 2, 0)))
        .containsExactly(5L, 7L);
    assertThat(proveAllRows(snapshot, NUMBERS)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({
    "random,1,9",
    "random,16,8",
    "counter,8,6",
    "counter,9,300",
    "sparse,2,200",
    "sparse,8,30"
  })
  void aMigratedStateHasTheDigestOfItsRows(String pattern, int keyBytes, int maxValueBytes) {
    Random random = new Random(keyBytes);
    Table table = new Table(7, "rows", keyBytes);
    MerkleState paged = StateSnapshot.EMPTY.openState(ProtocolVersion.ROW_TREES - 1);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int count = 0; count < 4000; count++) {
      byte[] key = drawKey(random, pattern, keyBytes);
      model.put(key, drawValue(random, 6, maxValueBytes));
      paged.replaceValue(table, key, model.get(key));
    }

    MerkleState migrated = paged.createSnapshot().openState(ProtocolVersion.ROW_TREES);

    assertThat(migrated.createSnapshot().getDigest())
        .isEqualTo(computeDigest(table, model, _ -> RowLeaf.NO_OWNER));
  }

  @ParameterizedTest
  @CsvSource({"2,0", "2,2", "2,3", "8,6", "8,60", "9,300", "64,0"})
  void fullPagesMigrateBesideOthers(int keyBytes, int valueBytes) {
    Random random = new Random(valueBytes);
    Table table = new Table(7, "rows", keyBytes);
    MerkleState paged = StateSnapshot.EMPTY.openState(ProtocolVersion.ROW_TREES - 1);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int page = 0; page < 256; page += random.nextInt(1, 9)) {
      for (int slot = random.nextInt(3) == 0 ? random.nextInt(256) : 0; slot < 256; slot++) {
        byte[] key = new byte[keyBytes];
        key[keyBytes - 2] = (byte) page;
        key[keyBytes - 1] = (byte) slot;
        model.put(key, drawValue(random, valueBytes, valueBytes));
        paged.replaceValue(table, key, model.get(key));
      }
    }

    MerkleState migrated = paged.createSnapshot().openState(ProtocolVersion.ROW_TREES);

    assertThat(migrated.createSnapshot().getDigest())
        .isEqualTo(computeDigest(table, model, _ -> RowLeaf.NO_OWNER));
  }

  @Test
  void rejectsAChunkThatOmitsALeafOrHasABranchWithoutOne() {
    StateSnapshot snapshot = createNumbers(1024, 5).createSnapshot();
    TreeProof whole =
        (TreeProof) Decoder.decodeAll(snapshot.listChunks().getFirst(), StateProof::decode);
    TreeProof.TableTree table = whole.tables().getFirst();
    ProofNode.Branch root = (ProofNode.Branch) table.root();

    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      ProofNode child = root.children()[digit];
      byte[] outsideKey = LongCodec.encodeKey(-1);
      for (ProofNode replacement :
          List.of(new ProofNode.Pruned(child.hash()), child.selectRange(outsideKey, outsideKey))) {
        ProofNode[] children = root.children().clone();
        children[digit] = replacement;
        Bytes chunk =
            new TreeProof(
                    List.of(
                        table.replaceRoot(
                            new ProofNode.Branch(
                                root.hash(), root.depth(), root.prefix(), children))))
                .toBytes();
        assertThatThrownBy(() -> new ChunkVerifier(snapshot.getDigest()).verifyChunk(chunk))
            .hasMessageContaining("out of order");
      }
    }
  }

  @Test
  void rejectsAProofWhoseBranchesDoNotDescend() {
    Encoder proof =
        new Encoder().writeByte(StateProof.TABLES_TAG).writeInt(1).writeByte(0).writeByte(8);
    for (int count = 0; count < 100_000; count++) {
      proof.writeByte(StateProof.BRANCH_TAG).writeByte(0).writeByte(1);
    }

    assertThatThrownBy(() -> Decoder.decodeAll(proof.toBytes(), StateProof::decode))
        .hasMessageContaining("branch depth");
  }
}
