package org.zinnia.tierlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.tierlog.runtime.ScriptedApplication.ACCEPTED;
import static org.zinnia.tierlog.runtime.ScriptedApplication.CONFIGURATION;
import static org.zinnia.tierlog.runtime.ScriptedApplication.NUMBERS;
import static org.zinnia.tierlog.runtime.ScriptedApplication.REJECTED;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.state.QuotaTable;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

class StateQuotaTest {
  /** A row with a value of this length is charged 100 bytes. */
  private static final int VALUE_BYTES = 76;

  /** Each of the three members has a share of 10 such rows, and they have 30 more in common. */
  private static final long QUOTA_BYTES = 6000;

  private static final int REMOVAL = -1;

  private record Write(long key, int valueBytes) {
    void applyTo(State state) {
      if (valueBytes == REMOVAL) {
        state.removeValue(NUMBERS, LongCodec.encodeKey(key));
      } else {
        state.putValue(NUMBERS, LongCodec.encodeKey(key), new byte[valueBytes]);
      }
    }
  }

  private record OwnedRow(int owner, int valueBytes) {}

  private List<Write> writes = List.of();
  private OutcomeCode outcome = ACCEPTED;
  private List<Write> hookWrites = List.of();
  private long nextKey;
  private ApplicationRuntime runtime = createRuntime(StateSnapshot.EMPTY);

  private ApplicationRuntime createRuntime(StateSnapshot snapshot) {
    ScriptedApplication application =
        new ScriptedApplication(
            (_, context) -> {
              writes.forEach(write -> write.applyTo(context.getState()));
              return outcome;
            },
            context -> hookWrites.forEach(write -> write.applyTo(context.getState())));
    ApplicationRuntime created =
        new ApplicationRuntime(_ -> application, CONFIGURATION, snapshot, (_, _) -> {});
    created.setQuota(QUOTA_BYTES, CONFIGURATION.members().size());
    return created;
  }

  private int executeWrites(int member, List<Write> instructionWrites) {
    writes = instructionWrites;
    return Byte.toUnsignedInt(
        runtime
            .executeInstructions(List.of(new Instruction(0, member, ByteBuffer.allocate(1))))[0]);
  }

  private int addRowsUntilFull(int member) {
    int rowCount = 0;
    int code;
    while ((code = executeWrites(member, List.of(new Write(nextKey++, VALUE_BYTES))))
        == ACCEPTED.code()) {
      rowCount++;
    }
    assertThat(code).isEqualTo(OutcomeCode.STATE_FULL.code());
    return rowCount;
  }

  @Test
  void aMemberThatTakesAllItCanLeavesTheOthersTheirShares() {
    assertThat(IntStream.range(0, 3).map(this::addRowsUntilFull)).containsExactly(40, 10, 10);

    // Writes that add nothing still succeed, even if they add a row for a while.
    assertThat(executeWrites(1, List.of(new Write(0, VALUE_BYTES)))).isZero();
    assertThat(executeWrites(1, List.of(new Write(-1, 9), new Write(-1, REMOVAL)))).isZero();
    assertThat(executeWrites(1, List.of(new Write(0, VALUE_BYTES + 1))))
        .isEqualTo(OutcomeCode.STATE_FULL.code());
  }

  @Test
  void removingARowGivesItsOwnerTheRoomBack() {
    IntStream.range(0, 3).forEach(this::addRowsUntilFull);
    long firstKeyOfMember2 = nextKey - 11;

    assertThat(executeWrites(0, List.of(new Write(firstKeyOfMember2, REMOVAL)))).isZero();
    hookWrites = List.of(new Write(firstKeyOfMember2 + 1, REMOVAL));
    runtime.endBlock();

    assertThat(IntStream.range(0, 3).map(this::addRowsUntilFull)).containsExactly(0, 0, 2);
  }

  @Test
  void outcomesAndUsageAgreeWithAModelAcrossRollbacksAndRestores() {
    Random random = new Random(1);
    Map<Long, OwnedRow> rows = new HashMap<>();
    int fullCount = 0;
    for (int block = 0; block < 300; block++) {
      for (int count = 0; count < 10; count++) {
        int member = random.nextInt(4) % 3;
        outcome = random.nextInt(4) == 0 ? REJECTED : ACCEPTED;
        List<Write> drawn = drawWrites(random);
        Map<Long, OwnedRow> next = applyWrites(rows, member, drawn);
        boolean isFull =
            sumCharges(next, member) > Math.max(sumCharges(rows, member), 1000)
                && IntStream.range(0, 3)
                        .mapToLong(other -> Math.max(0, sumCharges(next, other) - 1000))
                        .sum()
                    > 3000;
        OutcomeCode expected =
            isFull && outcome.equals(ACCEPTED) ? OutcomeCode.STATE_FULL : outcome;
        assertThat(executeWrites(member, drawn)).isEqualTo(expected.code());
        rows = expected.isRejection() ? rows : next;
        fullCount += isFull ? 1 : 0;
      }
      hookWrites = drawWrites(random);
      rows = applyWrites(rows, -1, hookWrites);
      runtime.endBlock();
      StateSnapshot snapshot = runtime.createSnapshot();
      for (int member = 0; member < 3; member++) {
        byte[] usage = snapshot.getValue(QuotaTable.TABLE, LongCodec.encodeKey(member));
        assertThat(usage == null ? 0 : LongCodec.decodeValue(usage))
            .isEqualTo(sumCharges(rows, member));
      }
      if (block % 7 == 0) {
        runtime =
            createRuntime(
                StateSnapshot.loadChunks(snapshot.listChunks().iterator(), snapshot.getDigest()));
      }
    }
    assertThat(fullCount).isBetween(100, 2000);
  }

  @Test
  void anInvalidSettingCountsAsNone() {
    assertThat(QuotaTable.readQuotaBytes(Map.of(QuotaTable.SETTING, "3"))).isEqualTo(3 << 20);
    assertThat(QuotaTable.readQuotaBytes(Map.of(QuotaTable.SETTING, "3 GB"))).isEqualTo(4L << 30);
  }

  private static List<Write> drawWrites(Random random) {
    List<Write> drawn = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      drawn.add(
          new Write(
              random.nextInt(150), random.nextInt(4) == 0 ? REMOVAL : 30 * random.nextInt(4)));
    }
    return drawn;
  }

  /** {@code member} is -1 for a hook. */
  private static Map<Long, OwnedRow> applyWrites(
      Map<Long, OwnedRow> rows, int member, List<Write> drawn) {
    Map<Long, OwnedRow> next = new HashMap<>(rows);
    for (Write write : drawn) {
      OwnedRow previous = next.remove(write.key);
      if (write.valueBytes != REMOVAL) {
        boolean takesOver =
            previous == null || (member >= 0 && write.valueBytes > previous.valueBytes);
        next.put(write.key, new OwnedRow(takesOver ? member : previous.owner, write.valueBytes));
      }
    }
    return next;
  }

  private static long sumCharges(Map<Long, OwnedRow> rows, int member) {
    return rows.values().stream()
        .filter(row -> row.owner == member)
        .mapToLong(row -> 24 + row.valueBytes)
        .sum();
  }
}
