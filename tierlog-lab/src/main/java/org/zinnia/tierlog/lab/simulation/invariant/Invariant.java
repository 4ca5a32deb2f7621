package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.List;
import java.util.Locale;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;

/**
 * An observer that throws {@link InvariantViolation} at the first event that breaks its property.
 */
public interface Invariant extends Observer {
  /** Returns the invariants that hold in every run, whatever its faults. */
  static List<Invariant> createSafetyInvariants(Cluster cluster) {
    return List.of(
        new LogsAgree(),
        new ExactlyOnceInOrder(cluster),
        new StatesAgree(),
        new NoConflictingVotes(),
        new OnlyVotingSitesSign(cluster),
        new SyncedBeforeSent(),
        new SignaturesFollowRules(cluster),
        new RecoversBeforeSigning(cluster),
        new RoundsEndByRule(cluster),
        new NoFalseAccusation(),
        new NoBusyLoop(),
        // Last, since its read at a start can cause a repair before the others have run.
        new SavedKeepsIndex(cluster));
  }

  /**
   * Checks what needs a whole log. It is called when {@code machine} has caught up after the
   * faults.
   */
  default void checkFinalLog(Machine machine) {}

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency of this module.
  default InvariantViolation createViolation(String message, Object... values) {
    return new InvariantViolation(getClass(), String.format(Locale.ROOT, message, values));
  }
}
