package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.dissemination.LaneFixture;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;

class HistoryServerTest {
  private static final int BUDGET_BYTES_PER_SECOND = 1 << 20;
  private static final int VOTER = 1;

  /** Bug 653. Each request costs 16 KiB, and time stands still, so no budget refills. */
  @Test
  void observersCannotUseUpTheBudgetsOfVoters() {
    SigningCluster cluster = new SigningCluster(4, 1);
    LaneFixture fixture = new LaneFixture(cluster, RecoveryMarker.NONE);
    List<String> submittedReads = new ArrayList<>();
    ReplicaListener listener =
        (ReplicaListener)
            Proxy.newProxyInstance(
                ReplicaListener.class.getClassLoader(),
                new Class<?>[] {ReplicaListener.class},
                (proxy, method, arguments) -> {
                  submittedReads.add(method.getName());
                  if (arguments[0] instanceof Runnable task) {
                    task.run();
                  } else {
                    long _ = ((LongSupplier) arguments[1]).getAsLong();
                  }
                  return true;
                });
    HistoryServer server =
        new HistoryServer(
            () -> 0,
            fixture.clock,
            fixture.epochs,
            fixture.store,
            listener,
            (_, _) -> {},
            cluster.getEpoch().getParameters(),
            null,
            new TipCertificates(),
            new SyncOptions(1, 1, 1, BUDGET_BYTES_PER_SECOND, BUDGET_BYTES_PER_SECOND, List.of()));
    IntConsumer requester =
        peer -> {
          server.serveHeldBlocks(peer, new EngineId(0, EngineId.TOP_LAYER), List.of());
          server.serveRequest(peer, new SyncMessage.BlocksRequest(0));
          server.poll();
        };
    IntStream.rangeClosed(NodeIds.FIRST_INDEPENDENT, NodeIds.MAX_ID).forEach(requester);
    submittedReads.clear();

    requester.accept(VOTER);

    assertThat(submittedReads).containsExactly("submitRead", "submitBackgroundRead");
  }
}
