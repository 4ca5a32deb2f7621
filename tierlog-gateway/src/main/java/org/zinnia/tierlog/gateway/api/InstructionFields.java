package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.Fields.parseAccount;
import static org.zinnia.tierlog.gateway.api.Fields.parseCurrency;
import static org.zinnia.tierlog.gateway.api.Fields.parseExpiryMs;
import static org.zinnia.tierlog.gateway.api.Fields.requireField;
import static org.zinnia.tierlog.gateway.api.LegFields.parseLegs;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.KeyedInstruction;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.state.JarInstruction;

/**
 * An instruction as a caller sent it, not yet validated. It must have exactly one {@link
 * Operation}.
 */
public record InstructionFields(
    @Nullable String idempotencyKey,
    @Nullable OpenAccount openAccount,
    @Nullable CloseAccount closeAccount,
    @Nullable Fund fund,
    @Nullable Defund defund,
    @Nullable LinkedTransfers linkedTransfers,
    @Nullable Reserve reserve,
    @Nullable PostReservation postReservation,
    @Nullable VoidReservation voidReservation,
    @Nullable AssignAgent assignAgent,
    @Nullable ChooseAgentAccount chooseAgentAccount,
    @Nullable Application application) {

  /** The fields of one type of instruction. */
  public sealed interface Operation {
    /** Throws {@link IllegalArgumentException} if a field is invalid. */
    Encodable toInstruction();
  }

  /** See {@link LedgerInstruction.OpenAccount}. */
  public record OpenAccount(@Nullable String account, @Nullable String currency)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.OpenAccount(
          parseAccount("account", account), parseCurrency(currency));
    }
  }

  /** See {@link LedgerInstruction.CloseAccount}. */
  public record CloseAccount(@Nullable String account) implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.CloseAccount(parseAccount("account", account));
    }
  }

  /** See {@link LedgerInstruction.Fund}. */
  public record Fund(@Nullable String account, @Nullable Long amount, @Nullable String currency)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.Fund(
          parseAccount("account", account),
          requireField("amount", amount),
          parseCurrency(currency));
    }
  }

  /** See {@link LedgerInstruction.Defund}. */
  public record Defund(@Nullable String account, @Nullable Long amount, @Nullable String currency)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.Defund(
          parseAccount("account", account),
          requireField("amount", amount),
          parseCurrency(currency));
    }
  }

  /** See {@link LedgerInstruction.LinkedTransfers}. */
  public record LinkedTransfers(@Nullable List<LegFields> legs, @Nullable String expiresAt)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.LinkedTransfers(parseExpiryMs(expiresAt), parseLegs(legs));
    }
  }

  /** See {@link LedgerInstruction.Reserve}. */
  public record Reserve(@Nullable List<LegFields> legs, @Nullable String expiresAt)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.Reserve(
          parseExpiryMs(requireField("expires_at", expiresAt)), parseLegs(legs));
    }
  }

  /** See {@link LedgerInstruction.PostReservation}. */
  public record PostReservation(
      @Nullable Long reservationId, @Nullable Long term, @Nullable List<LegFields> legs)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.PostReservation(
          requireField("reservation_id", reservationId),
          parseLegs(legs),
          Objects.requireNonNullElse(term, 0L));
    }
  }

  /** See {@link LedgerInstruction.VoidReservation}. */
  public record VoidReservation(@Nullable Long reservationId, @Nullable Long term)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.VoidReservation(
          requireField("reservation_id", reservationId), Objects.requireNonNullElse(term, 0L));
    }
  }

  /** See {@link LedgerInstruction.AssignAgent}. A {@code member} of -1 ends the assignment. */
  public record AssignAgent(@Nullable String agent, @Nullable Integer member) implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.AssignAgent(
          AgentId.parseName(requireField("agent", agent)), requireField("member", member));
    }
  }

  /** See {@link LedgerInstruction.ChooseAgentAccount}. */
  public record ChooseAgentAccount(
      @Nullable String agent, @Nullable String account, @Nullable String currency)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      return new LedgerInstruction.ChooseAgentAccount(
          AgentId.parseName(requireField("agent", agent)),
          parseAccount("account", account),
          parseCurrency(currency));
    }
  }

  /** See {@link JarInstruction}. */
  public record Application(@Nullable Bytes payload, @Nullable String jarSha256)
      implements Operation {
    @Override
    public Encodable toInstruction() {
      Bytes bytes = requireField("payload", payload);
      Checks.checkRange(
          "payload size in bytes", bytes.getLength(), 0, KeyedInstruction.MAX_PAYLOAD_BYTES);
      return new JarInstruction(
          jarSha256 == null ? null : Fields.parseField("jar_sha256", jarSha256, Hash::parseHex),
          bytes);
    }
  }

  /** Validates an element of a batch, which has its own key. */
  public KeyedInstruction toInstruction() {
    return toInstruction(requireField("idempotency_key", idempotencyKey));
  }

  public KeyedInstruction toInstruction(String key) {
    Checks.checkArgument(
        idempotencyKey == null || idempotencyKey.equals(key),
        "field idempotency_key differs from the header Idempotency-Key");
    List<Operation> operations =
        Stream.<@Nullable Operation>of(
                openAccount,
                closeAccount,
                fund,
                defund,
                linkedTransfers,
                reserve,
                postReservation,
                voidReservation,
                assignAgent,
                chooseAgentAccount,
                application)
            .filter(Objects::nonNull)
            .map(Operation.class::cast)
            .toList();
    Checks.checkArgument(
        operations.size() == 1,
        "the instruction has %d of the fields open_account, close_account, fund, defund, linked_transfers, reserve, post_reservation, void_reservation, assign_agent, choose_agent_account and application, expected 1",
        operations.size());
    return new KeyedInstruction(key, operations.getFirst().toInstruction());
  }
}
