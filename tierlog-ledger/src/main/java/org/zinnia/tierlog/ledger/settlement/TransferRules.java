package org.zinnia.tierlog.ledger.settlement;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountRow;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Executes the transfers that settle at once: plain and linked ones. */
final class TransferRules {
  private final Balances balances;
  private final AgentRules agents;

  /** Indexed by member. */
  private final List<List<Bytes>> recipientKeys;

  TransferRules(ApplicationConfiguration configuration, Balances balances, AgentRules agents) {
    this.balances = balances;
    this.agents = agents;
    this.recipientKeys =
        configuration.members().stream()
            .map(
                member ->
                    Optional.ofNullable(member.attributes().get(MemberInfo.ENCRYPTION_KEY))
                        .map(List::of)
                        .orElse(member.clientKeys()))
            .map(keys -> keys.stream().map(Bytes::parseHex).toList())
            .toList();
  }

  /** Returns whether {@code payload} has the version and the minimum size of a {@link Transfer}. */
  static boolean isPlain(ByteBuffer payload) {
    return payload.limit() >= Transfer.HEADER_BYTES
        && (payload.get(0) == Transfer.VERSION || payload.get(0) == Transfer.EXPIRING_VERSION);
  }

  /** Requires {@link #isPlain}. */
  static void prefetchAccounts(ByteBuffer payload, Prefetcher prefetcher) {
    prefetcher.prefetchRow(LedgerTables.ACCOUNTS, payload.getLong(Transfer.PAYER_MEMBER_OFFSET));
    prefetcher.prefetchRow(LedgerTables.ACCOUNTS, payload.getLong(Transfer.PAYEE_MEMBER_OFFSET));
  }

  /**
   * Executes a payload that {@link #isPlain} accepts, without decoding it. It names no currency, so
   * it moves only the default one: its sender may not know that others exist.
   */
  Outcome executePlain(BlockContext context, int signer, ByteBuffer payload) {
    boolean expires = payload.get(0) == Transfer.EXPIRING_VERSION;
    int headerBytes = expires ? Transfer.EXPIRING_HEADER_BYTES : Transfer.HEADER_BYTES;
    if (payload.limit() < headerBytes) {
      return Outcome.MALFORMED;
    }
    long amount = payload.getLong(Transfer.AMOUNT_OFFSET);
    long expiresAtMs = expires ? payload.getLong(Transfer.EXPIRY_OFFSET) : Transfer.NO_EXPIRY;
    if (amount < 1
        || (expires
            && !Transfer.isValidExpiry(payload.getLong(Transfer.EXPIRY_TAG_OFFSET), expiresAtMs))) {
      return Outcome.MALFORMED;
    }
    if (payload.getInt(Transfer.PAYER_MEMBER_OFFSET) != signer) {
      return Outcome.NOT_PAYER_MEMBER;
    }
    if (context.getTimestampMs() > expiresAtMs) {
      return Outcome.EXPIRED;
    }
    State state = context.getState();
    int payeeMember = payload.getInt(Transfer.PAYEE_MEMBER_OFFSET);
    long payerKey = payload.getLong(Transfer.PAYER_MEMBER_OFFSET);
    long payeeKey = payload.getLong(Transfer.PAYEE_MEMBER_OFFSET);
    AccountRow payer = balances.findAccount(state, signer, payerKey);
    AccountRow payee = balances.findAccount(state, payeeMember, payeeKey);
    if (payer == null || payee == null) {
      return Outcome.UNKNOWN_ACCOUNT;
    }
    Outcome rejection = Balances.checkAccounts(payer, payee, AccountRow.DEFAULT_CURRENCY);
    if (rejection != null) {
      return rejection;
    }
    if (hasUnreadableMessage(payload, headerBytes, payeeMember)) {
      return Outcome.UNREADABLE_MESSAGE;
    }
    LedgerEvents.emitExecuted(context, signer, payeeMember);
    return Balances.moveAmount(state, payerKey, payer, payeeKey, payee, amount);
  }

  /** A signed transfer can be ordered after its payee has replaced the keys that decrypt it. */
  private boolean hasUnreadableMessage(ByteBuffer payload, int headerBytes, int payeeMember) {
    if (!MessageRecipients.hasMessagePrefix(payload, headerBytes)) {
      return false;
    }
    byte[] attachment = new byte[payload.limit() - headerBytes];
    payload.get(headerBytes, attachment);
    return MessageRecipients.excludesKeys(Bytes.wrap(attachment), recipientKeys.get(payeeMember));
  }

  Outcome executeAgentPayment(
      BlockContext context,
      int signer,
      LedgerInstruction.AgentPayment payment,
      ByteBuffer payload) {
    Leg leg = payment.leg();
    if (leg.payer().member() != signer) {
      return Outcome.NOT_PAYER_MEMBER;
    }
    if (context.getTimestampMs() > payment.expiresAtMs()) {
      return Outcome.EXPIRED;
    }
    Outcome rejection = balances.checkLeg(context.getState(), leg);
    if (rejection != null) {
      return rejection;
    }
    if (!agents.acceptsPayment(context, payment)) {
      return Outcome.AGENT_MISMATCH;
    }
    if (hasUnreadableMessage(payload, payment.toBytes().getLength(), leg.payee().member())) {
      return Outcome.UNREADABLE_MESSAGE;
    }
    LedgerEvents.emitExecuted(context, signer, leg.payee().member());
    return Balances.settleCheckedLeg(context.getState(), leg);
  }

  Outcome executeLinked(
      BlockContext context,
      int signer,
      LedgerInstruction.LinkedTransfers linked,
      ByteBuffer payload) {
    for (Leg leg : linked.legs()) {
      if (leg.payer().member() != signer) {
        return Outcome.NOT_PAYER_MEMBER;
      }
    }
    if (context.getTimestampMs() > linked.expiresAtMs()) {
      return Outcome.EXPIRED;
    }
    Outcome outcome = balances.settleLegs(context.getState(), linked.legs());
    boolean hasValidAccounts =
        outcome == Outcome.SETTLED
            || outcome == Outcome.INSUFFICIENT_FUNDS
            || outcome == Outcome.BALANCE_OVERFLOW;
    if (hasValidAccounts
        && linked.legs().size() == 1
        && hasUnreadableMessage(
            payload,
            LedgerInstruction.LinkedTransfers.SINGLE_LEG_BYTES,
            linked.legs().getFirst().payee().member())) {
      return Outcome.UNREADABLE_MESSAGE;
    }
    if (outcome == Outcome.SETTLED) {
      LedgerEvents.emitExecuted(context, linked.legs());
    }
    return outcome;
  }
}
