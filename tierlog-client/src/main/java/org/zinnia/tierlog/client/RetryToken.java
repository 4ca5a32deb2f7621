package org.zinnia.tierlog.client;

import java.util.HexFormat;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/**
 * Names one call of {@link TierlogClient#submit}. Two clients can assign the same identifier to
 * equal bytes, so the identifier alone does not show whose instruction the log holds.
 *
 * @param writerId the random number of the client that assigned {@code id}, which its bundles carry
 * @param applicationId the {@link BundleHeader#applicationId application} that the instruction is
 *     for, also in a retry
 */
public record RetryToken(InstructionId id, long writerId, long applicationId) {
  /** Creates a token that names no application. */
  public RetryToken(InstructionId id, long writerId) {
    this(id, writerId, ApplicationSpec.UNNAMED_ID);
  }

  /**
   * Parses {@code member:stream:sequence:writer[:application]}. The last two have 16 hexadecimal
   * digits.
   */
  public static RetryToken parse(String text) {
    Checks.checkArgument(
        text.matches("[0-9]+:[0-9]+:[0-9]+(:\\p{XDigit}{16}){1,2}"),
        "retry token is \"%s\", expected member:stream:sequence:writer[:application], where the last two are 16 hexadecimal digits",
        text);
    List<String> fields = List.of(text.split(":", -1));
    return new RetryToken(
        InstructionId.parse(String.join(":", fields.subList(0, 3))),
        HexFormat.fromHexDigitsToLong(fields.get(3)),
        fields.size() == 4
            ? ApplicationSpec.UNNAMED_ID
            : HexFormat.fromHexDigitsToLong(fields.get(4)));
  }

  /** Returns the token of the same writer's instruction {@code count} sequences later. */
  public RetryToken advanceSequence(long count) {
    return new RetryToken(
        new InstructionId(id.member(), id.stream(), id.sequence() + count),
        writerId,
        applicationId);
  }

  @Override
  public String toString() {
    return id
        + ":"
        + HexFormat.of().toHexDigits(writerId)
        + (applicationId == ApplicationSpec.UNNAMED_ID
            ? ""
            : ":" + HexFormat.of().toHexDigits(applicationId));
  }
}
