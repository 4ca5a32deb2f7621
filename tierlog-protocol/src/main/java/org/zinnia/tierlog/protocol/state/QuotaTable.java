package org.zinnia.tierlog.protocol.state;

import java.util.Map;
import java.util.regex.Pattern;
import org.zinnia.tierlog.application.Schema;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;

/** The limit on a jar's rows, from {@link ProtocolVersion#ROW_TREES}. */
public final class QuotaTable {
  /** From each member that owns rows to the sum of their charges, as a number. */
  public static final Table TABLE = new Table(Schema.MAX_ID + 3, "used_bytes", Long.BYTES);

  /**
   * The application setting with which governance sets the quota. The application never sees it.
   */
  public static final String SETTING = "state_quota_mib";

  /** A replica with 16 GiB holds this twice, as it does while it serves a snapshot. */
  private static final long DEFAULT_QUOTA_MIB = 4096;

  /** About what a row's part of the tree takes. */
  private static final int ROW_OVERHEAD_BYTES = 16;

  private static final Pattern QUOTA_PATTERN = Pattern.compile("[1-9][0-9]{0,4}");

  private QuotaTable() {}

  public static long computeCharge(byte[] key, byte[] value) {
    return ROW_OVERHEAD_BYTES + (long) key.length + value.length;
  }

  /** An invalid value counts as none, since it must not stop execution. */
  public static long readQuotaBytes(Map<String, String> settings) {
    String text = settings.getOrDefault(SETTING, "");
    return (QUOTA_PATTERN.matcher(text).matches() ? Long.parseLong(text) : DEFAULT_QUOTA_MIB) << 20;
  }

  public static void checkSettings(Map<String, String> settings) {
    String text = settings.getOrDefault(SETTING, "1");
    Checks.checkArgument(
        QUOTA_PATTERN.matcher(text).matches(),
        "the setting %s is \"%s\", expected 1 to 99999",
        SETTING,
        text);
  }
}
