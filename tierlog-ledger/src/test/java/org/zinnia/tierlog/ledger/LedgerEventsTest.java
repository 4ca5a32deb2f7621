package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.JarInstruction;

class LedgerEventsTest {
  private final SettlementLedger ledger =
      new SettlementLedger(
          new LedgerCluster(1, 100, new ApplicationSpec(Map.of("default_currency", "EUR")))
              .getGenesis());

  private List<FeedBatch> executeBlock(long timestampMs, long firstIndex, Bytes... records) {
    ledger.beginBlock(timestampMs, firstIndex, firstIndex + records.length);
    ledger.executeRun(
        firstIndex,
        new BundleHeader(new StreamId(0, StreamId.FIRST_GATEWAY_STREAM), 0, 0, 0, 1, Hash.ZERO),
        List.of(records));
    ledger.endBlock();
    return ledger.takeEvents().stream().map(FeedLeaf::batch).toList();
  }

  private static Leg createLeg(String payer, String payee, long amount) {
    return new Leg(
        AccountId.parse(payer), AccountId.parse(payee), amount, CurrencyCode.parse("EUR"));
  }

  /** Bug 740. */
  @Test
  void anExpiryFollowsTheRecordsOfItsBlockThatTheLedgerSkips() {
    Bytes skipped = new JarInstruction(null, Bytes.EMPTY).toBytes();
    executeBlock(
        1, 0, new LedgerInstruction.Reserve(1, List.of(createLeg("0:0", "1:0", 1))).toBytes());

    FeedBatch batch =
        executeBlock(5000, 1, skipped, skipped, LedgerCluster.encodeTransfer("0:0", "1:0", 1))
            .getFirst();

    assertThat(batch.decodeEvents()).map(batch::getPosition).containsExactly(3L, 4L);
  }

  @Test
  void aRejectedTransferNotifiesEachPartyOnceIfItsPayerHasSignedIt() {
    List<Leg> legs =
        List.of(
            createLeg("0:0", "2:0", 60), createLeg("0:0", "2:0", 60), createLeg("0:0", "9:0", 1));

    List<FeedBatch> batches =
        executeBlock(
            1,
            0,
            LedgerCluster.encodeTransfer("0:0", "1:0", 101),
            LedgerCluster.encodeTransfer("3:0", "1:0", 1),
            new LedgerInstruction.LinkedTransfers(Transfer.NO_EXPIRY, legs).toBytes());

    assertThat(batches)
        .map(batch -> batch.decodeEvents().stream().map(FeedEvent::index).toList())
        .containsExactly(List.of(0L, 2L), List.of(0L), List.of(2L));
    assertThat(batches)
        .flatMap(FeedBatch::decodeEvents)
        .map(event -> Outcome.fromCode(event.payload().getByte(0)))
        .containsOnly(Outcome.INSUFFICIENT_FUNDS);
  }

  /** Bug 853. No statement line can show such bytes. */
  @Test
  void aTransferWithAnInvalidAccountIdHasNoEvent() {
    for (int offset :
        List.of(
            Transfer.PAYER_INDEX_OFFSET,
            Transfer.PAYEE_MEMBER_OFFSET,
            Transfer.PAYEE_INDEX_OFFSET)) {
      byte[] encoding = LedgerCluster.encodeTransfer("0:0", "1:0", 1).toArray();
      encoding[offset] = -1;

      assertThat(executeBlock(offset, offset, Bytes.wrap(encoding))).isEmpty();
    }
  }
}
