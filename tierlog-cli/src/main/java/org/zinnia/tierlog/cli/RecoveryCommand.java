package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import picocli.CommandLine.Command;

/** {@code tierlog recovery}. */
@Command(
    name = "recovery",
    description = "Resume, by a quorum's signatures, a log that has lost too many disks.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      RecoveryProposeCommand.class,
      RecoveryShowCommand.class,
      RecoverySignCommand.class,
      RecoverySubmitCommand.class
    })
final class RecoveryCommand {

  record CheckedPlan(RecoveryPlan plan, RecoverySummary summary) {}

  RecoveryCommand() {}

  /** Extends {@code epochs} from the replicas and from the plan file, and returns the latest. */
  static Epoch fetchEpoch(
      Path file, EpochChain epochs, EpochOptions options, LossConsentOptions loss)
      throws IOException {
    Epoch fetched = options.fetchLatestEpoch(epochs, loss.getIgnoredNodes());
    RecoveryPlanFile content = RecoveryPlanFile.FORMAT.read(file);
    if (content.boundaries() != null && content.clusterId().equals(fetched.getClusterId())) {
      try {
        for (Bytes encoding : content.boundaries()) {
          OrderCertificate boundary = Decoder.decodeAll(encoding, OrderCertificate::decode);
          if (boundary.checkpoint().epoch() == epochs.getLatestEpoch().getNumber()) {
            epochs.addBoundary(boundary);
          }
        }
      } catch (DecodeException | InvalidProofException e) {
        throw new IllegalArgumentException("recovery plan file " + file + ": " + e.getMessage(), e);
      }
    }
    return epochs.getLatestEpoch();
  }

  /**
   * Returns the plan in {@code file} if the latest epoch of {@code epochs} is of its term, whose
   * boundary has thus committed. Otherwise {@link #readPlan} must check the file.
   */
  static Optional<RecoveryPlan> findCompletedPlan(Path file, EpochChain epochs) throws IOException {
    Epoch latest = epochs.getLatestEpoch();
    RecoveryPlanFile content = RecoveryPlanFile.FORMAT.read(file);
    try {
      return Optional.of(Decoder.decodeAll(content.plan(), RecoveryPlan::decode))
          .filter(
              plan ->
                  content.clusterId().equals(latest.getClusterId())
                      && plan.engine().epoch() < latest.getNumber()
                      && plan.term() == latest.getTerm().number());
    } catch (DecodeException _) {
      return Optional.empty();
    }
  }

  /**
   * Reads a plan, and rejects one whose certificate is not of the latest epoch, that is postdated,
   * or that gives up other data than {@code loss} names.
   */
  static CheckedPlan readPlan(Path file, EpochChain epochs, LossConsentOptions loss)
      throws IOException {
    Epoch epoch = epochs.getLatestEpoch();
    RecoveryPlanFile content = RecoveryPlanFile.FORMAT.read(file);
    Checks.checkArgument(
        content.clusterId().equals(epoch.getClusterId()),
        "recovery plan file %s is of cluster %s, but the genesis is of cluster %s",
        file,
        content.clusterId(),
        epoch.getClusterId());
    RecoveryPlan plan;
    OrderCertificate lastCommit;
    Proposal baseBlock;
    try {
      plan = Decoder.decodeAll(content.plan(), RecoveryPlan::decode);
      lastCommit =
          content.lastCommit() == null
              ? null
              : Decoder.decodeAll(content.lastCommit(), OrderCertificate::decode);
      baseBlock =
          content.baseBlock() == null
              ? null
              : Decoder.decodeAll(content.baseBlock(), Proposal::decodeBlock);
    } catch (DecodeException e) {
      throw new IllegalArgumentException("recovery plan file " + file + ": " + e.getMessage(), e);
    }
    Checks.checkArgument(
        epoch.getValidators().verifyCertificate(plan.certificate()),
        "recovery plan file %s has no valid certificate of the current epoch, %d",
        file,
        epoch.getNumber());
    Checks.checkArgument(
        plan.namesEveryValidator(epoch.getValidators()),
        "recovery plan file %s does not name each member of epoch %d exactly once",
        file,
        epoch.getNumber());
    List<Integer> namedSites = plan.promotedProcesses().stream().map(NamedProcess::siteId).toList();
    Checks.checkArgument(
        plan.listPromotedSites(epoch, baseBlock).stream()
            .filter(namedSites::contains)
            .toList()
            .equals(namedSites),
        "recovery plan file %s names processes of the sites %s, expected at most one for each site that it promotes",
        file,
        namedSites);
    Checks.checkArgument(
        lastCommit == null || plan.keepsCommit(lastCommit, epoch),
        "recovery plan file %s: last_commit proves no block that the plan keeps",
        file);
    loss.checkConsent(plan);
    plan.checkTerm(Instant.now());
    RecoverySummary summary = RecoverySummary.create(plan, lastCommit, baseBlock, epoch);
    loss.checkFirstIndex(summary);
    loss.changes.checkPlan(
        plan, epochs, Objects.requireNonNullElse(content.discardedBoundaries(), List.of()));
    return new CheckedPlan(plan, summary);
  }
}
