package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryOffers;
import org.zinnia.tierlog.client.EpochChainFile;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.CarriedChanges;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.ConfigurationChange;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecordBatch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.SignatureFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.proof.ChangeHistory;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import picocli.CommandLine.Option;

/**
 * Finds the changes of the configuration that a recovery plan must carry: those that a replica, the
 * plan file or a file of this member proves, and that the plan's epoch lacks.
 */
final class KnownChangeOptions {
  @Option(
      names = "--boundaries",
      paramLabel = "FILE",
      description =
          "Also carry the changes of the configuration that this receipt, epoch chain or replica's boundaries file proves. Repeatable.")
  List<Path> boundaryFiles = new ArrayList<>();

  @Option(
      names = "--record",
      paramLabel = "PROPOSAL,SIGNATURE...",
      description =
          "Also carry this governance proposal, with a quorum's signature files. Every step needs it. Repeatable.")
  List<String> recordFileLists = new ArrayList<>();

  @Option(
      names = "--give-up-changes",
      paramLabel = "N",
      description =
          "Give up the last N changes of the configuration, which makes the keys that they have revoked valid again.")
  int discardedCount;

  @Option(
      names = "--close-accounts-of",
      paramLabel = "MEMBER",
      description =
          "Carry the removal of this member, which freezes the balances that its accounts have in the plan's block. Every step needs it. Repeatable.")
  List<Integer> closedMembers = new ArrayList<>();

  /**
   * The result of a search.
   *
   * @param carried all that the plan's epoch lacks, except those that the options give up
   * @param boundaries the encoded ones that prove them, from the first that the plan's log lacks
   * @param epochs the chain that those boundaries end
   */
  record KnownChanges(
      List<ConfigurationChange> carried, List<Bytes> boundaries, EpochChain epochs) {}

  /** Returns what a new plan, which resumes the latest epoch of {@code kept}, must carry. */
  KnownChanges fetchChanges(EpochChain kept) throws IOException {
    return collectChanges(kept, BoundaryOffers.fetchRetainedBoundaries(kept));
  }

  /**
   * Throws {@link IllegalArgumentException} unless {@code plan} carries exactly the known changes.
   *
   * @param planBoundaries the proof in the plan file
   */
  void checkPlan(RecoveryPlan plan, EpochChain kept, List<Bytes> planBoundaries)
      throws IOException {
    EpochChain known = BoundaryOffers.fetchRetainedBoundaries(kept);
    addBoundaries(known, kept, decodeBoundaries(planBoundaries), "the recovery plan file");
    List<String> expected =
        describeChanges(collectChanges(kept, known).carried(), kept.getLatestEpoch());
    List<String> actual = describeChanges(plan.listChanges(), kept.getLatestEpoch());
    Checks.checkArgument(
        actual.equals(expected)
            && new ChangeHistory(kept).selectMissing(plan.listChanges()).equals(plan.listChanges()),
        "the recovery plan carries the changes %s, expected %s: pass the proposer's --record and --give-up-changes only if you agree, or have a new plan proposed with your --boundaries and --record",
        actual,
        expected);
    checkRetroactiveUpgrades(plan, known);
  }

  /** A carried upgrade starts after the kept blocks, so it must not have executed one of them. */
  private static void checkRetroactiveUpgrades(RecoveryPlan plan, EpochChain known) {
    for (ConfigurationChange change : plan.listChanges()) {
      if (change instanceof GovernanceRecord record) {
        ApplicationSpec application = record.proposal().application();
        Checks.checkArgument(
            application == null
                || !application.retroactive()
                || startsAbove(known.findGovernanceBoundary(record.proposal()), plan.getHeight()),
            "the retroactive upgrade of configuration %d may have decided outcomes of blocks that the recovery plan keeps, and cannot be carried. Restore a later backup, or pass --boundaries that show it to start after them. To execute those blocks with the replaced application, which may give them other outcomes, drop it with --give-up-changes",
            record.proposal().configurationNumber());
      }
    }
  }

  /** Only an upgrade's {@code boundary} shows its first block, so null gives false. */
  private static boolean startsAbove(@Nullable Checkpoint boundary, long height) {
    if (boundary == null) {
      return false;
    }
    RetroactiveUpgrade upgrade = RetroactiveUpgrade.findIn(boundary);
    return upgrade == null || upgrade.firstHeight() > height;
  }

  /** A quorum also signs records that are then voided or expire, so the plan's prove nothing. */
  private KnownChanges collectChanges(EpochChain kept, EpochChain known) throws IOException {
    for (Path file : boundaryFiles) {
      addBoundaries(known, kept, readBoundaries(file), file.toString());
    }
    List<GovernanceRecord> records = new ArrayList<>();
    for (String files : recordFileLists) {
      records.add(readRecord(Stream.of(files.split(",", -1)).map(Path::of).toList(), known, kept));
    }
    records.sort(Comparator.comparingLong(record -> record.proposal().configurationNumber()));
    List<ConfigurationChange> candidates = new ArrayList<>(new ChangeHistory(known).listChanges());
    candidates.addAll(records);
    List<ConfigurationChange> missing = new ChangeHistory(kept).selectMissing(candidates);
    checkRecordsApply(records, kept, missing);
    List<ConfigurationChange> lacking = listLackingChanges(kept, candidates, missing);
    Checks.checkRange("--give-up-changes", discardedCount, 0, lacking.size());
    List<ConfigurationChange> carried = lacking.subList(0, lacking.size() - discardedCount);
    checkChangesApply(carried, missing, kept.getLatestEpoch());
    checkReplacedApplications(carried, known);
    checkLimits(carried, kept.getLatestEpoch());
    checkRemovalConsent(carried);
    return new KnownChanges(
        carried,
        known.getBoundaries(known.getLatestEpoch().getNumber()).stream()
            .dropWhile(boundary -> kept.hasBoundary(boundary.checkpoint()))
            .map(OrderCertificate::toBytes)
            .toList(),
        known);
  }

  /**
   * Returns the {@code candidates} that {@code kept} lacks, also those that are not {@code
   * applicable} because they are of another log. The promotion of a member that votes already is no
   * loss.
   */
  private static List<ConfigurationChange> listLackingChanges(
      EpochChain kept, List<ConfigurationChange> candidates, List<ConfigurationChange> applicable) {
    Epoch epoch = kept.getLatestEpoch();
    Set<String> seen = new HashSet<>(describeChanges(new ChangeHistory(kept).listChanges(), epoch));
    List<ConfigurationChange> lacking = new ArrayList<>();
    for (ConfigurationChange change : candidates) {
      if (seen.add(describeChanges(List.of(change), epoch).getFirst())
          && (applicable.contains(change) || !(change instanceof Promotion))) {
        lacking.add(change);
      }
    }
    return lacking;
  }

  private void checkChangesApply(
      List<ConfigurationChange> carried, List<ConfigurationChange> applicable, Epoch epoch) {
    int count = (int) carried.stream().takeWhile(applicable::contains).count();
    Checks.checkArgument(
        count == carried.size(),
        "the known changes %s cannot follow the configuration of epoch %d, since an earlier plan has replaced that log. Restore a backup of the later log, or one from before the two differ. To lose them instead, which makes the keys that they have revoked valid again, pass --give-up-changes %d",
        describeChanges(carried.subList(count, carried.size()), epoch),
        epoch.getNumber(),
        discardedCount + carried.size() - count);
  }

  /**
   * A carried upgrade is not retroactive, so a record in its range would be applied by an
   * application that the discarded log has never let do that.
   */
  private void checkReplacedApplications(List<ConfigurationChange> carried, EpochChain known) {
    List<Checkpoint> boundaries =
        carried.stream()
            .map(
                change ->
                    change instanceof GovernanceRecord record
                        ? known.findGovernanceBoundary(record.proposal())
                        : null)
            .toList();
    List<RetroactiveUpgrade> upgrades =
        boundaries.stream()
            .filter(Objects::nonNull)
            .map(RetroactiveUpgrade::findIn)
            .filter(Objects::nonNull)
            .toList();
    for (int index = 0; index < carried.size(); index++) {
      Checkpoint boundary = boundaries.get(index);
      Checks.checkArgument(
          boundary == null
              || upgrades.stream().noneMatch(upgrade -> upgrade.excludesState(boundary.height())),
          "the recovery plan cannot carry %s, since a retroactive upgrade has replaced the application that would apply it. Restore a later backup, or pass --give-up-changes %d and then repeat the corrected upgrade and all later changes; until then the keys that they have revoked are valid again",
          describeChanges(carried.subList(index, index + 1), known.getLatestEpoch()).getFirst(),
          discardedCount + carried.size() - index);
    }
  }

  private static void checkRecordsApply(
      List<GovernanceRecord> records, EpochChain kept, List<ConfigurationChange> missing) {
    List<ConfigurationChange> applied = new ArrayList<>(new ChangeHistory(kept).listChanges());
    applied.addAll(missing);
    List<String> unapplied =
        new ArrayList<>(describeChanges(List.copyOf(records), kept.getLatestEpoch()));
    unapplied.removeAll(describeChanges(applied, kept.getLatestEpoch()));
    Checks.checkArgument(
        unapplied.isEmpty(),
        "--record: %s cannot follow the other known changes. Pass only the records that were ordered, and all of them",
        unapplied);
  }

  /** The plan may drop the payments that had settled a leaving member's accounts. */
  private void checkRemovalConsent(List<ConfigurationChange> carried) {
    for (int index = 0; index < carried.size(); index++) {
      if (carried.get(index) instanceof GovernanceRecord record) {
        for (int member : record.proposal().removedMembers()) {
          Checks.checkArgument(
              closedMembers.contains(member),
              "the recovery plan would carry the removal of member %1$d, but may drop the payments that have settled its accounts. Their balances would be frozen for good. Restore a later backup, or pass --give-up-changes %2$d and then repeat the settlement, the removal and all later changes; until then the keys that they have revoked are valid again. To freeze the balances, pass --close-accounts-of %1$d",
              member,
              discardedCount + carried.size() - index);
        }
      }
    }
  }

  private void checkLimits(List<ConfigurationChange> carried, Epoch epoch) {
    int count = CarriedChanges.countFittingChanges(carried);
    boolean isSupported =
        count == 0 || new CarriedChanges(carried.subList(0, count)).isSupported(epoch);
    int maxCount = isSupported ? count : 0;
    Checks.checkArgument(
        maxCount == carried.size(),
        "the recovery plan cannot carry the changes %s, %s. Restore a later backup. To lose them instead, which makes the keys that they have revoked valid again, pass --give-up-changes %d",
        describeChanges(carried.subList(maxCount, carried.size()), epoch),
        isSupported
            ? "which exceed " + CarriedChanges.MAX_BYTES + " bytes"
            : "since that needs protocol version " + ProtocolVersion.CARRIED_CHANGES,
        discardedCount + carried.size() - maxCount);
  }

  /** Returns a line for each change. It omits a record's signatures, which may be any quorum's. */
  static List<String> describeChanges(List<ConfigurationChange> changes, Epoch epoch) {
    return changes.stream()
        .map(
            change ->
                switch (change) {
                  case GovernanceRecord record ->
                      "configuration %d (proposal %s)"
                          .formatted(
                              record.proposal().configurationNumber(),
                              Hash.compute(record.proposal().createMessage(epoch.getClusterId()))
                                  .toHex());
                  case Promotion promotion -> "the promotion of member " + promotion.member();
                  case MemberRecordBatch batch ->
                      "records of members %s (%s)"
                          .formatted(
                              batch.records().stream().map(MemberRecord::member).toList(),
                              Hash.compute(batch.toBytes()).toHex());
                  case CarriedChanges _ ->
                      throw new IllegalArgumentException("carried changes are nested");
                })
        .toList();
  }

  private static List<OrderCertificate> readBoundaries(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    if (name.endsWith(".chain") || name.startsWith("boundaries-")) {
      return EpochChainFile.readBoundaries(file);
    }
    ReceiptFile receipt = ReceiptFile.read(file);
    Path receiptDirectory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    return new EpochChainFile(EpochChainFile.resolvePath(receiptDirectory, receipt.clusterId()))
        .expandReceipt(receipt)
        .epochBoundaries();
  }

  /** Takes a proposal file and its signature files. Its boundaries may prove earlier changes. */
  private static GovernanceRecord readRecord(List<Path> files, EpochChain known, EpochChain kept)
      throws IOException {
    ProposalFile content = GovernanceCommand.readProposal(files.getFirst(), kept.getLatestEpoch());
    Epoch epoch =
        addBoundaries(
            known, kept, decodeBoundaries(content.boundaries()), files.getFirst().toString());
    Map<Integer, Bytes> signatures = new TreeMap<>();
    for (Path file : files.subList(1, files.size())) {
      SignatureFile signature = SignatureFile.FORMAT.read(file);
      signatures.put(signature.member(), signature.signature());
    }
    GovernanceRecord record = GovernanceRecord.assemble(epoch, content.proposal(), signatures);
    String fault = record.findFault(epoch, 0);
    Checks.checkArgument(fault == null, "--record %s: %s", files.getFirst(), String.valueOf(fault));
    return record;
  }

  private static List<OrderCertificate> decodeBoundaries(List<Bytes> encodings) {
    try {
      return encodings.stream()
          .map(encoding -> Decoder.decodeAll(encoding, OrderCertificate::decode))
          .toList();
    } catch (DecodeException e) {
      throw new IllegalArgumentException("a boundary is malformed: " + e.getMessage(), e);
    }
  }

  /** Verifies boundaries that branch off {@code kept}, and returns the epoch that they lead to. */
  private static Epoch addBoundaries(
      EpochChain known, EpochChain kept, List<OrderCertificate> boundaries, String source) {
    EpochChain branch = kept.copyUntil(0);
    try {
      for (OrderCertificate boundary : boundaries) {
        long number = boundary.checkpoint().epoch();
        if (kept.hasBoundary(boundary.checkpoint())) {
          branch = kept.copyUntil(number + 1);
        } else {
          if (boundary.equals(boundaries.getFirst())) {
            branch = kept.copyUntil(Math.min(number, kept.getLatestEpoch().getNumber()));
          }
          branch.addBoundary(boundary);
        }
      }
    } catch (InvalidProofException e) {
      throw new IllegalArgumentException(source + ": " + e.getMessage(), e);
    }
    known.adoptIfLater(branch);
    return branch.getLatestEpoch();
  }
}
