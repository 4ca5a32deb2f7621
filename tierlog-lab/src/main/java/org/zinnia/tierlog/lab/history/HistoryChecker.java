package org.zinnia.tierlog.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.history.HistoryEvent.Completion;
import org.zinnia.tierlog.lab.history.HistoryEvent.Submit;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Quorums;

/**
 * Checks a history against P1 to P4 and the honest replicas' logs. It reads the history and each
 * log once, and keeps its per-instruction state in temporary files.
 */
public final class HistoryChecker implements AutoCloseable {
  private static final int MAX_FAULTS = 10_000;
  private static final int MAX_EPOCHS = 100_000;
  private static final int MAX_MERGE_ATTEMPTS = 8;

  private final int memberCount;

  private final Violations violations = new Violations();
  private final SubmitTable submits = new SubmitTable(violations);
  private final ReadChecker reads = new ReadChecker(violations);
  private final OrderChecker order = new OrderChecker(violations);
  private MergedLog log = new MergedLog();
  private final List<HistoryEvent.Fault> faults = new ArrayList<>();
  private final SortedMap<Long, HistoryEvent.EpochStart> epochsByNumber = new TreeMap<>();
  private long extendedDeadlineCount;

  private HistoryChecker(List<List<Integer>> committees) {
    epochsByNumber.put(0L, new HistoryEvent.EpochStart(0, 0, committees));
    memberCount = committees.stream().mapToInt(List::size).sum();
  }

  /**
   * Checks {@code historyFile}.
   *
   * @param committees the members of each committee in epoch 0
   * @throws IllegalArgumentException if the history is malformed or records no operation, or if no
   *     honest log is local
   */
  public static CheckReport checkHistory(
      Path historyFile, List<List<Integer>> committees, LogSource logs) throws IOException {
    return checkHistory(historyFile, committees, logs, /* includesLiars= */ false);
  }

  /**
   * With {@code includesLiars}, the liars' logs must pass too. A lab's liar alters only messages,
   * so this suits a run in which more than f replicas have lied, at different times.
   */
  public static CheckReport checkHistory(
      Path historyFile, List<List<Integer>> committees, LogSource logs, boolean includesLiars)
      throws IOException {
    try (HistoryChecker checker = new HistoryChecker(committees)) {
      checker.loadHistory(historyFile);
      return checker.checkPromises(logs, includesLiars);
    }
  }

  private void loadHistory(Path file) throws IOException {
    new HistoryReader(memberCount).readEvents(file, this::addEvent);
    Checks.checkArgument(
        submits.getRowCount() + reads.getReadCount() > 0, "%s has no submit or read line", file);
  }

  private void addEvent(HistoryEvent event, long line) {
    switch (event) {
      case Submit submit -> submits.addSubmit(submit, line);
      case HistoryEvent.Read read -> reads.addRead(read, line);
      case HistoryEvent.Fault fault -> {
        Checks.checkRange("number of fault lines", faults.size() + 1, 0, MAX_FAULTS);
        faults.add(fault);
      }
      case HistoryEvent.EpochStart epoch -> {
        Checks.checkRange("number of epochs", epochsByNumber.size(), 0, MAX_EPOCHS);
        // Each shard of a run writes the same epochs.
        epochsByNumber.putIfAbsent(epoch.epoch(), epoch);
      }
    }
  }

  private CheckReport checkPromises(LogSource logs, boolean includesLiars) throws IOException {
    FaultTimeline timeline = new FaultTimeline(faults, epochsByNumber.values());
    Set<Integer> liars = includesLiars ? Set.of() : timeline.findLiars();
    List<Integer> members = IntStream.range(0, memberCount).boxed().toList();
    List<Integer> honestMembers =
        members.stream()
            .filter(member -> !liars.contains(member) && !logs.isRemote(member))
            .toList();
    Checks.checkArgument(
        !honestMembers.isEmpty(),
        "every replica on this host is a liar in this history; check it on a host with an honest one");
    mergeLogs(logs, honestMembers, timeline.findMembersWithDamagedDisks());
    List<String> notes = new ArrayList<>(log.getNotes());
    if (log.getFirstIndex() > 0) {
      notes.add(
          "logs are pruned below index "
              + log.getFirstIndex()
              + ", where receipts and reads were compared with each other and with what the others retain");
    }
    int remoteCount = (int) members.stream().filter(logs::isRemote).count();
    if (remoteCount > 0) {
      notes.add("the logs of " + remoteCount + " replicas are on other hosts and were not checked");
    }
    // An order certificate has a quorum of signers, of whom at most f are faulty.
    int requiredLogCount =
        Math.max(
            1,
            Quorums.getQuorum(memberCount) - Quorums.getFaultTolerance(memberCount) - remoteCount);
    long replicatedSize = log.computeReplicatedSize(requiredLogCount);
    submits.forEachRow(
        row -> {
          checkReceipt(row.submit(), row.line(), requiredLogCount, replicatedSize);
          checkDeadline(row.submit(), row.line(), timeline);
        });
    reads.checkReads(log, order);
    order.checkLog(log, submits);
    return new CheckReport(
        violations.getExamples().isEmpty(),
        violations.getCounts(),
        violations.getExamples(),
        submits.getRowCount(),
        reads.getReadCount(),
        faults.size(),
        honestMembers.size(),
        log.getSize(),
        List.copyOf(liars),
        extendedDeadlineCount,
        notes);
  }

  /**
   * A replica that prunes while it is read seems to lack entries, so the merge is repeated if that
   * explains every failure.
   */
  private void mergeLogs(LogSource logs, List<Integer> members, Set<Integer> damagedMembers)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      log.mergeLogs(logs, members, damagedMembers);
      if (log.getFindings().isEmpty()
          || attempt == MAX_MERGE_ATTEMPTS
          || !log.areFindingsDueToPruning(logs)) {
        break;
      }
      log.close();
      log = new MergedLog();
    }
    log.getFindings()
        .forEach(finding -> violations.addViolation(finding.promise(), "%s", finding.message()));
  }

  private void checkReceipt(Submit submit, long line, int requiredLogCount, long replicatedSize) {
    InstructionId id = submit.id();
    if (id == null) {
      return;
    }
    order.addSubmittedId(id);
    Completion completion = submit.completion();
    if (completion == null) {
      return;
    }
    long index = completion.index();
    LogSource.Entry expected = new LogSource.Entry(index, id, submit.payloadHash());
    log.addPrunedEntry(expected);
    LogSource.Entry actual = log.getEntry(index);
    if (!expected.equals(actual)) {
      violations.addViolation(
          Promise.P1,
          "line %d: the receipt puts %s at index %d, where the log holds %s",
          line,
          MergedLog.describeEntry(expected),
          index,
          MergedLog.describeEntry(actual));
      return;
    }
    if (index >= replicatedSize) {
      violations.addViolation(
          Promise.P1,
          "line %d: index %d has a receipt, but is in fewer than %d honest logs",
          line,
          index,
          requiredLogCount);
    }
    order.addObservation(index, completion.completedUs(), line);
  }

  private void checkDeadline(Submit submit, long line, FaultTimeline timeline) {
    Completion completion = submit.completion();
    if (completion == null) {
      violations.addViolation(
          Promise.P4,
          "line %d: member %d, key %d got no receipt",
          line,
          submit.member(),
          submit.key());
    } else if (completion.completedUs() - submit.scheduledUs() > FaultTimeline.COMMIT_LIMIT_US) {
      long deadlineUs = timeline.computeDeadlineUs(submit.member(), submit.scheduledUs());
      if (completion.completedUs() <= deadlineUs) {
        extendedDeadlineCount++;
      } else {
        violations.addViolation(
            Promise.P4,
            "line %d: member %d, key %d was scheduled at %d us and got its receipt at %d us, after its deadline of %d us",
            line,
            submit.member(),
            submit.key(),
            submit.scheduledUs(),
            completion.completedUs(),
            deadlineUs);
      }
    }
  }

  @Override
  public void close() {
    submits.close();
    reads.close();
    order.close();
    log.close();
  }
}
