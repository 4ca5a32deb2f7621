package org.zinnia.tierlog.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

class WorkloadTest {
  private static final String HEADER = "offset_us,member,payload_bytes,key\n";
  private static final List<Integer> ACCOUNT_COUNTS = List.of(10, 20, 10, 5);

  @TempDir Path directory;

  @Test
  void busyRateGoesToMemberZeroAndTheRateToTheOthers() {
    int[] rowCounts = new int[4];
    readRows(new PoissonWorkload(4, new Load.Rate(3000, 6000, 10, 400, false), 0, 0, 7))
        .forEach(row -> rowCounts[row.member()]++);

    assertThat(rowCounts[0]).isBetween(59_000, 61_000);
    assertThat(List.of(rowCounts[1], rowCounts[2], rowCounts[3]))
        .allSatisfy(rowCount -> assertThat(rowCount).isBetween(9500, 10_500));
  }

  @Test
  void warmUpRisesToTheRateAndPrecedesTheDuration() {
    long[] countsBySecond = new long[6];
    readRows(new PoissonWorkload(4, new Load.Rate(10_000, 0, 2, 400, false), 4, 1, 7))
        .forEach(row -> countsBySecond[(int) (row.offsetUs() / 1_000_000)]++);

    assertThat(Arrays.stream(countsBySecond).map(count -> Math.round(count / 500.0) * 500))
        .containsExactly(2500L, 7500L, 10_000L, 10_000L, 10_000L, 10_000L);
  }

  @Test
  void poissonRowsFollowTheRateAndZipfAndTheSeed() {
    List<TraceRow> rows =
        readRows(new PoissonWorkload(4, new Load.Rate(10_000, 0, 10, 400, false), 0, 1, 7));
    long longGapCount =
        IntStream.range(1, rows.size())
            .filter(i -> rows.get(i).offsetUs() - rows.get(i - 1).offsetUs() > 100)
            .count();

    assertThat(rows.size()).isCloseTo(100_000, within(1500));
    assertThat((double) longGapCount / rows.size()).isCloseTo(Math.exp(-1), within(0.01));
    assertThat(rows.stream().filter(row -> row.member() == 0).count())
        .isCloseTo(48_000, within(1000L));
    assertThat(rows.stream().filter(row -> row.member() == 3).count())
        .isCloseTo(12_000, within(500L));
    assertThat(rows)
        .isEqualTo(
            readRows(new PoissonWorkload(4, new Load.Rate(10_000, 0, 10, 400, false), 0, 1, 7)))
        .isNotEqualTo(
            readRows(new PoissonWorkload(4, new Load.Rate(10_000, 0, 10, 400, false), 0, 1, 8)));
  }

  @Test
  void payloadsAreValidIncompressibleTransfers() throws IOException {
    PayloadFactory payloads = new PayloadFactory(ACCOUNT_COUNTS, 1.2, 7);
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (DeflaterOutputStream deflater = new DeflaterOutputStream(compressed)) {
      for (int i = 0; i < 1000; i++) {
        Bytes payload = payloads.createPayload(new TraceRow(0, i % 4, 400, i / 4));
        Transfer transfer = Transfer.parse(payload);
        assertThat(payload.getLength()).isEqualTo(400);
        assertThat(transfer.payer().member()).isEqualTo(i % 4);
        for (AccountId account : List.of(transfer.payer(), transfer.payee())) {
          assertThat(account.index()).isLessThan(ACCOUNT_COUNTS.get(account.member()));
        }
        deflater.write(transfer.attachment().toArray());
      }
    }
    assertThat(compressed.size()).isGreaterThan(1000 * (400 - Transfer.HEADER_BYTES));
  }

  @Test
  void aPayloadDependsOnTheSeedAndNotOnTheOffset() {
    assertThat(new PayloadFactory(ACCOUNT_COUNTS, 1.2, 7).createPayload(new TraceRow(0, 1, 128, 5)))
        .isEqualTo(
            new PayloadFactory(ACCOUNT_COUNTS, 1.2, 7).createPayload(new TraceRow(9, 1, 128, 5)))
        .isNotEqualTo(
            new PayloadFactory(ACCOUNT_COUNTS, 1.2, 8).createPayload(new TraceRow(0, 1, 128, 5)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "5,1,400,7\n9,3,128,0",
        HEADER + "5.0,1,4E+02,7.0\n9,3,128,0",
        "\uFEFFoffset_us,member,payload_bytes,key\r\n5,1,400,7\r\n9,3,128,0\r\n",
        "\n Key , MEMBER,Offset_us,payload_bytes,note\n\n\"7\", 1 ,5,400,\"a,b\"\n,,,,\n0,3,9,128\n\n"
      })
  void tracesAsPeopleSaveThemGiveTheSameRows(String text) throws IOException {
    assertThat(readRows(openTrace(text)))
        .containsExactly(new TraceRow(5, 1, 400, 7), new TraceRow(9, 3, 128, 0));
  }

  @Test
  void aTraceMarksTheRowsThatALaterRowRepeats() throws IOException {
    List<Boolean> marks = new ArrayList<>();
    try (Workload trace =
        openTrace(
            HEADER
                + "1,0,128,7\n2,1,128,7\n3,0,128,7\n4,0,128,7\n5,0,128,2\n6,0,128,3\n7,0,128,2\n")) {
      while (trace.readRow() != null) {
        marks.add(trace.isRowRepeatedLater());
      }
    }
    assertThat(marks).containsExactly(true, false, true, false, true, false, false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "4,1,400,8     | offset_us is 4, less than the previous row's 5",
        "6,4,400,8     | member is 4, expected 0 to 3",
        "6,1,127,8     | payload_bytes is 127, expected 128 to 1048576",
        "6,1,1048577,8 | payload_bytes is 1048577",
        "6.5,1,400,8   | offset_us is \"6.5\", expected a 64-bit integer",
        "6,1,400,1.2E+15 | 1.2E+15 may have been rounded",
        "6,1,400       | key is missing",
        "6,1,1,400,8   | the row has 5 fields, but the header has 4",
        "6,1,400,\"8   | invalid CSV"
      })
  void aBadRowIsRejectedWithItsLineBeforeAnyRowIsRead(String row, String cause) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openTrace(HEADER + "5,1,400,7\n\n" + row + "\n"))
        .withMessageContaining("line 4: " + cause);
  }

  @Test
  void aTraceNeedsItsHeaderAndARow() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openTrace("5,1,400,7\n"))
        .withMessageContaining("line 1: the header \"5,1,400,7\" has no column offset_us");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openTrace(HEADER))
        .withMessageContaining("has no rows");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openTrace(""))
        .withMessageContaining("has no rows");
  }

  private Workload openTrace(String text) throws IOException {
    return new TraceWorkload(Files.writeString(directory.resolve("trace.csv"), text), 4);
  }

  private static List<TraceRow> readRows(Workload workload) {
    try (workload) {
      return Stream.generate(workload::readRow).takeWhile(Objects::nonNull).toList();
    }
  }
}
