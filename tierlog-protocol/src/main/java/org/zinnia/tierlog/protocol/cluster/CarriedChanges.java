package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The changes of a discarded log that a recovery plan applies again, in order, in the boundary that
 * starts its term. No instruction is thus ordered under a key that had been revoked.
 */
public record CarriedChanges(List<ConfigurationChange> changes) implements ConfigurationChange {
  /** It fits a block that orders no batch, and a page of boundaries has room for several. */
  public static final int MAX_BYTES = 4 * GovernanceProposal.MAX_BYTES;

  public CarriedChanges {
    Checks.checkArgument(
        !changes.isEmpty() && countFittingChanges(changes) == changes.size(),
        "the %d carried changes are empty or exceed %d bytes",
        changes.size(),
        MAX_BYTES);
    changes = List.copyOf(changes);
  }

  /** Returns how many of the first {@code changes} fit in {@link #MAX_BYTES}. */
  public static int countFittingChanges(List<ConfigurationChange> changes) {
    int byteCount = 0;
    for (int count = 0; count < changes.size(); count++) {
      byteCount += 1 + changes.get(count).toBytes().getLength();
      if (byteCount > MAX_BYTES) {
        return count;
      }
    }
    return changes.size();
  }

  /** Returns those of {@code candidates} that apply, one after another, to {@code epoch}. */
  public static List<ConfigurationChange> selectApplicable(
      Epoch epoch, List<ConfigurationChange> candidates) {
    List<ConfigurationChange> selected = new ArrayList<>();
    Epoch current = epoch;
    for (ConfigurationChange change : candidates) {
      Epoch next = tryApplyChange(current, change);
      if (next != null) {
        selected.add(change);
        current = next;
      }
    }
    return selected;
  }

  /**
   * Ignores the expiry. The signature of a promotion or a member record is bound to a discarded
   * epoch, so the plan's signers verify the boundary that held it instead.
   */
  private static @Nullable Epoch tryApplyChange(Epoch epoch, ConfigurationChange change) {
    if (change instanceof GovernanceRecord && change.findFault(epoch, 0) != null) {
      return null;
    }
    try {
      return epoch.predictNext(epoch.getSeed(), change);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /** Returns whether the version of {@code epoch}, or one that a change sets, has this format. */
  public boolean isSupported(Epoch epoch) {
    return epoch.getConfiguration().applyChange(this, 0).version()
        >= ProtocolVersion.CARRIED_CHANGES;
  }

  @Override
  public @Nullable String findFault(Epoch epoch, long timestampMs) {
    if (!selectApplicable(epoch, changes).equals(changes)) {
      return "a carried change does not apply to the configuration before it";
    }
    return isSupported(epoch)
        ? null
        : "carried changes need protocol version " + ProtocolVersion.CARRIED_CHANGES;
  }

  public static CarriedChanges decode(Decoder decoder) {
    return new CarriedChanges(
        decoder.readList(MAX_BYTES, in -> NextEpoch.decodeSingleChange(in, in.readByte())));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeList(changes, NextEpoch::encodeChange);
  }
}
