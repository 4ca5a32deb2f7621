package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.lab.liar.Lie;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.server.ServerHooks;

/** An exception in an honest replica, or a broken invariant, ends a run. */
class FloodTest {
  private static final int DURATION_MS = 10_000;

  /** A reader creates the first from an invalid batch, and always converts the second. */
  private static final List<Class<?>> CONVERTED_TYPES =
      List.of(DisseminationMessage.InvalidBatchDelivery.class, SyncMessage.OrderedBatch.class);

  private final Set<Class<?>> receivedTypes = new HashSet<>(CONVERTED_TYPES);
  private int maxMessageBytes;

  @ParameterizedTest
  @CsvSource({"7, 1, EVEN", "13, 3, PACKED"})
  void extremeMessagesOfEveryTypeNeitherStopNorDelayHonestReplicas(
      int memberCount, int committeeCount, LiarPlan.Placement placement) {
    ClusterSpec spec = ClusterSpec.create(memberCount, committeeCount, Scenario.CONTINENTAL);
    for (int member = 0; member < memberCount; member++) {
      spec =
          spec.withMachine(
              member, new ClusterSpec.MachineSpec(member, new MessageRecorder(), true));
    }

    LiarSimulation.Result result =
        new LiarSimulation(spec, new LiarPlan(List.of(Lie.FLOOD), placement), 1, null)
            .runLiars(DURATION_MS);

    assertThat(result.computeWorstP99Ms()).isLessThan(ProgressResumes.BOUND_MS);
    assertThat(maxMessageBytes).isGreaterThan(Limits.MAX_INSTRUCTION_BYTES);
    List.of(PeerMessage.class, EngineMessage.class, SyncMessage.class)
        .forEach(this::assertReceived);
  }

  private void assertReceived(Class<?> type) {
    if (type.isSealed()) {
      List.of(type.getPermittedSubclasses()).forEach(this::assertReceived);
    } else {
      assertThat(receivedTypes).contains(type);
    }
  }

  private final class MessageRecorder implements ServerHooks {
    @Override
    public boolean acceptMessage(int sender, InboundMessage inbound) {
      PeerMessage message = inbound.getMessage();
      receivedTypes.add(message.getClass());
      switch (message) {
        case PeerMessage.Agreement agreement -> receivedTypes.add(agreement.message().getClass());
        case PeerMessage.Sync sync -> receivedTypes.add(sync.message().getClass());
        default -> {}
      }
      if (!(message instanceof DisseminationMessage.InvalidBatchDelivery)) {
        maxMessageBytes = Math.max(maxMessageBytes, message.toBytes().getLength());
      }
      return true;
    }
  }
}
