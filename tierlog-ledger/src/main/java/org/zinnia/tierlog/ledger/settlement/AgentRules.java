package org.zinnia.tierlog.ledger.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.State;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.AgentRow;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/** Maintains the directory of agents, and checks payments against it. */
final class AgentRules {
  /** The operator adds no name beyond this many rows, all of which each gateway holds. */
  static final int MAX_ROW_COUNT = 1 << 16;

  private final LedgerSettings settings;
  private final Balances balances;

  AgentRules(LedgerSettings settings, Balances balances) {
    this.settings = settings;
    this.balances = balances;
  }

  /** Clears what governance has overruled, so that it cannot apply again after a later record. */
  void applyAssignments(State state) {
    for (Row value : state.listRows(Query.selectAll(LedgerTables.AGENTS), Integer.MAX_VALUE)) {
      AgentRow row = AgentRow.parse(value.getValue());
      AgentHolder governed = settings.getAgents().getHolders().get(row.name());
      if (governed != null && governed.member() == row.member()) {
        if (row.isAssignedByOperator()) {
          writeRow(state, row.name(), row.member(), false, row.choices());
        }
      } else if (row.member() != AgentRow.NO_MEMBER
          && (governed != null || !row.isAssignedByOperator())) {
        writeRow(state, row.name(), AgentRow.NO_MEMBER, false, List.of());
      }
    }
  }

  /** Returns whether both agents of {@code payment} settle in the accounts of its leg. */
  boolean acceptsPayment(BlockContext context, LedgerInstruction.AgentPayment payment) {
    AgentDirectory directory = createDirectory(context.getState());
    Leg leg = payment.leg();
    long timestampMs = context.getTimestampMs();
    return directory.acceptsAccount(
            payment.agents().payer(), leg.payer(), leg.currency(), timestampMs)
        && directory.acceptsAccount(
            payment.agents().payee(), leg.payee(), leg.currency(), timestampMs);
  }

  Outcome assignAgent(BlockContext context, int signer, LedgerInstruction.AssignAgent assignment) {
    if (!Objects.equals(settings.getOperator(), signer)) {
      return Outcome.NOT_OPERATOR;
    }
    String name = assignment.agent();
    if (settings.getAgents().getHolders().containsKey(name)) {
      return Outcome.AGENT_GOVERNED;
    }
    if (settings.getAgents().getDefaultCurrency() == null) {
      return Outcome.UNKNOWN_CURRENCY;
    }
    int member = assignment.member();
    boolean isAssigned = member != AgentRow.NO_MEMBER;
    if (isAssigned && !balances.isActive(member)) {
      return Outcome.UNKNOWN_ACCOUNT;
    }
    State state = context.getState();
    AgentRow row = findRow(state, name);
    int formerMember = row == null ? AgentRow.NO_MEMBER : row.member();
    if (formerMember != member) {
      if (row == null
          && state.getLong(LedgerTables.TOTALS, LedgerTables.AGENT_COUNT_KEY, 0) >= MAX_ROW_COUNT) {
        return Outcome.LIMIT_EXCEEDED;
      }
      writeRow(state, name, member, isAssigned, List.of());
    }
    LedgerEvents.emitExecuted(context, signer, member, formerMember);
    return Outcome.AGENT_UPDATED;
  }

  Outcome chooseAccount(
      BlockContext context, int signer, LedgerInstruction.ChooseAgentAccount choice) {
    State state = context.getState();
    AccountId account = choice.account();
    if (account.member() != signer) {
      return Outcome.NOT_ACCOUNT_OWNER;
    }
    Outcome rejection = balances.checkLeg(state, new Leg(account, account, 1, choice.currency()));
    if (rejection != null) {
      return rejection;
    }
    AgentHolder holder = createDirectory(state).findHolder(choice.agent());
    if (holder == null || holder.member() != signer) {
      return Outcome.AGENT_MISMATCH;
    }
    AccountId previous = holder.findAccount(choice.currency());
    List<AgentRow.Choice> choices = new ArrayList<>(holder.choices());
    boolean wasChosen = choices.removeIf(other -> other.currency().equals(choice.currency()));
    // A repeated choice must not end the validity of the account that the first one replaced.
    if (!wasChosen || !account.equals(previous)) {
      if (choices.size() == AgentRow.MAX_CHOICE_COUNT) {
        return Outcome.LIMIT_EXCEEDED;
      }
      choices.add(
          new AgentRow.Choice(
              choice.currency(),
              account.index(),
              previous == null ? -1 : previous.index(),
              context.getTimestampMs()));
      boolean isGoverned = settings.getAgents().getHolders().containsKey(choice.agent());
      writeRow(state, choice.agent(), signer, !isGoverned, choices);
    }
    LedgerEvents.emitExecuted(context, signer, signer);
    return Outcome.AGENT_UPDATED;
  }

  private AgentDirectory createDirectory(State state) {
    return new AgentDirectory(settings.getAgents(), name -> findRow(state, name));
  }

  private static @Nullable AgentRow findRow(State state, String name) {
    byte[] value = state.getValue(LedgerTables.AGENTS, LedgerTables.createAgentKey(name));
    return value == null ? null : AgentRow.parse(value);
  }

  /** A row is never removed, so a reader of the changes also learns of an ended assignment. */
  private static void writeRow(
      State state,
      String name,
      int member,
      boolean isAssignedByOperator,
      List<AgentRow.Choice> choices) {
    AgentRow earlier = findRow(state, name);
    if (earlier == null) {
      incrementTotal(state, LedgerTables.AGENT_COUNT_KEY);
    } else {
      state.removeValue(LedgerTables.AGENT_CHANGES, LongCodec.encodeKey(earlier.revision()));
    }
    long revision = incrementTotal(state, LedgerTables.AGENT_REVISION_KEY);
    byte[] value =
        new AgentRow(name, revision, member, isAssignedByOperator, choices).toBytes().toArray();
    state.putValue(LedgerTables.AGENTS, LedgerTables.createAgentKey(name), value);
    state.putValue(LedgerTables.AGENT_CHANGES, LongCodec.encodeKey(revision), value);
  }

  private static long incrementTotal(State state, long key) {
    long total = state.getLong(LedgerTables.TOTALS, key, 0) + 1;
    state.putLong(LedgerTables.TOTALS, key, total);
    return total;
  }
}
