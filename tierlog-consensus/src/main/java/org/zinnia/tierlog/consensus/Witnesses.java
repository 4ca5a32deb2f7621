package org.zinnia.tierlog.consensus;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.zinnia.tierlog.consensus.message.EngineMessage;

/**
 * The validators that a restarted one asks how far they are, and what each said of its own disk.
 */
final class Witnesses {
  private final EngineConfig config;
  private final EngineHost host;
  private final Deadline nextQuery;
  private final Map<Integer, Boolean> diskTrustByMember = new HashMap<>();
  private int reach;

  Witnesses(EngineConfig config, EngineHost host, StepClock clock) {
    this.config = config;
    this.host = host;
    this.nextQuery = new Deadline(clock);
    this.reach = config.witnessQuorum() * 3 / 2;
  }

  void onAnswer(int sender, boolean isDiskTrusted) {
    diskTrustByMember.put(sender, isDiskTrusted);
  }

  void clearAnswers() {
    diskTrustByMember.clear();
  }

  boolean hasAnswered(int member) {
    return diskTrustByMember.containsKey(member);
  }

  /** Returns whether enough have answered, counting this validator. */
  boolean hasQuorum() {
    return diskTrustByMember.size() + 1 >= config.witnessQuorum();
  }

  /**
   * Returns whether the trusted disks, of which this validator's is not one, are fewer than a
   * quorum, and those that have answered include one of every quorum.
   */
  boolean canReplaceLostQuorum() {
    int size = config.validators().getSize();
    int spareCount = size - config.validators().getQuorum();
    int trustedCount = Collections.frequency(diskTrustByMember.values(), true);
    int untrustedCount = diskTrustByMember.size() - trustedCount + 1;
    return untrustedCount > spareCount && trustedCount > spareCount;
  }

  /**
   * Asks the first witnesses that {@code filter} accepts, and ever more while the engine stalls.
   */
  void pollQuery(EngineMessage.RecoveryQuery query, boolean isStalled, Predicate<Integer> filter) {
    if (nextQuery.restartIfExpired(config.baseTimeoutMs() / 2)) {
      List<Integer> witnesses = config.witnesses();
      reach = Math.min(witnesses.size(), reach + (isStalled ? config.witnessQuorum() / 2 : 0));
      host.multicast(witnesses.subList(0, reach).stream().filter(filter).toList(), query);
    }
  }
}
