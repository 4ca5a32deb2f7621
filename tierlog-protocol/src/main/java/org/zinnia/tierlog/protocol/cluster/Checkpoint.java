package org.zinnia.tierlog.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The state of the log after a block. Heights count from 1 and continue across epochs.
 *
 * @param logSize the number of instructions ordered so far
 * @param logRoot the root of the accumulator whose leaves are the roots of the blocks that ordered
 *     at least one instruction
 * @param executedHeight the height that {@code stateDigest} describes, or 0 if there is none yet
 * @param stateDigest the digest of the state summary at {@code executedHeight}
 * @param nextEpoch present if this block is the boundary, the last one of its epoch
 */
public record Checkpoint(
    long epoch,
    long height,
    long timestampMs,
    long logSize,
    Hash logRoot,
    long executedHeight,
    Hash stateDigest,
    @Nullable NextEpoch nextEpoch)
    implements Encodable {
  public static final Checkpoint GENESIS =
      new Checkpoint(0, 0, 0, 0, Hash.ZERO, 0, Hash.ZERO, null);

  public Checkpoint {
    Checks.checkRange("epoch", epoch, 0, Limits.MAX_COUNTER);
    Checks.checkRange("height", height, 0, Limits.MAX_COUNTER);
    Checks.checkRange("timestampMs", timestampMs, 0, Limits.MAX_COUNTER);
    Checks.checkRange("logSize", logSize, 0, Limits.MAX_COUNTER);
    Checks.checkRange("executedHeight", executedHeight, 0, height);
  }

  public static Checkpoint decode(Decoder decoder) {
    return new Checkpoint(
        decoder.readLong(),
        decoder.readLong(),
        decoder.readLong(),
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readLong(),
        Hash.decode(decoder),
        decoder.readOptional(NextEpoch::decode));
  }

  public boolean isBoundary() {
    return nextEpoch != null;
  }

  /** Returns the changes that this checkpoint applies, with {@link CarriedChanges} unwrapped. */
  public List<ConfigurationChange> listChanges() {
    return switch (getConfigurationChange()) {
      case null -> List.of();
      case CarriedChanges carried -> carried.changes();
      case ConfigurationChange change -> List.of(change);
    };
  }

  /** Returns the proposals of the governance records among {@link #listChanges}. */
  public List<GovernanceProposal> listProposals() {
    return listChanges().stream()
        .flatMap(
            change ->
                change instanceof GovernanceRecord record
                    ? Stream.of(record.proposal())
                    : Stream.empty())
        .toList();
  }

  /**
   * Returns the applications that {@link #listProposals} set. The last one stays in effect. A
   * carried one is not retroactive, since a discarded log has certified the outcomes of the blocks
   * before it.
   */
  public List<ApplicationSpec> listApplications() {
    return listProposals().stream()
        .flatMap(proposal -> Stream.ofNullable(proposal.application()))
        .map(
            application ->
                getGovernanceRecord() != null
                    ? application
                    : new ApplicationSpec(
                        application.settings(), application.jarSha256(), /* retroactive= */ false))
        .toList();
  }

  /**
   * Returns the record that is ordered here for the first time, or null. See {@link #listChanges}.
   */
  public @Nullable GovernanceRecord getGovernanceRecord() {
    return getConfigurationChange() instanceof GovernanceRecord record ? record : null;
  }

  public @Nullable ConfigurationChange getConfigurationChange() {
    return nextEpoch == null ? null : nextEpoch.change();
  }

  public List<NamedProcess> listNamedProcesses() {
    return nextEpoch == null ? List.of() : nextEpoch.namedProcesses();
  }

  /** Returns whether {@link #listChanges} gives {@code member} a vote, or another voting site. */
  public boolean promotesMember(int member) {
    return listChanges().stream()
        .anyMatch(change -> change.getNoncesByPromotedMember().containsKey(member));
  }

  public Hash computeDigest() {
    return Domain.CHECKPOINT.computeHash(this);
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeLong(epoch)
        .writeLong(height)
        .writeLong(timestampMs)
        .writeLong(logSize)
        .write(logRoot);
    encoder.writeLong(executedHeight).write(stateDigest).writeOptional(nextEpoch);
  }
}
