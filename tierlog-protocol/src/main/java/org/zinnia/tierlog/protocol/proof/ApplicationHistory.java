package org.zinnia.tierlog.protocol.proof;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;

/**
 * Which application has executed which part of the log.
 *
 * @param boundaries verified, from the first on. They must reach the epoch whose checkpoint
 *     certifies the execution of the index in question.
 */
public record ApplicationHistory(Genesis genesis, List<OrderCertificate> boundaries) {
  public static ApplicationHistory create(EpochChain epochs) {
    EpochChain chain = epochs.copy();
    Epoch latest = chain.getLatestEpoch();
    return new ApplicationHistory(latest.getGenesis(), chain.getBoundaries(latest.getNumber()));
  }

  /**
   * Returns whether the built-in ledger has certainly executed {@code index}. Boundaries do not
   * show at which index a {@link RetroactiveUpgrade} starts, so it counts from the start of that
   * epoch.
   */
  public boolean isLedgerIndex(long index) {
    ApplicationSpec recorded = genesis.application();
    long epochEndHeight = Long.MAX_VALUE;
    for (OrderCertificate boundary : boundaries) {
      Checkpoint checkpoint = boundary.checkpoint();
      ApplicationSpec next = findApplication(checkpoint);
      if (checkpoint.logSize() <= index) {
        recorded = next == null ? recorded : next;
        continue;
      }
      epochEndHeight = Math.min(epochEndHeight, checkpoint.height());
      RetroactiveUpgrade upgrade = RetroactiveUpgrade.findIn(checkpoint);
      if (upgrade != null
          && upgrade.firstHeight() <= epochEndHeight
          && upgrade.application().jarSha256() != null) {
        return false;
      }
    }
    return recorded == null || recorded.jarSha256() == null;
  }

  /** Returns the last boundary at which the built-in ledger has replaced a jar, or null. */
  public @Nullable Checkpoint findLastReturnToLedger() {
    Checkpoint lastReturn = null;
    ApplicationSpec current = genesis.application();
    for (OrderCertificate boundary : boundaries) {
      for (ApplicationSpec next : boundary.checkpoint().listApplications()) {
        if (current != null && current.jarSha256() != null && next.jarSha256() == null) {
          lastReturn = boundary.checkpoint();
        }
        current = next;
      }
    }
    return lastReturn;
  }

  /**
   * Returns the first index from {@code index} on that is not the ledger's, or {@link
   * Long#MAX_VALUE}.
   */
  public long findFirstJarIndex(long index) {
    LongStream.Builder candidates = LongStream.builder().add(index);
    for (int epoch = 0; epoch < boundaries.size(); epoch++) {
      Checkpoint checkpoint = boundaries.get(epoch).checkpoint();
      for (ApplicationSpec next : checkpoint.listApplications()) {
        if (next.jarSha256() == null) {
          continue;
        }
        int start = epoch;
        while (next.retroactive()
            && start > 0
            && boundaries.get(start).checkpoint().height() > checkpoint.executedHeight()) {
          start--;
        }
        candidates.add(boundaries.get(start).checkpoint().logSize());
      }
    }
    return candidates
        .build()
        .filter(candidate -> candidate >= index && !isLedgerIndex(candidate))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the boundary from which the state has tables and feeds, or the genesis. It is null
   * before {@link ProtocolVersion#APPLICATIONS}.
   */
  public @Nullable Checkpoint findActivation() {
    if (genesis.protocolVersion() >= ProtocolVersion.APPLICATIONS) {
      return Checkpoint.GENESIS;
    }
    for (OrderCertificate boundary : boundaries) {
      if (boundary.checkpoint().listProposals().stream()
          .map(GovernanceProposal::protocolVersion)
          .anyMatch(version -> version != null && version >= ProtocolVersion.APPLICATIONS)) {
        return boundary.checkpoint();
      }
    }
    return null;
  }

  /** Returns whether the genesis or any record has an application setting. */
  public boolean hasHadSettings() {
    return streamApplications().anyMatch(application -> !application.settings().isEmpty());
  }

  /**
   * Returns whether the ledger's tables can hold opened accounts or reservations. Both outlast the
   * setting or the jar under which they were added.
   */
  public boolean mayHaveAddedRows() {
    return hasHadSettings()
        || streamApplications().anyMatch(application -> application.jarSha256() != null);
  }

  /** Returns the {@link Epoch#getDefaultCurrency} of the epoch after the last boundary. */
  public @Nullable String findDefaultCurrency() {
    return streamApplications()
        .flatMap(application -> Stream.ofNullable(application.findDefaultCurrency()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the certified state at {@code height} is that of the built-in ledger. No such
   * state is inside a {@link RetroactiveUpgrade}.
   */
  public boolean isLedgerState(long height) {
    ApplicationSpec recorded = genesis.application();
    for (OrderCertificate boundary : boundaries) {
      ApplicationSpec next = findApplication(boundary.checkpoint());
      if (next != null && boundary.checkpoint().height() <= height) {
        recorded = next;
      }
    }
    return recorded == null || recorded.jarSha256() == null;
  }

  private Stream<ApplicationSpec> streamApplications() {
    return Stream.concat(
        Stream.ofNullable(genesis.application()),
        boundaries.stream().flatMap(boundary -> boundary.checkpoint().listApplications().stream()));
  }

  private static @Nullable ApplicationSpec findApplication(Checkpoint checkpoint) {
    List<ApplicationSpec> applications = checkpoint.listApplications();
    return applications.isEmpty() ? null : applications.getLast();
  }
}
