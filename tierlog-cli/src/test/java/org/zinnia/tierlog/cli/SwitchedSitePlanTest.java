package org.zinnia.tierlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.Polling;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.NamedProcess;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanFile;
import org.zinnia.tierlog.replica.ReplicaLifecycle;

/** Member 1 has switched to its secondary site, which forgets that with its data directory. */
@Timeout(300)
class SwitchedSitePlanTest {
  private static final int SECONDARY_SITE = 1001;
  private static final int OBSERVER = 2000;
  private static final List<Integer> SITES = List.of(0, 1, 2, 3, SECONDARY_SITE);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private GovernanceCluster cluster;

  @BeforeEach
  void switchSite() throws Exception {
    cluster = new GovernanceCluster(directory);
    cluster.applyChanges(
        "--secondary-site 1=" + generateKeys(SECONDARY_SITE, "bank-1", cluster.findFreeAddress()));
    startFollower(SECONDARY_SITE);
    runClient("observer promote secondary", 1, "").assertSuccess();
    for (int site : List.of(0, 2, 3, SECONDARY_SITE)) {
      cluster.waitUntilActive(site);
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Bug 1332. */
  @Test
  void aPlanThatCarriesTheSwitchNamesTheSecondarySite() throws Exception {
    deleteDataDirectories();

    Path file = proposePlan("");

    RecoveryPlan plan =
        Decoder.decodeAll(RecoveryPlanFile.FORMAT.read(file).plan(), RecoveryPlan::decode);
    assertThat(plan.promotedProcesses())
        .extracting(NamedProcess::siteId)
        .containsExactly(SECONDARY_SITE);
  }

  /** Bug 1360: only an observer has the boundary of the switch. */
  @Test
  void aPlanResumesFromAnObserversLogWithTheSecondarySiteAsAVoter() throws Exception {
    Address observerAddress = cluster.findFreeAddress();
    Path descriptor = generateKeys(OBSERVER, "observer", observerAddress);
    runClient("observer add", 0, descriptor.toString()).assertSuccess();
    startFollower(OBSERVER);
    deleteDataDirectories();

    String bootstrap = "--bootstrap " + observerAddress + " ";
    Path plan = proposePlan(bootstrap);
    String files = plan.toString();
    for (int member : List.of(0, 2, 3)) {
      Path signature = directory.resolve("signature-" + member);
      CommandResult.runCommand(
              "recovery sign --genesis %s --member %d --key %s/vote.key --give-up-from-index 0 --out %s %s",
              cluster.getGenesisFile(), member, cluster.getKeyDirectory(member), signature, plan)
          .assertSuccess();
      files += " " + signature;
    }
    runClient("recovery submit", 0, bootstrap + "--give-up-from-index 0 " + files).assertSuccess();

    cluster.waitUntilActive(SECONDARY_SITE);
  }

  /** Returns the descriptor file. */
  private Path generateKeys(int site, String name, Address clientAddress) throws IOException {
    CommandResult.runCommand(
            "keygen --plain --observer --dir %s --name %s --region local --peer-address %s --client-address %s",
            cluster.getKeyDirectory(site), name, cluster.findFreeAddress(), clientAddress)
        .assertSuccess();
    return cluster.getKeyDirectory(site).resolve("member.json");
  }

  private void startFollower(int site) throws Exception {
    cluster.startReplica(site);
    assertThat(
            Polling.waitUntil(
                TIMEOUT,
                () -> cluster.getServer(site).getStatus().lifecycle() == ReplicaLifecycle.LEARNER))
        .isTrue();
  }

  private void deleteDataDirectories() throws IOException {
    SITES.forEach(cluster::stopReplica);
    for (int site : SITES) {
      FileTrees.deleteTree(cluster.getDataDirectory(site));
      cluster.startReplica(site);
    }
  }

  private Path proposePlan(String options) {
    Path plan = directory.resolve("plan.json");
    runClient("recovery propose", 0, options + "--give-up-from-index 0 --out " + plan)
        .assertSuccess();
    return plan;
  }

  private CommandResult runClient(String command, int member, String arguments) {
    return CommandResult.runCommand(
        "%s --genesis %s --member %d --key %s/client.key%s",
        command,
        cluster.getGenesisFile(),
        member,
        cluster.getKeyDirectory(member),
        arguments.isEmpty() ? "" : " " + arguments);
  }
}
