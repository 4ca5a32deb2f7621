package org.zinnia.tierlog.lab.liar;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.ReplicaListener;
import org.zinnia.tierlog.execution.LogExecutor;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.sync.SyncOptions;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.StoreOptions;

/**
 * Runs a second production replica with the same keys and its own disk. The first talks to one half
 * of the honest members and to the other liars' first replicas; the second talks to the rest. Each
 * is correct by itself, and together they equivocate in ways that nobody has scripted.
 *
 * <p>Both share the member's connections, so a message to a liar follows a marker that says which
 * of its replicas is meant. The second replica's syncs, reads and execution run inline.
 */
final class Twin extends Behavior implements ReplicaListener {
  /** Markers name one of these engines, which no cluster reaches. */
  private static final EngineId FIRST_SIDE = new EngineId(Limits.MAX_COUNTER - 1, 0);

  private static final EngineId SECOND_SIDE = new EngineId(Limits.MAX_COUNTER, 0);

  private final SegmentStore store;
  private final LogExecutor executor;
  private final Replica second;
  private final Set<Connection> secondSideConnections = new HashSet<>();
  private boolean isSyncRequested;

  private record Connection(int sender, TrafficClass trafficClass) {}

  Twin(LiarContext context, Network next) {
    super(context, next);
    Genesis genesis = context.getEpoch().getGenesis();
    Epoch firstEpoch = Epoch.createFirst(genesis, context.getEpoch().getCrypto());
    int self = context.getSelf();
    Disk disk = context.getEnvironment().createTwinDisk();
    SegmentStore.format(disk, firstEpoch.getClusterId(), self);
    this.store = SegmentStore.open(disk, firstEpoch.getClusterId(), self, StoreOptions.DEFAULT);
    ApplicationLoader applications = context.getEnvironment().createApplicationLoader();
    StepClock clock = context.getClock();
    this.executor =
        new LogExecutor(
            genesis,
            store,
            store,
            () -> new SettlementLedger(genesis, applications),
            this::onExecuted);
    Network secondSide = (members, message) -> sendToSide(true, members, message);
    this.second =
        new Replica(
            new EpochChain(firstEpoch),
            context.getKeys(self),
            store,
            (members, message) -> Liar.sendWithoutHubs(self, secondSide, members, message),
            this,
            executor,
            SyncOptions.derive(genesis.parameters()),
            new SplittableRandom(clock.getWallClockMs() * Limits.MAX_MEMBERS + self),
            clock.getNowMs(),
            clock.getWallClockMs());
    second.ignoreRivalProcesses();
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    sendToSide(false, members, message);
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage inbound) {
    PeerMessage message = inbound.getMessage();
    Connection connection = new Connection(sender, message.getTrafficClass());
    if (message instanceof PeerMessage.Scoped scoped && scoped.engine().equals(SECOND_SIDE)) {
      secondSideConnections.add(connection);
    } else if (message instanceof PeerMessage.Scoped scoped && scoped.engine().equals(FIRST_SIDE)) {
      secondSideConnections.remove(connection);
    } else if (isAnswerToStart(message)) {
      second.onMessage(sender, inbound);
      return true;
    } else if (context.isInSecondHalf(sender) || secondSideConnections.contains(connection)) {
      second.onMessage(sender, inbound);
    } else {
      return true;
    }
    return false;
  }

  @Override
  void poll() {
    StepClock clock = context.getClock();
    second.setTime(clock.getNowMs(), clock.getWallClockMs());
    boolean hasExecuted = executor.executeNextBlock();
    clock.schedulePoll(Math.max(second.poll(), clock.getNowMs() + 1));
    if (hasExecuted || isSyncRequested) {
      clock.schedulePoll(clock.getNowMs() + 1);
    }
    if (isSyncRequested) {
      isSyncRequested = false;
      second.onSynced(store.sync());
    }
  }

  @Override
  void close() {
    store.close();
  }

  @Override
  public void requestSync() {
    isSyncRequested = true;
  }

  @Override
  public boolean submitRead(Runnable task) {
    task.run();
    return true;
  }

  @Override
  public void onCommitted(CommittedBlock block) {}

  @Override
  public void onSaved(SavedCheckpoint checkpoint) {}

  @Override
  public void onMisbehavior(int member, String cause) {}

  @Override
  public void requestExecution() {}

  private void onExecuted(StateSummary summary) {
    second.onExecuted(summary);
  }

  private void sendToSide(boolean isSecond, Collection<Integer> members, PeerMessage message) {
    EngineId side = isSecond ? SECOND_SIDE : FIRST_SIDE;
    multicastExcept(
        members,
        context::isHonest,
        message.getTrafficClass() == TrafficClass.BULK
            ? new DisseminationMessage.BatchResponseEnd(side)
            : new DisseminationMessage.RelayCancellation(side));
    // One half is too small for a roll call, and a twin that starts late cannot split the first
    // view.
    boolean isQuery = message instanceof PeerMessage.Agreement(EngineMessage.RecoveryQuery _);
    multicastExcept(
        members,
        member ->
            !isQuery && context.isHonest(member) && context.isInSecondHalf(member) != isSecond,
        message);
    if (isSecond && message instanceof PeerMessage.Agreement(EngineMessage.Vote _)) {
      context.reportDeviation(Deviation.TWIN_VOTE);
    }
  }

  private static boolean isAnswerToStart(PeerMessage message) {
    return message instanceof PeerMessage.Agreement(EngineMessage.RecoveryAnswer _)
        || message instanceof PeerMessage.Agreement(EngineMessage.RollCallResult _);
  }
}
