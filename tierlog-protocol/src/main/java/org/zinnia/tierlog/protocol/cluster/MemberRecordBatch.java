package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** The {@link MemberRecord}s of distinct members that one boundary applies, in that order. */
public record MemberRecordBatch(List<MemberRecord> records) implements ConfigurationChange {
  /** An epoch that a batch has started gets this long to order instructions. */
  private static final int INTERVAL_IN_BLOCK_TIMEOUTS = 4;

  public MemberRecordBatch {
    Checks.checkArgument(
        records.stream().map(MemberRecord::member).distinct().count() == records.size(),
        "the batch has two records of one member");
    Checks.checkRange(
        "size of the member records in bytes",
        countBytes(records),
        1,
        GovernanceProposal.MAX_BYTES);
    records = List.copyOf(records);
  }

  /**
   * Returns a batch of the first {@code candidates} that a block with the timestamp {@code
   * timestampMs} may hold together, or null. Each has passed {@link MemberRecord#findFault}.
   */
  public static @Nullable MemberRecordBatch selectRecords(
      Epoch epoch, List<MemberRecord> candidates, long timestampMs) {
    List<MemberRecord> selected = new ArrayList<>();
    Set<Bytes> certificates = new HashSet<>();
    boolean canShareCertificates =
        epoch.getConfiguration().version() >= ProtocolVersion.SHARED_OBSERVER_CERTIFICATES;
    int byteCount = 0;
    for (MemberRecord record : candidates) {
      int length = record.toBytes().getLength();
      if (byteCount + length <= GovernanceProposal.MAX_BYTES
          && record.findTimeFault(epoch, timestampMs) == null
          && (canShareCertificates || addCertificate(record, certificates))) {
        selected.add(record);
        byteCount += length;
      }
    }
    return selected.isEmpty() ? null : new MemberRecordBatch(selected);
  }

  /**
   * Returns whether a block of {@code epoch} is late enough to hold a batch. The log's time stands
   * still while it is ahead of the clocks, so the blocks that fit in the interval end it too.
   */
  public static boolean hasIntervalEnded(Epoch epoch, long height, long timestampMs) {
    Checkpoint start = epoch.getStartCheckpoint();
    long earliestMs = getEarliestTimeMs(epoch);
    return timestampMs >= earliestMs
        || (epoch.getConfiguration().version() >= ProtocolVersion.RECORD_INTERVAL_BLOCKS
            && height - start.height()
                > (earliestMs - start.timestampMs()) / epoch.getParameters().blockIntervalMs());
  }

  @Override
  public boolean isDueAt(Epoch epoch, Checkpoint checkpoint) {
    return hasIntervalEnded(epoch, checkpoint.height(), checkpoint.timestampMs());
  }

  /** Returns the timestamp from which every block of {@code epoch} may hold a batch. */
  static long getEarliestTimeMs(Epoch epoch) {
    Checkpoint start = epoch.getStartCheckpoint();
    return start.getConfigurationChange() instanceof MemberRecordBatch
        ? start.timestampMs()
            + (long) INTERVAL_IN_BLOCK_TIMEOUTS * epoch.getParameters().blockTimeoutMs()
        : 0;
  }

  static MemberRecordBatch decode(Decoder decoder) {
    return new MemberRecordBatch(decoder.readList(Limits.MAX_MEMBERS, MemberRecord::decode));
  }

  @Override
  public Map<Integer, Nonce> getNoncesByPromotedMember() {
    Map<Integer, Nonce> nonces = new TreeMap<>();
    for (MemberRecord record : records) {
      if (record.action() instanceof SiteSwitch(Nonce nonce)) {
        nonces.put(record.member(), nonce);
      }
    }
    return nonces;
  }

  @Override
  public @Nullable String findFault(Epoch epoch, long timestampMs) {
    if (!equals(selectRecords(epoch, records, timestampMs))) {
      return "a member record is too early, has expired or repeats a certificate";
    }
    return records.stream()
        .map(record -> record.findFault(epoch))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Records of distinct members can conflict only in the certificates that they list. */
  private static boolean addCertificate(MemberRecord record, Set<Bytes> certificates) {
    Member description = record.findDescription();
    return description == null || certificates.add(description.tlsCertificate());
  }

  private static int countBytes(List<MemberRecord> records) {
    return records.stream().mapToInt(record -> record.toBytes().getLength()).sum();
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeList(records);
  }
}
