package org.zinnia.tierlog.protocol.log;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.LeafKind;

/**
 * What a client signs: consecutive instructions of one stream. Sequences count from 0.
 *
 * @param term the only term in which the bundle is valid, or {@link #NO_TERM}
 * @param writerId tells apart writers that assign the same identifiers to equal bytes. If the
 *     bundle {@link #hasGeneration}, it is the writer's generation.
 * @param root the Merkle root of the instructions, as {@link LeafKind#INSTRUCTION} leaves
 * @param applicationId the {@link Configuration#computeApplicationId id} of the only application
 *     that may execute the instructions. Before {@link ProtocolVersion#BUNDLE_APPLICATIONS} it is
 *     always {@link ApplicationSpec#UNNAMED_ID}, and has no effect.
 */
public record BundleHeader(
    StreamId stream,
    long term,
    long firstSequence,
    long writerId,
    int instructionCount,
    Hash root,
    long applicationId)
    implements Encodable {
  /** The term of a bundle in the format of protocol versions 1 to 3. */
  public static final long NO_TERM = -1;

  public BundleHeader {
    Checks.checkRange("term", term, NO_TERM, Term.MAX_NUMBER);
    Checks.checkRange("firstSequence", firstSequence, 0, Limits.MAX_COUNTER);
    Checks.checkRange("instructionCount", instructionCount, 1, Limits.MAX_BUNDLE_INSTRUCTIONS);
    Checks.checkArgument(
        term != NO_TERM || applicationId == ApplicationSpec.UNNAMED_ID,
        "a bundle without a term cannot name a jar");
  }

  /** Creates a header that names no application. */
  public BundleHeader(
      StreamId stream,
      long term,
      long firstSequence,
      long writerId,
      int instructionCount,
      Hash root) {
    this(stream, term, firstSequence, writerId, instructionCount, root, ApplicationSpec.UNNAMED_ID);
  }

  /**
   * Returns this header with {@code id} as its application, if {@code configuration} has a format
   * for that, and else with none.
   */
  public BundleHeader withApplication(long id, Configuration configuration) {
    return new BundleHeader(
        stream,
        term,
        firstSequence,
        writerId,
        instructionCount,
        root,
        term == NO_TERM ? ApplicationSpec.UNNAMED_ID : selectApplicationId(id, configuration));
  }

  /**
   * Returns the {@link #applicationId} that a valid bundle for application {@code id} has under
   * {@code configuration}.
   */
  public static long selectApplicationId(long id, Configuration configuration) {
    return configuration.version() >= ProtocolVersion.BUNDLE_APPLICATIONS
        ? id
        : ApplicationSpec.UNNAMED_ID;
  }

  public static BundleHeader decode(Decoder decoder) {
    BundlePrefix prefix = BundlePrefix.decode(decoder);
    return new BundleHeader(
        prefix.stream(),
        prefix.term(),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readInt(),
        Hash.decode(decoder),
        prefix.applicationId());
  }

  /** Returns the {@link #term} of the bundles that are valid in {@code epoch}. */
  public static long getRequiredTerm(Epoch epoch) {
    return epoch.getConfiguration().version() >= ProtocolVersion.BUNDLE_REVOCATION
        ? epoch.getTerm().number()
        : NO_TERM;
  }

  /** Returns the sequence that follows the bundle's last instruction. */
  public long getEndSequence() {
    return firstSequence + instructionCount;
  }

  /** Returns whether the recovery plan that started {@code currentTerm} has revoked the bundle. */
  public boolean isRevokedIn(long currentTerm) {
    if (term != NO_TERM) {
      return term < currentTerm;
    }
    // Before protocol version 4, only gateways signed a term, as their writer id.
    return StreamId.isGatewayStream(stream.stream()) && writerId >= 0 && writerId < currentTerm;
  }

  /** Returns why the bundle's format or term is invalid in {@code epoch}, or null if neither is. */
  public @Nullable String findTermFault(Epoch epoch) {
    long requiredTerm = getRequiredTerm(epoch);
    boolean hasValidFormat =
        applicationId == selectApplicationId(applicationId, epoch.getConfiguration());
    if (isRevokedIn(epoch.getTerm().number())) {
      return "the recovery plan of term %d has revoked the bundle"
          .formatted(epoch.getTerm().number());
    }
    if (term == requiredTerm && hasValidFormat) {
      return null;
    }
    return !hasValidFormat || term == NO_TERM || requiredTerm == NO_TERM
        ? "the bundle is not in the format of protocol version "
            + epoch.getConfiguration().version()
        : "the bundle is of term %d, expected %d".formatted(term, requiredTerm);
  }

  /** Returns whether the member's {@link StreamId#GENERATION_STREAM} can revoke the bundle. */
  public boolean hasGeneration() {
    return term != NO_TERM
        && StreamId.isGatewayStream(stream.stream())
        && stream.stream() != StreamId.GENERATION_STREAM;
  }

  /** Returns false if the bundle is of an earlier or a later generation than the log's. */
  public boolean matchesGeneration(ToLongFunction<StreamId> nextSequences) {
    return !hasGeneration() || writerId == nextSequences.applyAsLong(stream.getGenerationStream());
  }

  public Bytes createMessage(Hash clusterId) {
    return Domain.BUNDLE.createMessage(clusterId, this);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .write(new BundlePrefix(stream, term, applicationId))
        .writeLong(firstSequence)
        .writeLong(writerId)
        .writeInt(instructionCount)
        .write(root);
  }
}
