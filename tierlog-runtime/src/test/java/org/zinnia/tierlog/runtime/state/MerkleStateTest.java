package org.zinnia.tierlog.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.state.PageProof;
import org.zinnia.tierlog.protocol.state.QueryResult;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;

@ParameterizedClass
@ValueSource(ints = {ProtocolVersion.APPLICATIONS, ProtocolVersion.ROW_TREES})
class MerkleStateTest {
  private static final Table NUMBERS = new Table(2, "numbers", 8);

  /** Two tables share an id, as after an upgrade that changes a key length. */
  private static final List<Table> TABLES =
      List.of(
          new Table(0, "tiny", 1),
          new Table(2, "short", 3),
          NUMBERS,
          new Table(200, "long", 12),
          new Table(255, "longest", Table.MAX_KEY_BYTES));

  private static final byte[] KEY_BYTES = {0, 0, 0, 1, 63, 64, -128, -1};

  @Parameter int protocolVersion;

  /** Varies the first and the last two bytes, so that keys recur and pages have several rows. */
  private static byte[] drawKey(Random random, Table table) {
    byte[] key = new byte[table.keyBytes()];
    for (int index : new int[] {0, Math.max(0, key.length - 2), key.length - 1}) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  private static Query drawQuery(Random random) {
    Table table = TABLES.get(random.nextInt(TABLES.size()));
    byte[] first = drawKey(random, table);
    byte[] second = random.nextInt(3) == 0 ? first : drawKey(random, table);
    return Arrays.compareUnsigned(first, second) <= 0
        ? Query.selectRange(table, first, second)
        : Query.selectRange(table, second, first);
  }

  private static String formatKey(Table table, byte[] key) {
    return TABLES.indexOf(table) + HexFormat.of().formatHex(key);
  }

  private static List<Row> selectRows(NavigableMap<String, Row> model, Query query) {
    String firstKey = formatKey(query.getTable(), query.getFirstKey());
    String lastKey = formatKey(query.getTable(), query.getLastKey());
    return List.copyOf(model.subMap(firstKey, true, lastKey, true).values());
  }

  private static StateProof decodeProof(Bytes proof) {
    return Decoder.decodeAll(proof, StateProof::decode);
  }

  private StateSnapshot createNumbers(int rowCount, int valueBytes) {
    return createNumbers(protocolVersion, rowCount, valueBytes);
  }

  private static StateSnapshot createNumbers(int protocolVersion, int rowCount, int valueBytes) {
    MerkleState state = StateSnapshot.EMPTY.openState(protocolVersion);
    for (long key = 0; key < rowCount; key++) {
      state.replaceValue(
          NUMBERS, LongCodec.encodeKey(key), Arrays.copyOf(LongCodec.encodeValue(key), valueBytes));
    }
    return state.createSnapshot();
  }

  private static Query selectNumbers(long firstKey, long lastKey) {
    return Query.selectRange(NUMBERS, LongCodec.encodeKey(firstKey), LongCodec.encodeKey(lastKey));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everySnapshotProvesTheRowsOfASortedMapAtItsTime(int seed) {
    Random random = new Random(seed);
    MerkleState state = StateSnapshot.EMPTY.openState(protocolVersion);
    NavigableMap<String, Row> model = new TreeMap<>();
    Map<StateSnapshot, NavigableMap<String, Row>> versions = new LinkedHashMap<>();
    for (int round = 0; round < 40; round++) {
      versions.put(state.createSnapshot(), new TreeMap<>(model));
      for (int count = random.nextInt(1 << random.nextInt(11)); count > 0; count--) {
        Table table = TABLES.get(random.nextInt(TABLES.size()));
        byte[] key = drawKey(random, table);
        byte[] value = new byte[random.nextBoolean() ? 6 : random.nextInt(40)];
        random.nextBytes(value);
        boolean removes = random.nextInt(10) < round % 10;
        Row previous =
            removes
                ? model.remove(formatKey(table, key))
                : model.put(formatKey(table, key), new Row(key, value));
        assertThat(state.replaceValue(table, key, removes ? null : value))
            .isEqualTo(previous == null ? null : previous.getValue());
        assertThat(state.getValue(table, key)).isEqualTo(removes ? null : value);
        Query query = drawQuery(random);
        assertThat(state.listRows(query, 5))
            .isEqualTo(selectRows(model, query).stream().limit(5).toList());
      }
    }

    versions.forEach(
        (snapshot, rows) -> {
          assertThat(computeDigest(rows)).isEqualTo(snapshot.getDigest());
          for (int count = 0; count < 100; count++) {
            checkProofs(snapshot, rows, drawQuery(random), drawQuery(random));
          }
        });
  }

  /** Inserts each row once, in another order than the test did. */
  private Hash computeDigest(NavigableMap<String, Row> rows) {
    MerkleState state = StateSnapshot.EMPTY.openState(protocolVersion);
    rows.descendingMap()
        .forEach(
            (key, row) ->
                state.replaceValue(TABLES.get(key.charAt(0) - '0'), row.getKey(), row.getValue()));
    return state.createSnapshot().getDigest();
  }

  /** A replica may answer {@code otherQuery} with the valid proof of {@code query}. */
  private static void checkProofs(
      StateSnapshot snapshot, NavigableMap<String, Row> rows, Query query, Query otherQuery) {
    StateProof proof = decodeProof(snapshot.proveQuery(query));
    assertThat(proof.verifyAllRows(query, snapshot.getDigest())).isEqualTo(selectRows(rows, query));
    QueryResult other;
    try {
      other = proof.verifyQuery(otherQuery, snapshot.getDigest());
    } catch (InvalidProofException _) {
      return;
    }
    List<Row> otherRows = new ArrayList<>(other.rows());
    if (other.remainder() != null) {
      otherRows.addAll(selectRows(rows, other.remainder()));
    }
    assertThat(otherRows).isEqualTo(selectRows(rows, otherQuery));
  }

  @Test
  void rejectsAProofThatReplacesAnInnerPageByItsHash() {
    StateSnapshot snapshot = createNumbers(ProtocolVersion.APPLICATIONS, 3 * RowPage.SLOT_COUNT, 6);
    List<RowPage> pages =
        ((PageProof) decodeProof(snapshot.proveQuery(Query.selectAll(NUMBERS)))).getPages();
    Encoder proof = new Encoder().writeByte(StateProof.BRANCH_TAG).writeByte(StateProof.BRANCH_TAG);
    proof.writeByte(StateProof.LEAF_TAG).writeBytes(pages.get(0).toBytes());
    proof.writeByte(StateProof.PRUNED_TAG).write(pages.get(1).freeze());
    proof.writeByte(StateProof.LEAF_TAG).writeBytes(pages.get(2).toBytes());

    assertThatThrownBy(() -> decodeProof(proof.toBytes()))
        .hasMessageContaining("omits a subtree between two pages");
  }

  @Test
  void rejectsAProofThatIsOnlyTheRootOrIsNestedTooDeeply() {
    Bytes root =
        new Encoder()
            .writeByte(StateProof.PRUNED_TAG)
            .write(createNumbers(1, 6).getDigest())
            .toBytes();
    byte[] branches = new byte[1 << 20];
    Arrays.fill(branches, (byte) StateProof.BRANCH_TAG);

    assertThatThrownBy(() -> decodeProof(root)).hasMessageContaining("has no page");
    assertThatThrownBy(() -> decodeProof(Bytes.wrap(branches))).hasMessageContaining("proof depth");
  }

  @Test
  void noProofWithAFlippedBitVerifies() {
    MerkleState state = createNumbers(RowPage.SLOT_COUNT + 3, 6).openState(protocolVersion);
    state.replaceValue(NUMBERS, LongCodec.encodeKey(300), new byte[9]);
    StateSnapshot snapshot = state.createSnapshot();
    Query query = selectNumbers(257, 300);
    Bytes proof = snapshot.proveQuery(query);

    for (int bitIndex = 0; bitIndex < proof.getLength() * Byte.SIZE; bitIndex++) {
      byte[] mutated = proof.toArray();
      mutated[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      assertThatThrownBy(
              () -> decodeProof(Bytes.wrap(mutated)).verifyQuery(query, snapshot.getDigest()))
          .isInstanceOfAny(DecodeException.class, InvalidProofException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, State.MAX_VALUE_BYTES})
  void aLargeRangeIsAnsweredInBoundedParts(int valueBytes) {
    StateSnapshot snapshot = createNumbers(3000, valueBytes);
    List<Long> keys = new ArrayList<>();
    int answerCount = 0;

    for (Query query = selectNumbers(7, 2900); query != null; answerCount++) {
      Bytes proof = snapshot.proveQuery(query);
      QueryResult result = decodeProof(proof).verifyQuery(query, snapshot.getDigest());
      assertThat(proof.getLength()).isLessThan(2 * StateProof.TARGET_BYTES);
      result.rows().forEach(row -> keys.add(LongCodec.decodeKey(row.getKey())));
      query = result.remainder();
    }

    assertThat(keys).isEqualTo(LongStream.rangeClosed(7, 2900).boxed().toList());
    assertThat(answerCount).isGreaterThan(2);
  }

  @Test
  void loadsOnlyAllChunksOfTheExpectedStateInOrder() {
    StateSnapshot snapshot = createNumbers(3000, 1000);
    Hash digest = snapshot.getDigest();
    List<Bytes> chunks = snapshot.listChunks();
    Bytes foreignChunk = createNumbers(3001, 1000).listChunks().getFirst();
    Bytes shortChunk = snapshot.proveQuery(selectNumbers(0, 0));

    assertThat(chunks).hasSize(3);
    ChunkVerifier verifier = new ChunkVerifier(digest);
    for (Bytes chunk : chunks) {
      assertThatThrownBy(verifier::checkComplete).hasMessageContaining("a chunk is missing");
      verifier.verifyChunk(chunk);
    }
    verifier.checkComplete();
    assertThat(StateSnapshot.loadChunks(chunks.iterator(), digest).listChunks()).isEqualTo(chunks);
    Map.of(
            List.of(chunks.get(0), chunks.get(2)), "a chunk is missing",
            List.of(chunks.get(0), chunks.get(0)), "out of order",
            List.of(shortChunk, chunks.get(1)), "out of order",
            List.of(foreignChunk), "leads to digest")
        .forEach(
            (invalid, message) ->
                assertThatThrownBy(() -> StateSnapshot.loadChunks(invalid.iterator(), digest))
                    .hasMessageContaining(message));
  }

  @Test
  void fillingKeysEqualsWritingEachOfThem() {
    Random random = new Random(1);
    MerkleState filled = StateSnapshot.EMPTY.openState(protocolVersion);
    MerkleState written = StateSnapshot.EMPTY.openState(protocolVersion);
    for (int round = 0; round < 200; round++) {
      long firstKey = random.nextInt(-20_000, 20_000);
      int count = random.nextInt(1 << random.nextInt(11));
      long value = random.nextLong() >> random.nextInt(32);

      filled.fillLongs(NUMBERS, firstKey, count, value);

      for (long key = firstKey; key < firstKey + count; key++) {
        written.replaceValue(NUMBERS, LongCodec.encodeKey(key), LongCodec.encodeValue(value));
      }
      assertThat(filled.createSnapshot().getDigest())
          .isEqualTo(written.createSnapshot().getDigest());
    }
  }

  @Test
  void aSnapshotCountsOnlyThePagesThatChanged() {
    MerkleState state = createNumbers(100_000, 6).openState(protocolVersion);

    state.replaceValue(NUMBERS, LongCodec.encodeKey(5), LongCodec.encodeValue(1));

    long leafBytes = protocolVersion < ProtocolVersion.ROW_TREES ? 1536 : 448;
    assertThat(state.createSnapshot().getChangedBytes()).isBetween(leafBytes, 8 * leafBytes / 3);
    assertThat(state.createSnapshot().getChangedBytes()).isZero();
  }
}
