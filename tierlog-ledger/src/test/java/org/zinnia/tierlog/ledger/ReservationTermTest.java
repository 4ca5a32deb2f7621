package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction.PostReservation;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction.Reserve;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction.VoidReservation;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Bug 1023: a recovery plan reuses indexes, which are the ids of reservations. */
class ReservationTermTest {
  private static final long TERM = 1_800_000_000;
  private static final List<Leg> LEGS =
      List.of(new Leg(new AccountId(0, 0), new AccountId(1, 0), 1, CurrencyCode.parse("EUR")));
  private static final Reserve RESERVE = new Reserve(500, LEGS);

  private SettlementLedger ledger = new SettlementLedger(createGenesis(5));
  private long logSize;

  private static Genesis createGenesis(int version) {
    Genesis latest = new LedgerCluster(1, 100).getGenesis();
    return new Genesis("test", Hash.ZERO, 1, latest.parameters(), latest.members(), version)
        .withApplication(new ApplicationSpec(Map.of("default_currency", "EUR")));
  }

  private Outcome executeInTerm(long term, LedgerInstruction instruction) {
    ledger.beginBlock(1, logSize, logSize + 1);
    BundleHeader header = new BundleHeader(new StreamId(0, 0), term, logSize, 0, 1, Hash.ZERO);
    byte[] codes = ledger.executeRun(logSize++, header, List.of(instruction.toBytes()));
    ledger.endBlock();
    return Outcome.fromCode(codes[0]);
  }

  @Test
  void aVoidOrPostThatIsRepeatedAfterAPlanActsOnNoOtherReservation() {
    // The plan has given up two reservations and their ends. A transfer precedes the repetition.
    executeInTerm(TERM, new LedgerInstruction.LinkedTransfers(500, LEGS));
    executeInTerm(TERM, RESERVE);
    executeInTerm(TERM, new Reserve(600, LEGS));

    for (long lostTerm : List.of(0L, TERM - 1, TERM + 1)) {
      assertThat(executeInTerm(TERM, new VoidReservation(1, lostTerm)))
          .isEqualTo(Outcome.UNKNOWN_RESERVATION);
      assertThat(executeInTerm(TERM, new PostReservation(1, LEGS, lostTerm)))
          .isEqualTo(Outcome.UNKNOWN_RESERVATION);
    }
    assertThat(executeInTerm(TERM, new PostReservation(1, LEGS, TERM))).isEqualTo(Outcome.SETTLED);
    assertThat(executeInTerm(TERM, new VoidReservation(2, TERM))).isEqualTo(Outcome.VOIDED);
  }

  @Test
  void aReservationThatAPlanKeepsHasItsOldTerm() {
    executeInTerm(0, RESERVE);

    assertThat(executeInTerm(TERM, new VoidReservation(0, TERM)))
        .isEqualTo(Outcome.UNKNOWN_RESERVATION);
    assertThat(executeInTerm(TERM, new VoidReservation(0))).isEqualTo(Outcome.VOIDED);
  }

  @Test
  void aReservationOfVersionFourStaysUsableWithAndWithoutItsTerm() {
    ledger = new SettlementLedger(createGenesis(4));
    for (int count = 0; count < 3; count++) {
      executeInTerm(TERM, RESERVE);
    }
    assertThat(executeInTerm(TERM, new VoidReservation(0, TERM))).isEqualTo(Outcome.VOIDED);

    ledger.applyConfiguration(Configuration.createFirst(createGenesis(5)));

    assertThat(executeInTerm(TERM, new PostReservation(1, LEGS))).isEqualTo(Outcome.SETTLED);
    assertThat(executeInTerm(TERM, new PostReservation(2, LEGS, TERM))).isEqualTo(Outcome.SETTLED);
  }

  /** Bug 1210. */
  @Test
  void theTermOfTheActivationNeedsNoNameAndALaterTermDoes() {
    activateVersionFive(/* isCarried= */ false);
    for (int count = 0; count < 4; count++) {
      executeInTerm(TERM, RESERVE);
    }
    executeInTerm(TERM + 1, RESERVE);

    assertThat(executeInTerm(TERM, new PostReservation(0, LEGS))).isEqualTo(Outcome.SETTLED);
    assertThat(executeInTerm(TERM, new VoidReservation(1))).isEqualTo(Outcome.VOIDED);
    assertThat(executeInTerm(TERM, new VoidReservation(2, TERM))).isEqualTo(Outcome.VOIDED);
    assertThat(executeInTerm(TERM + 1, new VoidReservation(3, TERM + 1)))
        .isEqualTo(Outcome.UNKNOWN_RESERVATION);
    assertThat(executeInTerm(TERM + 1, new VoidReservation(3))).isEqualTo(Outcome.VOIDED);
    assertThat(executeInTerm(TERM + 1, new VoidReservation(4)))
        .isEqualTo(Outcome.UNKNOWN_RESERVATION);
  }

  @Test
  void theTermOfAPlanThatCarriesTheActivationNeedsItsName() {
    activateVersionFive(/* isCarried= */ true);
    executeInTerm(TERM, RESERVE);

    assertThat(executeInTerm(TERM, new VoidReservation(0))).isEqualTo(Outcome.UNKNOWN_RESERVATION);
    assertThat(executeInTerm(TERM, new VoidReservation(0, TERM))).isEqualTo(Outcome.VOIDED);
  }

  private void activateVersionFive(boolean isCarried) {
    Genesis genesis = createGenesis(4);
    ledger = new SettlementLedger(genesis);
    GovernanceRecord record =
        new GovernanceRecord(
            new GovernanceProposal(1, 0, List.of(), List.of(), 1, genesis.parameters(), 5, null),
            AggregateSignature.NONE);
    NextEpoch nextEpoch =
        new NextEpoch(
            new Term(TERM, View.createFirst(TERM)).createSeed(Hash.ZERO),
            List.of(),
            isCarried ? new CarriedChanges(List.of(record)) : record);
    ledger.applyConfiguration(
        Configuration.createFirst(genesis)
            .applyCheckpoint(new Checkpoint(1, 2, 0, 0, Hash.ZERO, 0, Hash.ZERO, nextEpoch)));
  }

  @Test
  void theLargestPostKeepsItsTerm() {
    List<Leg> legs = Collections.nCopies(Leg.MAX_COUNT, LEGS.getFirst());
    executeInTerm(TERM, new Reserve(500, legs));

    assertThat(executeInTerm(TERM, new PostReservation(0, legs, TERM))).isEqualTo(Outcome.SETTLED);
  }
}
