package org.zinnia.tierlog.lab.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.BatchBody;

/** Prepares rounds ahead of the sender: bodies in parallel, then their order and execution. */
final class RoundSource implements AutoCloseable {
  /** Without {@code --rate}, blocks have the size that this rate would give them. */
  private static final int UNPACED_RATE_PER_S = 1_000_000;

  /** Five rounds are in flight, and a replica takes three windows from one relay parent. */
  private static final int ROUNDS_PER_LANE_WINDOW = 2;

  private static final int PREPARED_ROUNDS = 3;

  private final ScriptedLog log;
  private final List<BatchFactory> factories = new ArrayList<>();
  private final int batchesPerRound;
  private final int bundlesPerBatch;
  private final ExecutorService bodyThread = Executors.newSingleThreadExecutor();
  private final ExecutorService logThread = Executors.newSingleThreadExecutor();
  private final Deque<CompletableFuture<ScriptedLog.Round>> rounds = new ArrayDeque<>();

  RoundSource(LabDirectory lab, Epoch epoch, IngestOptions options, ScriptedLog log)
      throws IOException {
    this.log = log;
    List<Signer> clientSigners = new ArrayList<>();
    for (int member : lab.getMembers()) {
      Path keyFile = KeyFile.Kind.CLIENT.resolveFile(lab.getReplica(member).getKeyDirectory());
      clientSigners.add(
          epoch.getCrypto().ed25519().createSigner(KeyFile.read(keyFile, KeyFile.Kind.CLIENT)));
    }
    for (int lane = 0; lane < epoch.getLaneCount(); lane++) {
      factories.add(new BatchFactory(epoch, lane, options, clientSigners));
    }
    Parameters parameters = epoch.getParameters();
    // Leaders without a queue propose about twice in each configured interval.
    int roundMs =
        options.ratePerS() == null
            ? parameters.blockIntervalMs()
            : parameters.blockIntervalMs() / 2;
    batchesPerRound = Math.max(1, roundMs / parameters.laneIntervalMs());
    double bundlesPerRound =
        Objects.requireNonNullElse(options.ratePerS(), UNPACED_RATE_PER_S)
            * (roundMs / 1000.0)
            / options.bundleInstructions();
    int maxBatchBytes =
        Math.min(Limits.MAX_BATCH_BYTES, parameters.laneWindowBytes() / ROUNDS_PER_LANE_WINDOW)
            / batchesPerRound;
    bundlesPerBatch =
        Math.clamp(
            Math.round(bundlesPerRound / batchesPerRound / factories.size()),
            1,
            Math.clamp(maxBatchBytes / options.getBundleBytes(), 1, Limits.MAX_BATCH_BUNDLES));
  }

  int getBundlesPerRound() {
    return bundlesPerBatch * batchesPerRound * factories.size();
  }

  /** Returns the next round. {@code isLoaded} is whether those that it starts now have bundles. */
  ScriptedLog.Round takeRound(boolean isLoaded) {
    int bundleCount = isLoaded ? bundlesPerBatch : 0;
    while (rounds.size() <= PREPARED_ROUNDS) {
      CompletableFuture<List<List<BatchBody>>> bodies =
          CompletableFuture.supplyAsync(() -> createBodies(bundleCount), bodyThread);
      rounds.add(CompletableFuture.supplyAsync(() -> log.appendRound(bodies.join()), logThread));
    }
    return rounds.removeFirst().join();
  }

  @Override
  public void close() {
    bodyThread.shutdownNow();
    logThread.shutdownNow();
  }

  private List<List<BatchBody>> createBodies(int bundleCount) {
    return factories.parallelStream()
        .map(
            factory ->
                Stream.generate(() -> factory.createBody(bundleCount))
                    .limit(batchesPerRound)
                    .toList())
        .toList();
  }
}
