package org.zinnia.tierlog.storage;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A position in the log is a segment number in the high 32 bits and an offset in the low ones, so
 * that finding a record needs no table of segments.
 */
final class Positions {
  private static final Pattern SEGMENT_NAME = Pattern.compile("[0-7][0-9a-f]{7}\\.log");

  /** From 01000000.log on, which takes 16 PiB, a name may be the date of an operator's own file. */
  private static final long FIRST_DATE_LIKE_START = 1L << 56;

  private Positions() {}

  static long getOffset(long position) {
    return position & 0xffff_ffffL;
  }

  static long getSegmentStart(long position) {
    return position - getOffset(position);
  }

  static long getNextSegmentStart(long position) {
    return getSegmentStart(position) + (1L << 32);
  }

  static int getSegmentNumber(long position) {
    return (int) (position >>> 32);
  }

  static String getFileName(long position) {
    return formatSegmentNumber(position) + ".log";
  }

  static String formatSegmentNumber(long position) {
    return HexFormat.of().toHexDigits(getSegmentNumber(position));
  }

  static boolean isSegmentName(String name) {
    return SEGMENT_NAME.matcher(name).matches();
  }

  static long parseSegmentStart(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, 8) << 32;
  }

  /** Returns the start of each segment on the disk, in ascending order. */
  static List<Long> listSegmentStarts(FileSource disk) {
    return disk.listSegmentStarts();
  }

  /** Returns the start of each segment among {@code names}, a listing of the disk. */
  static List<Long> listSegmentStarts(FileSource disk, List<String> names) {
    return names.stream()
        .filter(Positions::isSegmentName)
        .map(Positions::parseSegmentStart)
        .filter(
            start ->
                start < FIRST_DATE_LIKE_START
                    || hasStamp(disk, start)
                    || hasStamp(disk, start + LogBounds.SEGMENT_HEADER_BYTES))
        .toList();
  }

  private static boolean hasStamp(FileSource disk, long position) {
    return Frame.readHeader(
            disk, getFileName(position), getOffset(position), position, RecordStamp.BYTES)
        != null;
  }
}
