package org.zinnia.tierlog.client;

import java.util.HexFormat;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Names one call of {@link TierlogClient#submit}. Two clients can assign the same identifier to
 * equal bytes, so the identifier alone does not show whose instruction the log holds.
 *
 * @param writerId the random number of the client that assigned {@code id}, which its bundles carry
 */
public record RetryToken(InstructionId id, long writerId) {
  /** Parses {@code member:stream:sequence:writer}, with 16 hexadecimal digits for the writer. */
  public static RetryToken parse(String text) {
    Checks.checkArgument(
        text.matches("[0-9]+:[0-9]+:[0-9]+:\\p{XDigit}{16}"),
        "retry token is \"%s\", expected member:stream:sequence:writer, where writer is 16 hexadecimal digits",
        text);
    int separator = text.lastIndexOf(':');
    return new RetryToken(
        InstructionId.parse(text.substring(0, separator)),
        HexFormat.fromHexDigitsToLong(text.substring(separator + 1)));
  }

  /** Returns the token of the same writer's instruction {@code count} sequences later. */
  public RetryToken advanceSequence(long count) {
    return new RetryToken(
        new InstructionId(id.member(), id.stream(), id.sequence() + count), writerId);
  }

  @Override
  public String toString() {
    return id + ":" + HexFormat.of().toHexDigits(writerId);
  }
}
