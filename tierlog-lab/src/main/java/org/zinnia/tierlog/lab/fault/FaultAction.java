package org.zinnia.tierlog.lab.fault;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.liar.Lie;

/** What a fault does to the replicas that it selects. */
public enum FaultAction {
  CRASH,
  RESTART,
  PAUSE,
  CUT_POWER,
  ISOLATE,
  BLOCK_OUTBOUND,
  DROP_PACKETS,
  THROTTLE_UPLOAD,
  TRIPLE_ROUND_TRIPS,
  THROTTLE_CPU,
  STALL,
  SLOW_DISK,
  THROTTLE_DISK,
  HANG_DISK,
  FILL_DISK,
  CORRUPT_DISK,
  WIPE_DISK,
  ROLLBACK_DISK,
  SKEW_CLOCK,
  ROTATE_KEY,
  EQUIVOCATE,
  WITHHOLD_DATA,
  DELAY_PROPOSALS,
  DEMAND_LEADER_CHANGE,
  CENSOR,
  FALSIFY_REPLIES,
  CERTIFY_INVALID,
  OVERFILL_LANE,
  CLEAR_SIGNERS,
  FORGE_BATCHES,
  FORGE_BACKLOG,
  FLOOD,
  TWIN;

  /** Parses a name such as {@code cut_power}, in any letter case. */
  @JsonCreator
  public static FaultAction parse(String text) {
    for (FaultAction action : values()) {
      if (action.name().equalsIgnoreCase(text.strip())) {
        return action;
      }
    }
    throw new IllegalArgumentException(
        "action is \"" + text + "\", expected one of " + Arrays.toString(values()));
  }

  /** Returns whether the selected replicas deviate from the protocol, and so are not honest. */
  public boolean isLying() {
    return getLie() != null;
  }

  /** Returns the lie of the same name, or null. */
  public @Nullable Lie getLie() {
    return Arrays.stream(Lie.values())
        .filter(lie -> lie.name().equals(name()))
        .findAny()
        .orElse(null);
  }

  /** Returns the name in schedules and histories. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
