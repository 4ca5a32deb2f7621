package org.zinnia.tierlog.ordering;

import java.util.Collection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Chain;
import org.zinnia.tierlog.consensus.Engine;
import org.zinnia.tierlog.consensus.EngineConfig;
import org.zinnia.tierlog.consensus.EngineHost;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.consensus.RecoveryStage;
import org.zinnia.tierlog.consensus.TimeoutCause;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.service.EpochStart;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The part of hosting an engine that is the same in both tiers. */
public abstract class TierHost implements EngineHost {
  private final TierServices services;
  private final EngineId engine;
  private @Nullable EngineState persistedState;
  private long namedBatchPosition = SyncQueue.NO_BATCH;
  private long earlierViewsBatchPosition = SyncQueue.NO_BATCH;

  protected TierHost(TierServices services, EngineId engine) {
    this.services = services;
    this.engine = engine;
  }

  /** Creates the engine that this object hosts. */
  protected final Engine createEngine(EngineConfig config, Chain chain, EpochStart start) {
    Optional<EngineState> stored =
        start.engineStates().stream().filter(state -> state.getEngine().equals(engine)).findAny();
    if (stored.isEmpty() && !services.diskTrust().isTopLayerTrusted()) {
      // A nonce that an earlier epoch's lane committed says nothing about votes in this epoch.
      services.diskTrust().setTrusted(engine, false);
    }
    return new Engine(
        config,
        chain,
        this,
        services.clock(),
        stored.orElseGet(() -> EngineState.createInitial(config.validators())),
        services.diskTrust().selectFirstStage(engine, start.recoveryStage()));
  }

  @Override
  public void multicast(Collection<Integer> members, EngineMessage message) {
    services.outbox().multicast(members, new PeerMessage.Agreement(message));
  }

  @Override
  public final void persist(EngineState state, Runnable onDurable) {
    services.store().appendEngineState(state);
    services.syncQueue().runAfterSafetySync(getNamedBatchPosition(state), onDurable);
  }

  /**
   * A vote names its proposal. A commit vote and a view answer name only the lock, and so may
   * overtake votes of their view.
   */
  private long getNamedBatchPosition(EngineState state) {
    if (persistedState == null || !state.view().equals(persistedState.view())) {
      earlierViewsBatchPosition = namedBatchPosition;
    }
    boolean isVote =
        persistedState == null || !state.lastVoted().equals(persistedState.lastVoted());
    persistedState = state;
    long position =
        getLastBatchPosition(isVote ? state.lastVoted().proposal() : state.lock().getProposal());
    namedBatchPosition = Math.max(namedBatchPosition, position);
    return isVote ? namedBatchPosition : Math.max(earlierViewsBatchPosition, position);
  }

  /** Returns a position at or above that of each batch that {@code proposal} stands for. */
  protected abstract long getLastBatchPosition(ProposalRef proposal);

  @Override
  public final boolean isDiskTrusted() {
    return services.diskTrust().isTrusted(engine);
  }

  @Override
  public final boolean isDiskUnconfirmed() {
    return engine.isTopLayer() && services.diskTrust().isUnconfirmed();
  }

  @Override
  public final boolean isDiskHung() {
    return services.diskMonitor().isDiskHung();
  }

  @Override
  public final long getMedianSyncMs() {
    return services.diskMonitor().getMedianSyncMs();
  }

  @Override
  public final boolean hasUncheckedBlocks() {
    return services.diskTrust().hasUncheckedBlocks();
  }

  @Override
  public final boolean isFenced() {
    return services.diskTrust().isFenced();
  }

  @Override
  public final boolean isTopLayerRecovered() {
    return services.diskTrust().isTopLayerRecovered();
  }

  @Override
  public final Nonce getProcessNonce() {
    return services.diskTrust().getProcessNonce();
  }

  @Override
  public final Nonce drawNonce() {
    return services.diskTrust().drawNonce(engine);
  }

  @Override
  public final boolean recordRivalNonce(Proposal proposal, Nonce nonce) {
    return services.diskTrust().recordRivalNonce(proposal, nonce);
  }

  @Override
  public final void onUnknownSignature() {
    services.diskTrust().onUnknownSignature(engine);
  }

  @Override
  public final void onStageChange(RecoveryStage stage) {
    services.diskTrust().onStageChange(engine, stage);
  }

  @Override
  public final void onTimeoutVoteSent(long round, TimeoutCause cause) {
    services.listener().onTimeoutVote(engine, round, describeCause(cause));
  }

  protected String describeCause(TimeoutCause cause) {
    return cause.getDescription();
  }

  @Override
  public final void onMisbehavior(int member, String cause) {
    services.misbehavior().reportMisbehavior(member, cause);
  }

  @Override
  public boolean hasMisbehaved(int member) {
    return services.misbehavior().hasMisbehaved(member);
  }
}
