package org.zinnia.tierlog.core.context;

import java.util.Collection;
import java.util.Optional;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.EngineHost;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.agreement.EngineId;

/** The part of hosting an engine that is the same in both tiers. */
public abstract class TierHost implements EngineHost {
  private final ReplicaContext context;
  private final EngineId engine;

  protected TierHost(ReplicaContext context, EngineId engine) {
    this.context = context;
    this.engine = engine;
  }

  /** Creates the engine that this object hosts. */
  protected final Engine createEngine(EngineConfig config, Chain chain, EpochStart start) {
    Optional<EngineState> stored =
        start.engineStates().stream().filter(state -> state.getEngine().equals(engine)).findAny();
    if (start.recoveryStage() == RecoveryStage.NONCE_COMMITTED) {
      onNonceCommitted();
    } else if (stored.isEmpty() && !isTopLayerDiskTrusted()) {
      // A nonce that an earlier epoch's lane committed says nothing about votes in this epoch.
      context.diskTrust().setTrusted(engine, false);
    }
    return new Engine(
        config,
        chain,
        this,
        context.clock(),
        stored.orElseGet(() -> EngineState.createInitial(config.validators())),
        engine.isTopLayer()
            ? context.diskTrust().selectNonce(engine.epoch(), context.random())
            : context.diskTrust().drawLaneNonce(engine.epoch(), context.random()),
        start.recoveryStage());
  }

  @Override
  public void multicast(Collection<Integer> members, EngineMessage message) {
    context.outbox().multicast(members, new PeerMessage.Agreement(message));
  }

  @Override
  public final void persist(EngineState state, Runnable onDurable) {
    context.store().appendEngineState(state);
    context.syncQueue().runAfterSync(onDurable);
  }

  @Override
  public final boolean isDiskTrusted() {
    return context.diskTrust().isTrusted(engine);
  }

  @Override
  public final boolean isDiskHung() {
    return context.diskMonitor().isDiskHung();
  }

  @Override
  public final long getMedianSyncMs() {
    return context.diskMonitor().getMedianSyncMs();
  }

  @Override
  public final boolean isTopLayerDiskTrusted() {
    return context.diskTrust().isTrusted(getTopLayerId());
  }

  @Override
  public final boolean isDiskCheckPending() {
    return !isTopLayerDiskTrusted() || !context.diskTrust().getStatus().maySign();
  }

  /** Both tiers share the disk, so both lose their trust in it. It becomes a replacement. */
  @Override
  public final void onDiskRollback() {
    context.diskTrust().setTrusted(getTopLayerId(), false);
    context.diskTrust().setTrusted(new EngineId(engine.epoch(), 0), false);
  }

  @Override
  public final void onNonceCommitted() {
    context.diskTrust().onNonceCommitted(engine);
  }

  @Override
  public final void onMisbehavior(int member, String cause) {
    context.reportMisbehavior(member, cause);
  }

  @Override
  public boolean hasMisbehaved(int member) {
    return context.hasMisbehaved(member);
  }

  private EngineId getTopLayerId() {
    return new EngineId(engine.epoch(), EngineId.TOP_LAYER);
  }
}
