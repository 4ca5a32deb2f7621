package org.zinnia.tierlog.ledger.settlement;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Reservation;

/** Dispatches the ledger's instructions and hooks to their rules. */
final class SettlementApplication implements Application {
  /** Indexed by {@link Outcome#getCode}, as an unsigned number. */
  private static final OutcomeCode[] OUTCOME_CODES = new OutcomeCode[Schema.MAX_ID + 1];

  static {
    for (Outcome outcome : EnumSet.complementOf(EnumSet.of(Outcome.APPLICATION_ERROR))) {
      OUTCOME_CODES[outcome.getCode()] = outcome.toOutcomeCode();
    }
  }

  static final Schema SCHEMA =
      new Schema(
          Stream.of(OUTCOME_CODES).filter(Objects::nonNull).toList(),
          List.of(LedgerEvents.EXECUTED, LedgerEvents.RESERVATION_EXPIRED),
          LedgerTables.listTables());

  private final List<MemberInfo> members;
  private final LedgerSettings settings;
  private final AccountRules accounts;
  private final TransferRules transfers;
  private final ReservationRules reservations;

  SettlementApplication(ApplicationConfiguration configuration) {
    Balances balances = new Balances(configuration);
    members = configuration.members();
    settings = new LedgerSettings(configuration);
    accounts = new AccountRules(settings, balances);
    transfers = new TransferRules(configuration, balances);
    reservations = new ReservationRules(settings, balances);
  }

  @Override
  public Schema getSchema() {
    return SCHEMA;
  }

  @Override
  public void applyConfiguration(BlockContext context) {
    for (int member = 0; member < members.size(); member++) {
      AccountRules.createOpeningAccounts(context.getState(), member, members.get(member));
    }
    CurrencyCode defaultCurrency = settings.getDefaultCurrency();
    if (defaultCurrency != null) {
      Currencies.nameDefaultCurrency(context.getState(), defaultCurrency);
    }
  }

  @Override
  public void prefetchRows(Instruction instruction, Prefetcher prefetcher) {
    if (TransferRules.isPlain(instruction.payload())) {
      TransferRules.prefetchAccounts(instruction.payload(), prefetcher);
    } else {
      LedgerInstruction.prefetchRows(instruction.payload(), prefetcher);
    }
  }

  @Override
  public OutcomeCode executeInstruction(Instruction instruction, BlockContext context) {
    ByteBuffer payload = instruction.payload();
    Outcome outcome =
        TransferRules.isPlain(payload)
            ? transfers.executePlain(context, instruction.member(), payload)
            : executeLedgerInstruction(instruction, context);
    return OUTCOME_CODES[outcome.getCode()];
  }

  private Outcome executeLedgerInstruction(Instruction instruction, BlockContext context) {
    byte[] header = new byte[Math.min(instruction.payload().limit(), LedgerInstruction.MAX_BYTES)];
    instruction.payload().get(0, header);
    int signer = instruction.member();
    return switch (LedgerInstruction.tryParse(Bytes.wrap(header))) {
      case null -> Outcome.MALFORMED;
      case LedgerInstruction.OpenAccount open -> accounts.openAccount(context, signer, open);
      case LedgerInstruction.CloseAccount close ->
          accounts.closeAccount(context, signer, close.account());
      case LedgerInstruction.Fund fund ->
          accounts.changeSupply(context, signer, fund.account(), fund.amount(), fund.currency());
      case LedgerInstruction.Defund defund ->
          accounts.changeSupply(
              context, signer, defund.account(), -defund.amount(), defund.currency());
      case LedgerInstruction.LinkedTransfers linked ->
          transfers.executeLinked(context, signer, linked);
      case LedgerInstruction.Reserve reserve ->
          reservations.createReservation(
              context,
              instruction.index(),
              new Reservation(signer, reserve.expiresAtMs(), reserve.legs()));
      case LedgerInstruction.PostReservation post ->
          reservations.postReservation(context, signer, post);
      case LedgerInstruction.VoidReservation voided ->
          reservations.voidReservation(context, signer, voided.reservationId());
    };
  }

  @Override
  public void endBlock(BlockContext context) {
    reservations.expireReservations(context);
  }
}
