package org.zinnia.tierlog.lab.simulation.cluster;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.port.DamagedStoreException;
import org.zinnia.tierlog.core.port.FencedProcessException;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.ReplicaStatus;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.MarkStorage;
import org.zinnia.tierlog.storage.MemoryMarkStorage;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/**
 * A disk, a clock and at most one replica process. A fault that does not apply to the machine's
 * state, such as killing a stopped process, has no effect, so faults may overlap freely.
 */
public final class Machine {
  public static final long START_UNIX_TIME_MS = 1_800_000_000_000L;

  /** How long the kernel takes to close the sockets of a killed process. */
  static final int PROCESS_EXIT_MS = 50;

  private final Cluster cluster;
  private final int index;
  private final ClusterSpec.MachineSpec spec;
  private final Observer observer;
  private final List<SimulatedSubmitCall> submitCalls = new ArrayList<>();
  private MemoryDisk disk = new MemoryDisk();
  private MemoryDisk backup;
  private final MemoryMarkStorage mark;
  private MarkStorage.@Nullable Mark backupMark;
  private @Nullable ReplicaProcess process;
  private final InjectedIndexDamage injectedDamage = new InjectedIndexDamage();
  private @Nullable Processor processor;
  private boolean hasLostDisk;
  private boolean isBackupUnopened;
  private int fenceCount;
  private boolean isDiskHung;
  private long clockSkewMs;
  private int stopCount;
  private int pauseCount;
  private int queueDelayUs = StepClock.BUSY_QUEUE_DELAY_US;
  private int minSyncMs;
  private int logSyncDelayMs;
  private int extraSyncMs;
  private int extraExecutionMs;

  Machine(Cluster cluster, int index, ClusterSpec.MachineSpec spec, Observer observer) {
    this.cluster = cluster;
    this.index = index;
    this.spec = spec;
    this.observer = observer;
    this.mark = new MemoryMarkStorage(index);
    formatStore(RecoveryMarker.NONE);
    this.backupMark = mark.readMark();
    this.backup = disk.copy();
  }

  /** Replaces the host by one with the same keys, on which {@code tierlog format} has run. */
  public void formatDisk() {
    wipeDisk();
    mark.restoreMark(null);
    formatStore(RecoveryMarker.UNCONFIRMED);
  }

  private void formatStore(RecoveryMarker marker) {
    SegmentStore.format(disk, cluster.getEpoch(0).getClusterId(), spec.member(), marker);
    try (SegmentStore store =
        SegmentStore.open(
            disk,
            cluster.getEpoch(0).getClusterId(),
            spec.member(),
            cluster.getSpec().storeOptions())) {
      Checks.checkState(store.migrateMark(mark).isEmpty(), "a new machine has a mark");
    }
  }

  /** Returns the member that it votes or stands by for, or an observer's own id. */
  public int getMember() {
    return NodeIds.getVoterId(spec.member());
  }

  public int getSiteId() {
    return spec.member();
  }

  /** Has the replica, if it runs, pass on a record that {@code member} signs for its epoch. */
  public void submitObserverChange(int member, ObserverChange change) {
    if (process != null) {
      process.callReplica(replica -> submitMemberRecord(replica, member, change));
    }
  }

  /**
   * Makes one attempt of {@code observer promote}, which has no effect unless this is a standby
   * that could vote.
   */
  public void requestPromotion() {
    if (process != null) {
      process.callReplica(
          replica ->
              Optional.ofNullable(replica.prepareSiteSwitch())
                  .ifPresent(action -> submitMemberRecord(replica, getMember(), action)));
    }
  }

  /** Has the operator state that today is {@code dayCount} days after the simulation's start. */
  public void confirmDate(long dayCount) {
    LocalDate date =
        LocalDate.ofInstant(Instant.ofEpochMilli(START_UNIX_TIME_MS), ZoneOffset.UTC)
            .plusDays(dayCount);
    if (process != null) {
      process.callReplica(replica -> replica.getClockMonitor().confirmDate(date));
    }
  }

  /** Has the operator state a current time that is {@code skewMs} ahead of the simulation's. */
  public void confirmTime(long skewMs) {
    long timeMs = START_UNIX_TIME_MS + cluster.getScheduler().getNowMs() + skewMs;
    if (process != null) {
      process.callReplica(replica -> replica.getClockMonitor().confirmTime(timeMs));
    }
  }

  private static void submitMemberRecord(Replica replica, int member, MemberRecord.Action action) {
    long logTimeMs = replica.getStatus().checkpoint().timestampMs();
    var _ =
        replica.submitMemberRecord(
            MemberRecord.sign(
                replica.getEpoch(),
                member,
                logTimeMs,
                action,
                SimulatedKeys.findClientSigner(member, replica.getEpoch().getConfiguration())));
  }

  public boolean isHonest() {
    return spec.isHonest();
  }

  /** Returns whether its disk has been replaced at any time. */
  public boolean hasLostDisk() {
    return hasLostDisk;
  }

  /** Returns how many of its processes have exited because a later one had taken over. */
  public int getFenceCount() {
    return fenceCount;
  }

  /** Returns the status of the running replica, or null. */
  public @Nullable ReplicaStatus getStatus() {
    return process == null ? null : process.getStatus();
  }

  /** Returns the log of the replica, which must be running. */
  public LogStore getLog() {
    return Objects.requireNonNull(process, "the replica is not running").getLog();
  }

  /** Returns the height of the certified state that the running replica serves, or 0. */
  public long getServedHeight() {
    return Objects.requireNonNull(process, "the replica is not running").getServedHeight();
  }

  /** Passes a record to the replica if it runs, as its client API would. */
  public void submitGovernance(GovernanceRecord record) {
    if (process != null) {
      process.callReplica(replica -> replica.submitGovernance(record, _ -> {}));
    }
  }

  public Nonce getProcessNonce() {
    return Objects.requireNonNull(process, "the replica is not running").getProcessNonce();
  }

  /** Returns the report of the replica, which must be running. */
  public RecoveryReport createRecoveryReport() {
    return Objects.requireNonNull(process, "the replica is not running").createRecoveryReport();
  }

  /** Gives the running replica all of the cluster's boundaries, as a peer or an offer may. */
  public void addBoundaries() {
    List<OrderCertificate> boundaries =
        cluster.getEpochs().getBoundaries(cluster.getLatestEpoch().getNumber());
    Objects.requireNonNull(process, "the replica is not running")
        .callReplica(replica -> replica.getEpochs().addVerifiedBoundaries(boundaries));
  }

  /**
   * Does what {@code Recover} does with a plan and the boundaries that lead to its epoch, if the
   * replica runs.
   */
  public void callRecover(RecoveryCertificate certificate) {
    RecoveryPlan plan = certificate.statement();
    if (process != null && !plan.isOutdated(process.getEpochs(), process.getStatus().epoch())) {
      long epoch = plan.engine().epoch();
      if (epoch > process.getEpochs().getLatestEpoch().getNumber()) {
        List<OrderCertificate> boundaries = cluster.getEpochs().getBoundaries(epoch);
        process.callReplica(replica -> replica.getEpochs().addVerifiedBoundaries(boundaries));
      }
      submitRecoveryPlan(certificate);
    }
  }

  /** Passes a valid plan to the replica if it runs, whatever its epoch. */
  public void submitRecoveryPlan(RecoveryCertificate certificate) {
    if (process != null) {
      observer.onRecoveryPlan(this, certificate.statement());
      process.callReplica(replica -> replica.onRecoveryPlan(certificate));
    }
  }

  /** Does nothing if the replica runs, or its member has not been added yet. */
  public void startProcess() {
    if (process == null
        && cluster.getLatestEpoch().getConfiguration().findSite(getSiteId()) != null) {
      SegmentStore store =
          SegmentStore.open(
              spec.hooks().decorateDisk(disk),
              cluster.getEpoch(0).getClusterId(),
              getSiteId(),
              cluster.getSpec().storeOptions());
      checkForCompleteBackup(store);
      store.attachMark(mark);
      boolean isChecked = false;
      try {
        observer.onStarted(this, store);
        isChecked = true;
        process = new ReplicaProcess(cluster, this, store);
        process.startThreads();
      } catch (DamagedStoreException e) {
        // An invariant's read may find injected damage first. It then checks the repaired store.
        if (!isChecked && !injectedDamage.tryExplainError(disk, e)) {
          throw e;
        }
        // Like the server, it opens the store again, which repairs it.
        disk.killProcess();
        startProcess();
      }
    }
  }

  /** Ends the process. What it has written stays in the page cache. */
  public void killProcess() {
    if (process != null) {
      process.stopThreads();
      process = null;

      disk.killProcess();
      cluster.getNetwork().onProcessStopped(this);
      stopCount++;
      submitCalls.forEach(SimulatedSubmitCall::onServerStopped);
      submitCalls.clear();
    }
  }

  /** Ends the process, and loses or tears some of the unsynced writes. */
  public void cutPower() {
    killProcess();
    disk.cutPower(cluster.getRandom());
  }

  /** Cuts the power in the middle of a later store operation, after this many disk operations. */
  public void cutPowerAfter(int operationCount) {
    if (process != null) {
      disk.scheduleFailure(operationCount);
      process.expectDiskFailure();
    }
  }

  /** Freezes or wakes the process. Its messages wait for it. */
  public void setPaused(boolean isPaused) {
    if (process != null) {
      process.setPaused(isPaused);
    }
    if (processor != null) {
      processor.setPaused(isPaused);
    }
  }

  /** Starts one of several pauses that may overlap. */
  public void beginPause() {
    pauseCount++;
    setPaused(true);
  }

  public void endPause() {
    setPaused(--pauseCount > 0);
  }

  /** Tells the replica that its connection to {@code member} has failed. */
  public void reportConnectionLost(int member) {
    if (process != null) {
      process.callReplica(replica -> replica.onConnectionLost(member));
    }
  }

  /** Returns the CPU model, which exists after {@link Cluster#limitProcessors}. */
  public Processor getProcessor() {
    return Objects.requireNonNull(processor, "the machine's CPU is not limited");
  }

  void setProcessor(Processor processor) {
    this.processor = processor;
  }

  public void wipeDisk() {
    replaceDisk(new MemoryDisk(), DiskLoss.EMPTIED);
  }

  /**
   * Ends the process, and replaces its high-water mark by a copy, as a move to another host does.
   */
  public void copyMark() {
    replaceDisk(disk, DiskLoss.RESTORED);
    mark.restoreMark(MarkStorage.Mark.INVALID);
  }

  /** Ends the process, and lets {@code damage} change its disk. */
  public void damageDisk(Consumer<MemoryDisk> damage) {
    killProcess();
    injectedDamage.applyDamage(disk, damage);
    observer.onDiskDamaged(this);
  }

  public void backUpDisk() {
    backupMark = mark.readMark();
    backup = disk.copy();
  }

  /** Restores the data directory from the last backup, or as it was formatted. */
  public void restoreDataDirectory() {
    // A mark that has not moved since the backup shows nothing, and nothing has been signed.
    boolean isMarkUnchanged = Objects.equals(mark.readMark(), backupMark);
    replaceDisk(backup.copy(), isMarkUnchanged ? DiskLoss.ROLLED_BACK : DiskLoss.RESTORED);
    isBackupUnopened = !isMarkUnchanged;
  }

  /**
   * Like {@link #restoreDataDirectory}, with the mark of that time. Nothing shows that they are
   * old.
   */
  public void rollBackDisk() {
    replaceDisk(backup.copy(), DiskLoss.ROLLED_BACK);
    mark.restoreMark(backupMark);
  }

  /** Replaces the disk and the mark by a snapshot of those of {@code original}, which may run. */
  public void cloneMachine(Machine original) {
    replaceDisk(original.disk.copy(), DiskLoss.ROLLED_BACK);
    mark.restoreMark(original.mark.readMark());
  }

  public void setClockSkewMs(long skewMs) {
    clockSkewMs = skewMs;
  }

  /** Blocks or resumes syncs, execution and reads for peers. The protocol thread keeps running. */
  public void setDiskHung(boolean isHung) {
    isDiskHung = isHung;
    if (!isHung && process != null) {
      process.resumeDiskTasks();
    }
  }

  /** Sets the queue delay of a machine without a CPU model. It starts as a busy one. */
  public void setQueueDelayUs(int delayUs) {
    queueDelayUs = delayUs;
  }

  public void setMinSyncMs(int delayMs) {
    minSyncMs = delayMs;
  }

  /** Delays each sync of the log, as a queue of batches does. Safety syncs overtake it. */
  public void setLogSyncDelayMs(int delayMs) {
    logSyncDelayMs = delayMs;
  }

  public void setExtraSyncMs(int delayMs) {
    extraSyncMs = delayMs;
  }

  /** Slows down the execution of each block. */
  public void setExtraExecutionMs(int delayMs) {
    extraExecutionMs = delayMs;
  }

  @Override
  public String toString() {
    boolean isTwin = index != getSiteId() && !NodeIds.isObserver(getSiteId());
    return (isTwin ? "twin of " : "") + NodeIds.formatSite(getSiteId());
  }

  int getIndex() {
    return index;
  }

  Observer getObserver() {
    return observer;
  }

  ServerHooks getHooks() {
    return spec.hooks();
  }

  @Nullable ReplicaProcess getProcess() {
    return process;
  }

  long getWallClockMs() {
    return START_UNIX_TIME_MS + cluster.getScheduler().getNowMs() + clockSkewMs;
  }

  /** Returns the live list of the calls of load clients to this machine. */
  List<SimulatedSubmitCall> getSubmitCalls() {
    return submitCalls;
  }

  boolean isDiskHung() {
    return isDiskHung;
  }

  int getStopCount() {
    return stopCount;
  }

  int getQueueDelayUs() {
    return processor == null ? queueDelayUs : processor.estimateQueueDelayUs();
  }

  int getMinSyncMs() {
    return minSyncMs;
  }

  int getLogSyncDelayMs() {
    return logSyncDelayMs;
  }

  int getExtraSyncMs() {
    return extraSyncMs;
  }

  int getExtraExecutionMs() {
    return extraExecutionMs;
  }

  /** Ends the process, or the run if no other machine has this member's keys. */
  void onFenced(FencedProcessException cause) {
    if (cluster.getMachines().stream().filter(other -> other.getSiteId() == getSiteId()).count()
        == 1) {
      throw cause;
    }
    fenceCount++;
    killProcess();
  }

  void deliverMessage(int senderSiteId, InboundMessage message) {
    if (process != null) {
      Configuration known = process.getEpochs().getLatestEpoch().getConfiguration();
      process.deliverMessage(known.getNodeId(senderSiteId), message);
    }
  }

  /** A backup from between a write and its sync has all that the later mark covers. */
  private void checkForCompleteBackup(SegmentStore store) {
    MarkStorage.Mark current = mark.readMark();
    if (isBackupUnopened
        && current != null
        && current.id() == store.getDirectoryId()
        && current.safetyVersion() <= store.getSafetyVersion()
        && current.logPosition() <= store.getAppendedPosition()) {
      observer.onDiskLost(this, DiskLoss.ROLLED_BACK);
    }
    isBackupUnopened = false;
  }

  private void replaceDisk(MemoryDisk replacement, DiskLoss loss) {
    killProcess();
    disk = replacement;
    hasLostDisk = true;
    observer.onDiskLost(this, loss);
  }
}
