package org.zinnia.tierlog.storage;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * Tells a data directory's own sealed segments from <em>foreign</em> files with their names, whose
 * checksums are just as valid. It records each {@link SegmentIdentity} when it first sees it, which
 * is when the segment is sealed. Thread-safe.
 */
final class OwnSegments {
  private static final int MAX_CACHED_RESULTS = 1024;
  private static final System.Logger LOGGER = System.getLogger(OwnSegments.class.getName());

  private final Disk local;
  private final FileSource segments;
  private final LongPredicate hasOtherVersion;
  private final Map<Long, Boolean> isForeignByStart = new ConcurrentHashMap<>();
  private volatile boolean isRecording;

  /** {@code segments} has both tiers, with their foreign files. */
  OwnSegments(Disk local, FileSource segments, LongPredicate hasOtherVersion) {
    this.hasOtherVersion = hasOtherVersion;
    this.local = local;
    this.segments = segments;
  }

  /** Only the process that has locked the directory may call it. */
  void startRecording() {
    isRecording = true;
  }

  /** Returns the result of the last {@link #checkIfForeign}, which it calls if there is none. */
  boolean isForeign(long start) {
    Boolean isForeign = isForeignByStart.get(start);
    return isForeign == null ? checkIfForeign(start) : isForeign;
  }

  /** Reads both ends of a sealed segment. One that is only damaged or missing is not foreign. */
  boolean checkIfForeign(long start) {
    SegmentIdentity expected = findRecordedIdentity(local, start);
    SegmentIdentity actual = SegmentIdentity.readIdentity(segments, start);
    boolean isForeign = false;
    if (actual != null && expected != null) {
      isForeign = !actual.equals(expected);
    } else if (expected != null) {
      RecordStamp header = SegmentIdentity.readHeaderStamp(segments, start);
      isForeign = header != null && header.secret() != expected.stamp().secret();
    } else if (actual != null) {
      // An earlier release has sealed it, so the only evidence is the next segment.
      long nextStart = Positions.getNextSegmentStart(start);
      RecordStamp nextHeader = SegmentIdentity.readHeaderStamp(segments, nextStart);
      isForeign =
          actual.isContradictedBy(nextHeader)
              || (hasOtherVersion.test(start) && (nextHeader == null || isForeign(nextStart)));
      if (!isForeign && isRecording) {
        recordIdentity(start, actual);
      }
    }
    if (isForeignByStart.size() > MAX_CACHED_RESULTS) {
      isForeignByStart.values().removeIf(result -> !result);
    }
    Boolean wasForeign = isForeignByStart.put(start, isForeign);
    if (isForeign && !Objects.equals(wasForeign, true)) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          Positions.getFileName(start)
              + " is not the segment that the log in "
              + local
              + " has sealed, and counts as missing");
    }
    return isForeign;
  }

  /** Returns null if the identity is neither recorded nor readable. */
  @Nullable SegmentIdentity findIdentity(long start) {
    SegmentIdentity recorded = findRecordedIdentity(local, start);
    return recorded == null ? SegmentIdentity.readIdentity(segments, start) : recorded;
  }

  /** Forgets the segments from {@code start} on, which a restore over newer files leaves. */
  synchronized void removeFrom(long start) {
    SegmentTable.ENDS.removeFrom(local, start);
  }

  static @Nullable SegmentIdentity findRecordedIdentity(Disk local, long start) {
    Bytes value = SegmentTable.ENDS.findValue(local, start);
    return value == null ? null : Decoder.decodeAll(value, SegmentIdentity::decode);
  }

  private synchronized void recordIdentity(long start, SegmentIdentity identity) {
    SegmentTable.ENDS.writeValue(local, start, identity);
  }
}
