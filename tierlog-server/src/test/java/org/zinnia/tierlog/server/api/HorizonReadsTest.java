package org.zinnia.tierlog.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.message.Horizon;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.ExecutionStore;
import org.zinnia.tierlog.execution.BlockExecutor;
import org.zinnia.tierlog.execution.CertifiedState;
import org.zinnia.tierlog.execution.StateHeader;
import org.zinnia.tierlog.ledger.LedgerCluster;
import org.zinnia.tierlog.ledger.ScriptedLog;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.api.GetHorizonRequest;
import org.zinnia.tierlog.protocol.api.GetHorizonResponse;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.FeedProof;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** Bug 1045: the proof of a feed's head at the horizon loaded the whole state. */
class HorizonReadsTest {
  private static final LedgerCluster CLUSTER = new LedgerCluster(1_000_000, 1000);
  private static final int MEMBER = 1;

  private final ScriptedLog log = new ScriptedLog(CLUSTER.getEpoch(), new MemoryDisk());
  private final Set<Integer> readChunkIndexes = new HashSet<>();

  @Test
  void provesAFeedFromFewChunksOfTheBaseState() throws Exception {
    CertifiedState state = pruneLog();
    List<Bytes> chunks = log.getStore().readBaseState(state.summary().block().height());
    ChunkList observedChunks =
        new ChunkList(
            ChunkList.streamByteCounts(chunks),
            index -> {
              readChunkIndexes.add(index);
              return chunks.get(index);
            });
    HorizonReads reads =
        new HorizonReads(
            Reflection.newProxy(
                ExecutionStore.class,
                (_, method, arguments) ->
                    method.getName().equals("readBaseState")
                        ? observedChunks
                        : method.invoke(log.getStore(), arguments)));

    GetHorizonResponse response = getHorizon(reads);

    FeedHead head =
        Decoder.decodeAll(Bytes.wrap(response.getFeed().toByteArray()), FeedProof::decode)
            .verifyHead(MEMBER, state.summary().applicationDigest());
    assertThat(head.accumulator()).isEqualTo(state.application().getFeed(MEMBER));
    assertThat(head.getBatchCount()).isPositive();
    assertThat(readChunkIndexes).isNotEmpty().hasSizeLessThan(chunks.size() / 2);
  }

  /** Returns the state at the new horizon. */
  private CertifiedState pruneLog() {
    SegmentStore store = log.getStore();
    List<StateSummary> summaries = new ArrayList<>();
    BlockExecutor executor =
        new BlockExecutor(
            CLUSTER.getGenesis(),
            0,
            store,
            store,
            new SettlementLedger(CLUSTER.getGenesis()),
            summaries::add);
    for (long sequence = 0; executor.getCertifiedState() == null; sequence++) {
      log.commitBlock(
          List.of(CLUSTER.signBundle(MEMBER, sequence, ApiFixture.PAYMENT)),
          summaries.isEmpty() ? null : summaries.getLast(),
          /* hasCertificate= */ true);
      executor.executeNextBlock();
    }
    CertifiedState state = executor.getCertifiedState();
    long height = state.summary().block().height();
    List<Bytes> chunks = state.serializer().get();
    SnapshotManifest manifest =
        new SnapshotManifest(
            state.certificate(),
            state.summary(),
            store.readBlock(height).proposal(),
            store.readAccumulator(height),
            1);
    assertThat(
            store
                .getRetention()
                .tryInstallHorizon(
                    new Horizon(manifest, state.certificate()),
                    List.of(),
                    new StateHeader(state.summary(), chunks.getFirst())
                        .createSnapshot(manifest, List.of(), chunks)))
        .isTrue();
    return state;
  }

  private static GetHorizonResponse getHorizon(HorizonReads reads) throws Exception {
    GetHorizonRequest request =
        GetHorizonRequest.newBuilder().setMember(MEMBER).setIncludeFeed(true).build();
    CompletableFuture<GetHorizonResponse> response = new CompletableFuture<>();
    try (ApiFixture replica = new ApiFixture(ApiLimits.DEFAULT);
        ReadScheduler scheduler = new ReadScheduler(replica, Runnable::run, replica.egress, 0)) {
      var _ =
          scheduler.startTask(
              MemberQuota.create(MEMBER, ApiLimits.DEFAULT),
              scope -> response.complete(reads.getHorizon(request, scope)),
              status -> response.completeExceptionally(status.asException()));
      return response.get();
    }
  }
}
