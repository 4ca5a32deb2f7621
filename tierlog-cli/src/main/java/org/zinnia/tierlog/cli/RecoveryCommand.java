package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanFile;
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

  RecoveryCommand() {}

  /**
   * Reads a plan, and rejects one whose certificate is not of {@code epoch}, that is postdated, or
   * that gives up other data than {@code loss} names.
   */
  static RecoveryPlan readPlan(Path file, Epoch epoch, LossConsentOptions loss) throws IOException {
    RecoveryPlanFile content = RecoveryPlanFile.FORMAT.read(file);
    Checks.checkArgument(
        content.clusterId().equals(epoch.getClusterId()),
        "recovery plan file %s is of cluster %s, but the genesis is of cluster %s",
        file,
        content.clusterId(),
        epoch.getClusterId());
    RecoveryPlan plan;
    try {
      plan = Decoder.decodeAll(content.plan(), RecoveryPlan::decode);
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
    loss.checkConsent(plan);
    plan.checkTerm(Instant.now());
    return plan;
  }
}
