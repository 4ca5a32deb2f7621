package org.zinnia.tierlog.ledger.settlement;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Application;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerEventTypes;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Reservation;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.runtime.BuiltInContext;
import org.zinnia.tierlog.runtime.FastPath;

/** Dispatches the ledger's instructions and hooks to their rules. */
final class SettlementApplication implements Application, FastPath {
  /** Indexed by {@link Outcome#getCode}, as an unsigned number. */
  private static final OutcomeCode[] OUTCOME_CODES = new OutcomeCode[Schema.MAX_ID + 1];

  static {
    for (Outcome outcome :
        EnumSet.complementOf(EnumSet.of(Outcome.WRONG_APPLICATION, Outcome.APPLICATION_ERROR))) {
      OUTCOME_CODES[Byte.toUnsignedInt(outcome.getCode())] = outcome.toOutcomeCode();
    }
  }

  /**
   * The first outcome code and table id of {@link ProtocolVersion#AGENT_DIRECTORY}. It leaves the
   * next ones after the earlier ids to jars that have extended the ledger.
   */
  private static final int FIRST_AGENT_ID = 200;

  private final int protocolVersion;
  private final AgentRules agents;
  private final List<MemberInfo> members;
  private final LedgerSettings settings;
  private final AccountRules accounts;
  private final TransferRules transfers;
  private final ReservationRules reservations;
  private final FastPath fastPath;

  SettlementApplication(ApplicationConfiguration configuration, int protocolVersion) {
    this.protocolVersion = protocolVersion;
    Balances balances = new Balances(configuration);
    members = configuration.members();
    settings = new LedgerSettings(configuration);
    accounts = new AccountRules(settings, balances);
    agents = new AgentRules(settings, balances);
    transfers = new TransferRules(configuration, balances, agents);
    reservations = new ReservationRules(settings, balances);
    fastPath = new PlainTransferFastPath(balances);
  }

  /** The schema is part of the state, so an earlier version must keep its declarations. */
  static Schema createSchema(int protocolVersion) {
    int endId =
        protocolVersion < ProtocolVersion.AGENT_DIRECTORY ? FIRST_AGENT_ID : Schema.MAX_ID + 1;
    return new Schema(
        Stream.of(OUTCOME_CODES).limit(endId).filter(Objects::nonNull).toList(),
        LedgerEventTypes.listTypes(),
        LedgerTables.listTables().stream().filter(table -> table.id() < endId).toList());
  }

  @Override
  public Schema getSchema() {
    return createSchema(protocolVersion);
  }

  @Override
  public void applyConfiguration(BlockContext context) {
    for (int member = 0; member < members.size(); member++) {
      AccountRules.createOpeningAccounts((BuiltInContext) context, member, members.get(member));
    }
    CurrencyCode defaultCurrency = settings.getDefaultCurrency();
    if (defaultCurrency != null) {
      Currencies.nameDefaultCurrency(context.getState(), defaultCurrency);
    }
    if (hasAgentDirectory()) {
      agents.applyAssignments(context.getState());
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
            : executeLedgerInstruction(instruction, (BuiltInContext) context);
    return OUTCOME_CODES[Byte.toUnsignedInt(outcome.getCode())];
  }

  @Override
  public int executePrefix(
      long firstIndex, int member, List<Bytes> payloads, FastPath.Context context) {
    return fastPath.executePrefix(firstIndex, member, payloads, context);
  }

  /** Anyone can write a transfer that names another payer, so that has no event. */
  @Override
  public void onRejection(Instruction instruction, OutcomeCode outcome, BlockContext context) {
    ByteBuffer payload = instruction.payload();
    if (outcome.code() == Outcome.MALFORMED.getCode()
        || outcome.code() == Outcome.NOT_PAYER_MEMBER.getCode()) {
      return;
    }
    if (TransferRules.isPlain(payload)) {
      int payee = payload.getInt(Transfer.PAYEE_MEMBER_OFFSET);
      // To clients, bytes with an invalid account id are no transfer.
      if (AccountId.isValid(instruction.member(), payload.getInt(Transfer.PAYER_INDEX_OFFSET))
          && AccountId.isValid(payee, payload.getInt(Transfer.PAYEE_INDEX_OFFSET))) {
        LedgerEvents.emitRejected(context, instruction.member(), outcome.code());
        notifyPayee(payee, instruction, outcome, context);
      }
      return;
    }
    LedgerInstruction parsed = parseInstruction(instruction);
    if (parsed instanceof LedgerInstruction.LinkedTransfers
        || parsed instanceof LedgerInstruction.AgentPayment) {
      parsed.listSettledLegs(instruction.member()).stream()
          .mapToInt(leg -> leg.payee().member())
          .distinct()
          .forEach(payee -> notifyPayee(payee, instruction, outcome, context));
      LedgerEvents.emitRejected(context, instruction.member(), outcome.code());
    }
  }

  private boolean hasAgentDirectory() {
    return protocolVersion >= ProtocolVersion.AGENT_DIRECTORY;
  }

  private void notifyPayee(
      int payee, Instruction instruction, OutcomeCode outcome, BlockContext context) {
    if (payee != instruction.member() && payee < members.size()) {
      LedgerEvents.emitRejected(context, payee, outcome.code());
    }
  }

  private static @Nullable LedgerInstruction parseInstruction(Instruction instruction) {
    byte[] header = new byte[Math.min(instruction.payload().limit(), LedgerInstruction.MAX_BYTES)];
    instruction.payload().get(0, header);
    return LedgerInstruction.tryParse(Bytes.wrap(header));
  }

  private Outcome executeLedgerInstruction(Instruction instruction, BuiltInContext context) {
    int signer = instruction.member();
    return switch (parseInstruction(instruction)) {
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
          transfers.executeLinked(context, signer, linked, instruction.payload());
      case LedgerInstruction.Reserve reserve ->
          reservations.createReservation(
              context,
              instruction.index(),
              new Reservation(
                  signer,
                  reserve.expiresAtMs(),
                  reserve.legs(),
                  context.getProtocolVersion() >= ProtocolVersion.RESERVATION_TERMS
                      ? context.getTerm()
                      : null));
      case LedgerInstruction.PostReservation post ->
          reservations.postReservation(context, signer, post);
      case LedgerInstruction.VoidReservation voided ->
          reservations.voidReservation(context, signer, voided);
      case LedgerInstruction _ when !hasAgentDirectory() -> Outcome.MALFORMED;
      case LedgerInstruction.AgentPayment payment ->
          transfers.executeAgentPayment(context, signer, payment, instruction.payload());
      case LedgerInstruction.AssignAgent assignment ->
          agents.assignAgent(context, signer, assignment);
      case LedgerInstruction.ChooseAgentAccount choice ->
          agents.chooseAccount(context, signer, choice);
    };
  }

  @Override
  public void endBlock(BlockContext context) {
    reservations.expireReservations(context);
  }
}
