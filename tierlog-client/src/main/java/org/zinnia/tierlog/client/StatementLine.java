package org.zinnia.tierlog.client;

import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/**
 * One thing that the ledger has done for a member. Only a line whose outcome is {@code SETTLED} has
 * moved money.
 *
 * @param index of the instruction, or for an expiry that of the log's next instruction
 * @param id with {@code outcome}, null for an expiry
 * @param payer with {@code payee} and {@code amount}, null for a line with an {@code account}, and
 *     for the end of a reservation whose instruction has been pruned
 * @param leg counts the legs of an instruction or reservation from 0; null for a plain transfer
 * @param currency null for the default currency while governance has not named it
 * @param account the one that is opened or closed
 */
public record StatementLine(
    long index,
    @Nullable InstructionId id,
    Instant time,
    @Nullable AccountId payer,
    @Nullable AccountId payee,
    @Nullable Long amount,
    @Nullable Outcome outcome,
    @Nullable Integer leg,
    @Nullable String currency,
    Kind kind,
    @Nullable AccountId account,
    @Nullable Long reservationId) {
  /** The instruction of a line, or the expiry of a reservation. */
  public enum Kind {
    TRANSFER,
    OPEN,
    CLOSE,
    FUND,
    DEFUND,
    LINKED,
    RESERVE,
    POST,
    VOID,
    EXPIRY;

    public String formatName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
