package org.zinnia.tierlog.storage;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.port.PrunedStart;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * Where a pruned store starts. It replaces the empty state as the start of every replay, so it is
 * durable before any file is deleted. Each horizon has two files with the same content, which
 * change only if a recovery plan has discarded the expiry.
 *
 * @param boundaries those that lead from the genesis to the epoch of {@code expiry}
 * @param origin that of the span which continues from the horizon
 * @param firstStreamEntry the first retained entry of that span's stream index
 * @param droppedHeights the base heights of the spans that this horizon has removed, which name
 *     their files
 */
record StoredHorizon(
    BaseHeader base,
    OrderCertificate expiry,
    List<OrderCertificate> boundaries,
    SpanBase origin,
    long firstStreamEntry,
    List<Long> droppedHeights)
    implements Encodable {
  private static final Pattern NAME =
      Pattern.compile("horizon-([0-9]{1,18})[.](?:main|spare)([.]draft)?");

  /** Returns the highest intact horizon, or null. */
  static @Nullable StoredHorizon read(Disk disk) {
    return disk.listFiles().stream()
        .flatMapToLong(name -> parseHeight(name).stream())
        .boxed()
        .distinct()
        .sorted(Comparator.reverseOrder())
        .flatMap(height -> listNames(height).stream())
        .flatMap(name -> new ChunkFile(disk, name).readChunks().stream())
        .findFirst()
        .map(chunk -> Decoder.decodeAll(chunk, StoredHorizon::decode))
        .orElse(null);
  }

  /** Returns none unless {@code name} is that of a horizon or of its draft. */
  static OptionalLong parseHeight(String name) {
    Matcher match = NAME.matcher(name);
    return match.matches() ? OptionalLong.of(Long.parseLong(match.group(1))) : OptionalLong.empty();
  }

  static List<String> listNames(long height) {
    return List.of("horizon-" + height + ".main", "horizon-" + height + ".spare");
  }

  static long getFirstPosition(@Nullable StoredHorizon horizon) {
    return horizon == null ? 0 : horizon.base.firstPosition();
  }

  private static StoredHorizon decode(Decoder in) {
    return new StoredHorizon(
        BaseHeader.decode(in),
        OrderCertificate.decode(in),
        in.readList(Integer.MAX_VALUE, OrderCertificate::decode),
        SpanBase.decode(in),
        in.readLong(),
        in.readList(Integer.MAX_VALUE, Decoder::readLong));
  }

  long getHeight() {
    return base.manifest().getHeight();
  }

  PrunedStart toPrunedStart(Disk disk) {
    return new PrunedStart(toHorizon(), boundaries, new BaseFile(disk, getHeight())::readState);
  }

  Horizon toHorizon() {
    return new Horizon(base.manifest(), expiry);
  }

  SpanBase createSpanBase() {
    return base.createSpanBase();
  }

  StoredHorizon withExpiry(OrderCertificate nextExpiry, List<OrderCertificate> nextBoundaries) {
    return new StoredHorizon(
        base, nextExpiry, nextBoundaries, origin, firstStreamEntry, droppedHeights);
  }

  StoredHorizon withDroppedHeights(List<Long> heights) {
    return new StoredHorizon(base, expiry, boundaries, origin, firstStreamEntry, heights);
  }

  /**
   * Returns whether {@code name} is that of a segment, a base snapshot or a horizon below this one.
   */
  boolean supersedesFile(String name) {
    return Positions.isSegmentName(name)
        ? Positions.parseSegmentStart(name) < base.firstPosition()
        : parseHeight(name).orElse(BaseFile.parseHeight(name).orElse(Long.MAX_VALUE)) < getHeight();
  }

  void writeDurably(Disk disk) {
    for (String name : listNames(getHeight())) {
      ChunkFile file = new ChunkFile(disk, name);
      file.writeDraft(List.of(toBytes()));
      file.publishDraft();
    }
  }

  boolean isIntact(Disk disk) {
    return listNames(getHeight()).stream()
        .noneMatch(name -> new ChunkFile(disk, name).readChunks().isEmpty());
  }

  @Override
  public void encode(Encoder out) {
    out.write(base)
        .write(expiry)
        .writeList(boundaries)
        .write(origin)
        .writeLong(firstStreamEntry)
        .writeList(droppedHeights, Encoder::writeLong);
  }
}
