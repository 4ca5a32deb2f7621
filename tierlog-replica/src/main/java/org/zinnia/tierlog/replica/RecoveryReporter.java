package org.zinnia.tierlog.replica;

import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.sync.HistoryServer;

/** Completes tier 2's {@link RecoveryReport} with what only the store shows. */
record RecoveryReporter(
    EpochChain epochs, ReplicaStore store, DiskTrust trust, HistoryServer history) {
  private static final int MAX_SCANNED_BLOCKS = 64;

  /** Takes whether damage has cut blocks off the end of the log. */
  RecoveryReport createReport(EpochRuntime runtime, boolean isRestoringTip) {
    RecoveryReport own = runtime.getTopLayer().createRecoveryReport();
    RecoveryReport report =
        isRestoringTip
            ? createDamagedTipReport(own)
            : runtime.isValidator()
                ? new RecoveryReport(
                    own.nonce(),
                    trust.isIntact(),
                    own.highest(),
                    own.highestHeld(),
                    own.logHeight())
                : createFollowerReport(own);
    QuorumCertificate held = report.highestHeld();
    return held == null
        ? report
        : report.withProofs(
            findLastCommit(held.getProposal().height()), findBlock(runtime, held.getProposal()));
  }

  /** Returns null for an epoch's genesis, and for a block that cannot be read. */
  private @Nullable Proposal findBlock(EpochRuntime runtime, ProposalRef ref) {
    try {
      Stream<Proposal> candidates =
          ref.height() > 0 && store.getContiguousHeight(ref.height() - 1) >= ref.height()
              ? Stream.of(store.readBlock(ref.height()).proposal())
              : runtime.getTopLayer().getUncommittedBlocks(ref.height() - 1, ref).stream();
      return candidates.filter(block -> block.getRef().equals(ref)).findFirst().orElse(null);
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  /** The engine of a replica without a vote has seen no certificate. */
  private RecoveryReport createFollowerReport(RecoveryReport own) {
    return new RecoveryReport(
        own.nonce(), trust.isIntact(), findHighest(own.highest()), findPlanBase(), own.logHeight());
  }

  private RecoveryReport createDamagedTipReport(RecoveryReport own) {
    // The engine is that of the genesis. Without its stored lock, the disk vouches for nothing.
    // Above a detached boundary, either tier's lock shows that the disk has a later epoch.
    long epoch = store.getBoundaries().size();
    Optional<EngineState> stored =
        store.getSalvage().listEngineStates().stream()
            .filter(state -> state.getEngine().isTopLayer() || state.getEngine().epoch() > epoch)
            .max(Comparator.comparing(state -> state.getEngine().isTopLayer()));
    return new RecoveryReport(
        own.nonce(),
        trust.isIntact() && stored.filter(state -> state.getEngine().epoch() == epoch).isPresent(),
        stored.map(EngineState::lock).orElseGet(() -> findHighest(own.highest())),
        findPlanBase(),
        store.getCommittedHeight() + store.getSalvage().getTipLag());
  }

  /**
   * Returns the log's last commit certificate of its last epoch, unless {@code known} is higher.
   */
  private QuorumCertificate findHighest(QuorumCertificate known) {
    OrderCertificate commit = findLastCommit(store.getCommittedHeight());
    return commit == null
            || commit.checkpoint().isBoundary()
            || (known.statement().engine().epoch() == commit.checkpoint().epoch()
                && known.isAbove(commit.certificate()))
        ? known
        : commit.certificate();
  }

  private @Nullable QuorumCertificate findPlanBase() {
    try {
      return history.findPlanBase(epochs.getEpoch(store.getBoundaries().size()));
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  private @Nullable OrderCertificate findLastCommit(long maxHeight) {
    long endHeight = Math.min(maxHeight, store.getCommittedHeight());
    try {
      for (long height = endHeight;
          height > Math.max(0, endHeight - MAX_SCANNED_BLOCKS)
              && store.getContiguousHeight(height - 1) >= height;
          height--) {
        CommittedBlock block = store.readBlock(height);
        if (block.certificate() != null) {
          return block.getOrderCertificate();
        }
      }
    } catch (HistoryUnavailableException _) {
      // A plan then names a lower index.
    }
    return null;
  }
}
