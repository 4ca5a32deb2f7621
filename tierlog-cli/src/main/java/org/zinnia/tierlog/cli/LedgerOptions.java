package org.zinnia.tierlog.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.AgentRow;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Leg;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import picocli.CommandLine.Option;

/** A mixin with the options that describe one {@link LedgerInstruction}. */
final class LedgerOptions {
  @Option(
      names = "--open-account",
      paramLabel = "M:ACCOUNT",
      description = "Open one of the member's accounts, in --currency.")
  @Nullable String openedAccount;

  @Option(
      names = "--close-account",
      paramLabel = "M:ACCOUNT",
      description = "Close an empty account of the member, permanently.")
  @Nullable String closedAccount;

  @Option(
      names = "--fund",
      paramLabel = "M:ACCOUNT",
      description = "As the issuer of --currency, add --amount to an account.")
  @Nullable String fundedAccount;

  @Option(
      names = "--defund",
      paramLabel = "M:ACCOUNT",
      description = "As the issuer of --currency, remove --amount from an account.")
  @Nullable String defundedAccount;

  @Option(names = "--currency", paramLabel = "CODE", description = "A currency, such as EUR.")
  @Nullable String currency;

  @Option(
      names = "--leg",
      paramLabel = "FROM,TO,AMOUNT,CURRENCY",
      description = "A transfer that settles only together with the other legs. Repeatable.")
  List<String> legs = new ArrayList<>();

  @Option(
      names = "--reserve",
      description = "Only hold the member's own legs, until --expires-at. It prints the id.")
  boolean reserves;

  @Option(
      names = "--post",
      paramLabel = "ID[@TERM]",
      description = "Settle a reservation, whose legs must equal those of --leg.")
  @Nullable String postedId;

  @Option(names = "--void", paramLabel = "ID[@TERM]", description = "Release a reservation.")
  @Nullable String voidedId;

  @Option(
      names = "--assign-agent",
      paramLabel = "AGENT=M",
      description = "As the operator, assign an agent to member M. Without M, it has no member.")
  @Nullable String assignment;

  @Option(
      names = "--agent-account",
      paramLabel = "AGENT=M:ACCOUNT",
      description = "Choose the account in which one of the member's agents settles --currency.")
  @Nullable String agentAccount;

  boolean isEmpty() {
    return listGivenOptions(null, Transfer.NO_EXPIRY).isEmpty();
  }

  /** {@code amount} and {@code expiresAtMs} are the values of --amount and --expires-at. */
  LedgerInstruction createInstruction(@Nullable Long amount, long expiresAtMs) {
    List<Leg> parsedLegs = legs.stream().map(LedgerOptions::parseLeg).toList();
    String given = String.join(" ", listGivenOptions(amount, expiresAtMs));
    return switch (given) {
      case "--open-account --currency" ->
          new LedgerInstruction.OpenAccount(parseAccount(openedAccount), parseCurrency());
      case "--close-account" -> new LedgerInstruction.CloseAccount(parseAccount(closedAccount));
      case "--fund --amount --currency" ->
          new LedgerInstruction.Fund(
              parseAccount(fundedAccount), Objects.requireNonNull(amount), parseCurrency());
      case "--defund --amount --currency" ->
          new LedgerInstruction.Defund(
              parseAccount(defundedAccount), Objects.requireNonNull(amount), parseCurrency());
      case "--leg", "--leg --expires-at" ->
          new LedgerInstruction.LinkedTransfers(expiresAtMs, parsedLegs);
      case "--reserve --leg --expires-at" -> new LedgerInstruction.Reserve(expiresAtMs, parsedLegs);
      case "--post --leg" -> {
        ReservationId posted = ReservationId.parse(Objects.requireNonNull(postedId));
        yield new LedgerInstruction.PostReservation(posted.index(), parsedLegs, posted.term());
      }
      case "--void" -> {
        ReservationId voided = ReservationId.parse(Objects.requireNonNull(voidedId));
        yield new LedgerInstruction.VoidReservation(voided.index(), voided.term());
      }
      case "--assign-agent" -> {
        String[] fields = splitAgent("--assign-agent", assignment, "[0-9]{0,9}", "AGENT=MEMBER");
        yield new LedgerInstruction.AssignAgent(
            AgentId.parseName(fields[0]),
            fields[1].isEmpty() ? AgentRow.NO_MEMBER : Integer.parseInt(fields[1]));
      }
      case "--agent-account --currency" -> {
        String[] fields = splitAgent("--agent-account", agentAccount, ".+", "AGENT=M:ACCOUNT");
        yield new LedgerInstruction.ChooseAgentAccount(
            AgentId.parseName(fields[0]), AccountId.parse(fields[1]), parseCurrency());
      }
      default ->
          throw new IllegalArgumentException(
              "the options are "
                  + given
                  + ", expected one of: --open-account --currency; --close-account; --fund or --defund, with --amount --currency; --leg [--expires-at]; --reserve --leg --expires-at; --post --leg; --void; --assign-agent; --agent-account --currency");
    };
  }

  private List<String> listGivenOptions(@Nullable Long amount, long expiresAtMs) {
    return Stream.of(
            Map.entry("--open-account", openedAccount != null),
            Map.entry("--close-account", closedAccount != null),
            Map.entry("--fund", fundedAccount != null),
            Map.entry("--defund", defundedAccount != null),
            Map.entry("--reserve", reserves),
            Map.entry("--post", postedId != null),
            Map.entry("--void", voidedId != null),
            Map.entry("--assign-agent", assignment != null),
            Map.entry("--agent-account", agentAccount != null),
            Map.entry("--leg", !legs.isEmpty()),
            Map.entry("--amount", amount != null),
            Map.entry("--currency", currency != null),
            Map.entry("--expires-at", expiresAtMs != Transfer.NO_EXPIRY))
        .filter(Map.Entry::getValue)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String[] splitAgent(
      String option, @Nullable String text, String valuePattern, String expectedForm) {
    String[] fields = Objects.requireNonNull(text).split("=", 2);
    Checks.checkArgument(
        fields.length == 2 && fields[1].matches(valuePattern),
        "%s is \"%s\", expected %s",
        option,
        text,
        expectedForm);
    return fields;
  }

  private static AccountId parseAccount(@Nullable String text) {
    return AccountId.parse(Objects.requireNonNull(text));
  }

  private CurrencyCode parseCurrency() {
    return CurrencyCode.parse(Objects.requireNonNull(currency));
  }

  private static Leg parseLeg(String text) {
    String[] fields = text.strip().split("\\s*,\\s*", -1);
    Checks.checkArgument(
        fields.length == 4 && fields[2].matches("[0-9]{1,18}"),
        "--leg is \"%s\", expected FROM,TO,AMOUNT,CURRENCY in minor units, such as 0:1,2:0,500,EUR",
        text);
    return new Leg(
        AccountId.parse(fields[0]),
        AccountId.parse(fields[1]),
        Long.parseLong(fields[2]),
        CurrencyCode.parse(fields[3]));
  }
}
