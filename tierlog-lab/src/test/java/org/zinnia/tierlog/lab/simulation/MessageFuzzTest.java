package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.lab.liar.MessageSchema;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;

/**
 * No message from a peer stops a replica. The system property {@code tierlog.fuzzScale} multiplies
 * the number of seeds, and {@code tierlog.fuzzSeed} sets the first.
 */
@Tag("slow")
class MessageFuzzTest {
  @Test
  void replicasKeepCommittingUnderMutantsOfEveryMessageTypeAndField() {
    long firstSeed = Long.getLong("tierlog.fuzzSeed", 0);
    Set<String> uncoveredTargets = MessageSchema.listCoverageTargets();

    for (int index = 0; index < FuzzRun.SEED_PERIOD * MutationFuzzer.getScale(); index++) {
      FuzzRun run = new FuzzRun(firstSeed + index);
      try {
        uncoveredTargets.removeAll(run.runSeed());
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(run + " fails", e);
      }
    }

    assertThat(uncoveredTargets)
        .as("types and fields without a mutant; FuzzRun needs an event in which replicas send them")
        .isEmpty();
  }
}
