package org.zinnia.tierlog.dissemination.relay;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.zinnia.tierlog.core.message.RelayRoles;

/**
 * A lane's leader moves copies from the relays whose pushes queue up to the others. See
 * journal/relay-congestion.md.
 */
final class RelayWeights {
  /** The weights change once in this many round trips, by when the reports show the last change. */
  private static final int PERIOD_ROUND_TRIPS = 3;

  /** A reduced weight grows by one step after this many periods without a queue. */
  private static final int RECOVERY_PERIODS = 16;

  private static final int RECOVERY_STEP = 2;

  /** However many relays report a queue, the others send at most 1.6 times the mean. */
  private static final int MIN_MEAN_WEIGHT = 10;

  private final int roundTripMs;
  private final int periodMs;
  private final List<Slot> slots;
  private long periodStartMs;
  private long periodCount;

  private static final class Slot {
    int weight;
    int queueDelayMs;
    long reportExpiryMs = Long.MIN_VALUE;

    /** By how much its queue delay exceeded the common one at the end of the last period. */
    int previousExcessMs;

    /** Whether it has had a queue since weights last grew. */
    boolean hasQueued;

    Slot(int weight) {
      this.weight = weight;
    }

    int getQueueDelayMs(long nowMs) {
      return nowMs < reportExpiryMs ? queueDelayMs : 0;
    }
  }

  /** Starts from the weights of the last relay topology, which may be another leader's. */
  RelayWeights(List<Integer> inherited, int roundTripMs, long nowMs) {
    this.roundTripMs = roundTripMs;
    this.periodMs = PERIOD_ROUND_TRIPS * roundTripMs;
    this.slots = inherited.stream().map(Slot::new).toList();
    this.periodStartMs = nowMs;
  }

  void onReport(int slot, int queueDelayMs, long nowMs) {
    slots.get(slot).queueDelayMs = queueDelayMs;
    slots.get(slot).reportExpiryMs = nowMs + roundTripMs * 3L / 2;
  }

  /** Returns the greatest queue delay that half of the members report. */
  int computeCommonDelayMs(long nowMs) {
    int[] delaysMs =
        slots.stream().mapToInt(slot -> slot.getQueueDelayMs(nowMs)).sorted().toArray();
    return delaysMs[(delaysMs.length + 1) / 2];
  }

  /**
   * Halves the weight of a member that stops voting while any relay has a queue. It is probably
   * saturated, and would be so again as soon as it returned.
   */
  void onAbsence(int slot, long nowMs) {
    if (slots.stream().anyMatch(other -> other.getQueueDelayMs(nowMs) > 0)) {
      slots.get(slot).weight = Math.max(RelayRoles.MIN_WEIGHT, slots.get(slot).weight / 2);
    }
  }

  /** Adapts the weights of {@code relaySlots}, if a period has passed. */
  void updateWeights(BitSet relaySlots, long nowMs) {
    if (nowMs - periodStartMs < periodMs) {
      return;
    }
    periodStartMs = nowMs;
    List<Slot> relays = relaySlots.stream().mapToObj(slots::get).toList();
    int commonDelayMs = computeCommonDelayMs(nowMs);
    relays.forEach(slot -> reduceWeight(slot, slot.getQueueDelayMs(nowMs) - commonDelayMs));
    if (++periodCount % RECOVERY_PERIODS == 0) {
      for (Slot slot : relays) {
        raiseWeight(slot, slot.hasQueued ? 0 : RECOVERY_STEP);
        slot.hasQueued = false;
      }
    }
    // The relay with the shortest queue and the least relief gives some of it back first.
    while (relays.stream().mapToInt(slot -> slot.weight).sum() < MIN_MEAN_WEIGHT * relays.size()) {
      relays.stream()
          .filter(slot -> slot.weight < RelayRoles.MAX_WEIGHT)
          .min(
              Comparator.comparingDouble(
                  slot ->
                      ((double) roundTripMs + slot.getQueueDelayMs(nowMs))
                          * (2 * RelayRoles.MAX_WEIGHT - slot.weight)))
          .ifPresent(slot -> raiseWeight(slot, 1));
    }
  }

  /** Returns the weights by slot. */
  List<Integer> listWeights() {
    return slots.stream().map(slot -> slot.weight).toList();
  }

  /**
   * Takes the share of its copies that would remove its excess in two periods, at its trend. An
   * excess of less than half a round trip is not worth a relay topology.
   */
  private void reduceWeight(Slot slot, int excessMs) {
    double expectedExcessMs = 2.0 * excessMs - slot.previousExcessMs;
    slot.previousExcessMs = excessMs;
    if (excessMs > roundTripMs / 2) {
      slot.hasQueued = true;
      double share = Math.clamp(expectedExcessMs / (2.0 * periodMs), 0, 0.5);
      slot.weight = (int) Math.max(RelayRoles.MIN_WEIGHT, Math.round(slot.weight * (1 - share)));
    }
  }

  private static void raiseWeight(Slot slot, int step) {
    slot.weight = Math.min(RelayRoles.MAX_WEIGHT, slot.weight + step);
  }
}
