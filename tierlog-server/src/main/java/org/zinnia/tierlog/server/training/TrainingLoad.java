package org.zinnia.tierlog.server.training;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.server.ReplicaServer;
import org.zinnia.tierlog.server.config.ReplicaConfig;

/**
 * Runs a whole cluster in this process, under load and through a restart. The JVM thus records the
 * classes and the hot methods of leaders, followers and a replica that catches up.
 */
public final class TrainingLoad {
  /** With a second committee, batches are relayed. */
  public static final int COMMITTEE_COUNT = 2;

  public static final int MEMBER_COUNT = COMMITTEE_COUNT * Limits.MIN_MEMBERS;

  /** Tests lower it: a few transfers load the same classes, but record no useful profiles. */
  private static final int TRANSFERS_PER_PHASE =
      Integer.getInteger("tierlog.training.transfers", 40_000);

  /** A small window makes many bundles, batches and blocks, so that their code is hot too. */
  private static final int MAX_PENDING_TRANSFERS = 4000;

  private static final Bytes ATTACHMENT = Bytes.wrap(new byte[400 - Transfer.HEADER_BYTES]);

  /** Starts the replica of one member. */
  public interface ReplicaStarter {
    ReplicaServer startReplica(int member) throws IOException;
  }

  private TrainingLoad() {}

  /** Runs the replicas of the members that {@code configs} lists, in the order of their ids. */
  public static void runCluster(List<ReplicaConfig> configs, ReplicaStarter starter)
      throws IOException {
    Crypto crypto = Crypto.createNative();
    List<ReplicaServer> servers = new ArrayList<>();
    try (ClientContext context =
        new ClientContext(GenesisFile.read(configs.getFirst().genesisFile()), crypto, 1)) {
      for (ReplicaConfig config : configs) {
        servers.add(starter.startReplica(config.member()));
      }
      List<TierlogClient> clients = new ArrayList<>();
      for (ReplicaConfig config : configs) {
        KeyFile.Kind kind = KeyFile.Kind.CLIENT;
        Signer key =
            crypto
                .ed25519()
                .createSigner(KeyFile.read(kind.resolveFile(config.keyDirectory()), kind));
        clients.add(context.newClient(config.member(), key).connect().join());
      }
      submitTransfers(clients);
      int leader = servers.getFirst().getStatus().laneLeaders().getFirst();
      servers.get(leader).close();
      submitTransfers(clients);
      servers.set(leader, starter.startReplica(leader));
      submitTransfers(clients);
      // A replica does this when its log has stalled, as after a power cut.
      BoundaryFetcher.fetchFromPeers(context.getEpochs(), leader);
    } finally {
      servers.forEach(ReplicaServer::close);
    }
  }

  private static void submitTransfers(List<TierlogClient> clients) {
    Queue<CompletableFuture<?>> receipts = new ArrayDeque<>();
    for (int index = 0; index < TRANSFERS_PER_PHASE; index++) {
      int payer = index % clients.size();
      AccountId payee = new AccountId((payer + 1) % clients.size(), 0);
      Transfer transfer = new Transfer(new AccountId(payer, 0), payee, 1, ATTACHMENT);
      receipts.add(clients.get(payer).submit(transfer.toBytes()).receipt());
      if (receipts.size() > MAX_PENDING_TRANSFERS) {
        receipts.remove().join();
      }
    }
    receipts.forEach(CompletableFuture::join);
  }
}
