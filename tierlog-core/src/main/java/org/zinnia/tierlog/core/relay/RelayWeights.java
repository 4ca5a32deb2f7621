package org.zinnia.tierlog.core.relay;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.zinnia.tierlog.core.message.RelayRoles;

/**
 * A lane's leader takes copies from the relays that are short of CPU or persistently late. It does
 * so rarely, because each moved receiver needs a new connection. See journal/dissemination.md.
 */
final class RelayWeights {
  /** The weights change once in this time at most, by the means over it. */
  static final int PERIOD_MS = 3000;

  /** A reduced weight does not grow for this long. */
  static final int HOLD_MS = 20_000;

  /** Up to this load, a relay keeps its copies however idle the others are. */
  private static final int MIN_CPU_LIMIT_PERCENT = 80;

  /** The limit is also this far above the load that a third of the relays do not exceed. */
  private static final int CPU_MARGIN_PERCENT = 5;

  /** The weight that is removed for each percent of load above the limit less the margin. */
  private static final double WEIGHT_PER_PERCENT = 0.35;

  private static final int RECOVERY_STEP = 2;

  /** However many relays are saturated, the others send at most a third above the mean. */
  private static final int MIN_MEAN_WEIGHT = RelayRoles.MAX_WEIGHT * 3 / 4;

  /** One member in this many is relieved for being late in a period. More would slow the others. */
  private static final int LATE_SHARE_DIVISOR = 8;

  private final List<Slot> slots;
  private long periodStartMs;
  private int proposalCount;

  private static final class Slot {
    int weight;
    long holdUntilMs;

    // Of the current period.
    double cpuPercentSum;
    int reportCount;
    int lateCount;

    Slot(int weight, long holdUntilMs) {
      this.weight = weight;
      this.holdUntilMs = holdUntilMs;
    }

    double getCpuPercent() {
      return cpuPercentSum / reportCount;
    }
  }

  /** Starts from the weights of the last roster, which may be another leader's. */
  RelayWeights(List<Integer> inherited, long nowMs) {
    this.slots = inherited.stream().map(weight -> new Slot(weight, nowMs + HOLD_MS)).toList();
    this.periodStartMs = nowMs;
  }

  void onLoadReport(int slot, int cpuPercent) {
    slots.get(slot).cpuPercentSum += cpuPercent;
    slots.get(slot).reportCount++;
  }

  /** Reports who is late at the time of a proposal, and who relays. */
  void onProposal(BitSet lateSlots, BitSet relaySlots, long nowMs) {
    proposalCount++;
    lateSlots.stream().forEach(slot -> slots.get(slot).lateCount++);
    if (nowMs - periodStartMs < PERIOD_MS) {
      return;
    }
    updateWeights(relaySlots.stream().mapToObj(slots::get).toList(), nowMs);
    periodStartMs = nowMs;
    proposalCount = 0;
    for (Slot slot : slots) {
      slot.cpuPercentSum = 0;
      slot.reportCount = 0;
      slot.lateCount = 0;
    }
  }

  /** Returns the weights by slot. */
  List<Integer> listWeights() {
    return slots.stream().map(slot -> slot.weight).toList();
  }

  private void updateWeights(List<Slot> relays, long nowMs) {
    double limitPercent = computeCpuLimitPercent(relays);
    List<Slot> latest =
        relays.stream()
            .filter(slot -> 2 * slot.lateCount > proposalCount)
            .sorted(Comparator.comparingInt(slot -> -slot.lateCount))
            .limit(Math.max(1, slots.size() / LATE_SHARE_DIVISOR))
            .toList();
    for (Slot slot : relays) {
      double excessPercent = (slot.reportCount == 0 ? 0 : slot.getCpuPercent()) - limitPercent;
      long reduction = latest.contains(slot) ? slot.weight / 2 : 0;
      if (excessPercent > 0) {
        reduction =
            Math.max(
                reduction, Math.round(WEIGHT_PER_PERCENT * (excessPercent + CPU_MARGIN_PERCENT)));
      }
      if (reduction > 0) {
        slot.weight = (int) Math.max(RelayRoles.MIN_WEIGHT, slot.weight - reduction);
        slot.holdUntilMs = nowMs + HOLD_MS;
      } else if (nowMs >= slot.holdUntilMs && excessPercent < -2 * CPU_MARGIN_PERCENT) {
        slot.weight = Math.min(RelayRoles.MAX_WEIGHT, slot.weight + RECOVERY_STEP);
      }
    }
    while (relays.stream().mapToInt(slot -> slot.weight).sum() < MIN_MEAN_WEIGHT * relays.size()) {
      relays.forEach(slot -> slot.weight = Math.min(RelayRoles.MAX_WEIGHT, slot.weight + 1));
    }
  }

  /** Nothing proves a report, and a third of false ones cannot move the limit past a true one. */
  private static double computeCpuLimitPercent(List<Slot> relays) {
    double[] percents =
        relays.stream()
            .filter(slot -> slot.reportCount > 0)
            .mapToDouble(Slot::getCpuPercent)
            .sorted()
            .toArray();
    return percents.length == 0
        ? MIN_CPU_LIMIT_PERCENT
        : Math.max(MIN_CPU_LIMIT_PERCENT, percents[percents.length / 3] + CPU_MARGIN_PERCENT);
  }
}
