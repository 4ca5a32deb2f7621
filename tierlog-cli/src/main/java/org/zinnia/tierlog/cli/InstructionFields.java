package org.zinnia.tierlog.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.AgentRow;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;

/**
 * What {@code verify} shows of a {@link LedgerInstruction}. A field that it lacks is null.
 *
 * @param kind named like the option of {@code submit}
 */
record InstructionFields(
    String kind,
    @Nullable String account,
    @Nullable String currency,
    @Nullable Long reservation,
    List<LegFields> legs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> agents,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer member) {
  /** Only the application knows what its instructions mean. */
  static final InstructionFields OF_JAR =
      new InstructionFields("application_instruction", null, null, null, List.of());

  record LegFields(String payer, String payee, long amount, String currency) {
    static List<LegFields> convertLegs(List<Leg> legs) {
      return legs.stream()
          .map(
              leg ->
                  new LegFields(
                      leg.payer().toString(),
                      leg.payee().toString(),
                      leg.amount(),
                      leg.currency().toString()))
          .toList();
    }

    static String formatLegs(List<LegFields> legs) {
      return legs.stream()
          .map(leg -> leg.amount + " " + leg.currency + " from " + leg.payer + " to " + leg.payee)
          .collect(Collectors.joining(" and "));
    }
  }

  private InstructionFields(
      String kind,
      @Nullable String account,
      @Nullable String currency,
      @Nullable Long reservation,
      List<LegFields> legs) {
    this(kind, account, currency, reservation, legs, List.of(), null);
  }

  static InstructionFields create(LedgerInstruction instruction, int signer) {
    List<LegFields> legs = LegFields.convertLegs(instruction.listSettledLegs(signer));
    return switch (instruction) {
      case LedgerInstruction.OpenAccount open ->
          new InstructionFields(
              "open_account", open.account().toString(), open.currency().toString(), null, legs);
      case LedgerInstruction.CloseAccount close ->
          new InstructionFields("close_account", close.account().toString(), null, null, legs);
      case LedgerInstruction.Fund _ -> new InstructionFields("fund", null, null, null, legs);
      case LedgerInstruction.Defund _ -> new InstructionFields("defund", null, null, null, legs);
      case LedgerInstruction.LinkedTransfers _ ->
          new InstructionFields("linked", null, null, null, legs);
      case LedgerInstruction.Reserve reserve ->
          new InstructionFields("reserve", null, null, null, LegFields.convertLegs(reserve.legs()));
      case LedgerInstruction.PostReservation post ->
          new InstructionFields("post", null, null, post.reservationId(), legs);
      case LedgerInstruction.VoidReservation voided ->
          new InstructionFields("void", null, null, voided.reservationId(), legs);
      case LedgerInstruction.AgentPayment(_, _, PaymentAgents agents) ->
          new InstructionFields(
              "agent_payment",
              null,
              null,
              null,
              legs,
              List.of(agents.payer().name(), agents.payee().name()),
              null);
      case LedgerInstruction.AssignAgent(String agent, int member) ->
          new InstructionFields(
              "assign_agent",
              null,
              null,
              null,
              legs,
              List.of(agent),
              member == AgentRow.NO_MEMBER ? null : member);
      case LedgerInstruction.ChooseAgentAccount choice ->
          new InstructionFields(
              "choose_agent_account",
              choice.account().toString(),
              choice.currency().toString(),
              null,
              legs,
              List.of(choice.agent()),
              null);
    };
  }

  String formatText() {
    return kind
        + (agents.isEmpty() ? "" : " " + String.join(" to ", agents))
        + (member == null ? "" : " to member " + member)
        + (account == null ? "" : " " + account)
        + (currency == null ? "" : " in " + currency)
        + (reservation == null ? "" : " reservation " + reservation)
        + (legs.isEmpty() ? "" : ": " + LegFields.formatLegs(legs));
  }
}
