package org.zinnia.tierlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.state.FeedCursor;

class StatementLineReaderTest extends ClientTestBase {
  private static final int RESERVATION_COUNT = 400;
  private static final FeedCursor CURSOR = FeedCursor.createAtIndex(RESERVATION_COUNT);

  /** Bug 1059: a reader that had not seen the reservations made one call for each expiry. */
  @Test
  void theLegsOfNeighbouringReservationsShareTheirReads() {
    List<Bytes> reservations =
        LongStream.range(0, RESERVATION_COUNT)
            .mapToObj(StatementLineReaderTest::createReservation)
            .toList();
    Epoch epoch = cluster.getLog().getLatest().epoch;
    BundleHeader header = Bundle.createHeader(epoch, new StreamId(1, 0), 0, reservations);
    Bytes signature =
        FakeCluster.getKeys(1).client().sign(header.createMessage(epoch.getClusterId()));
    cluster.getLog().commitBlock(List.of(Bundle.assemble(header, 0, signature, reservations)));
    List<Long> expiredIds =
        LongStream.range(0, RESERVATION_COUNT)
            .filter(id -> id % 3 != 0 && (id < 100 || id > 150))
            .boxed()
            .toList()
            .reversed();
    TierlogClient client = connectFifoClient();
    getOwnReplica().readCount.set(0);

    List<StatementLine> lines =
        new StatementLineReader(client, 0)
            .readLines(
                new PaymentFeed.Page(
                    List.of(),
                    expiredIds.stream().map(StatementLineReaderTest::createExpiry).toList(),
                    CURSOR));

    assertThat(lines).map(StatementLine::reservationId).isEqualTo(expiredIds);
    assertThat(lines).allMatch(line -> line.amount() == line.reservationId() + 1);
    assertThat(getOwnReplica().readCount).hasValueBetween(1, 20);
  }

  private static Bytes createReservation(long id) {
    Leg leg = new Leg(new AccountId(1, 0), new AccountId(0, 0), id + 1, CurrencyCode.parse("EUR"));
    return new LedgerInstruction.Reserve(1, List.of(leg)).toBytes();
  }

  private static FeedEntry createExpiry(long id) {
    Bytes payload = Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    return new FeedEntry(
        RESERVATION_COUNT, 1, LedgerEventTypes.RESERVATION_EXPIRED.id(), payload, null, CURSOR);
  }
}
