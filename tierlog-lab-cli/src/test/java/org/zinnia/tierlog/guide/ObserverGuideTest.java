package org.zinnia.tierlog.guide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.lab.cluster.ProcessId;
import org.zinnia.tierlog.protocol.api.ReadBlocksRequest;
import org.zinnia.tierlog.protocol.cluster.GenesisFile;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;

/** Follows docs/guides/observers.md with the production tarball, under load. It asserts no time. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ObserverGuideTest {
  private static final int MEMBER_COUNT = 4;
  private static final int RATE_PER_S = 10;
  private static final String AS_OBSERVER =
      " --genesis genesis.json --member $OBSERVER --key keys/client.key";

  /** The guide's ports are fixed, so each run takes its own loopback addresses. */
  private final String hostPrefix =
      "127.%d.%d.".formatted(new SecureRandom().nextInt(1, 255), new SecureRandom().nextInt(256));

  private final List<Bank> hosts = new ArrayList<>();
  private List<Bank> members;
  private OperatorGuide guide;
  private Process gateway;

  @TempDir Path directory;

  @AfterEach
  void killProcesses() {
    if (gateway != null) {
      gateway.destroyForcibly().onExit().join();
    }
    hosts.forEach(Bank::close);
  }

  @Test
  void observersServeOnlyTheirOwnersAndAStandbyTakesOverWithoutLosingAPayment() throws Exception {
    Path page = Tarball.getHome().resolve("docs/guides/observers.md");
    guide = new OperatorGuide(Tarball.getHome().resolve("docs/guides/operations.md"), page);
    foundCluster();

    try (PaymentLoad load = new PaymentLoad(members, RATE_PER_S)) {
      runOwnObserver(members.get(1));
      Bank regulator = admitRegulator();
      switchSitesTwice(members.getFirst());

      load.awaitReceipts();
      for (int replica : List.of(0, 1, NodeIds.getStandbyId(0))) {
        load.assertLogHasEveryPayment(replica);
      }
      assertThat(regulator.runBlock("Read from an observer")).contains("4 of 4 active, quorum 3");
    }
    assertThat(guide.getUnusedHeadings())
        .doesNotContainAnyElementsOf(new OperatorGuide(page).getUnusedHeadings());
  }

  private void runOwnObserver(Bank owner) throws IOException, InterruptedException {
    Bank observer = createObserverKeys(owner);
    assertThat(owner.runBlock("Authorise your own observer")).contains("is observer 2001");
    assertThat(owner.runBlock("Authorise your own observer")).contains("is observer 2001");
    List.of(owner, observer).forEach(host -> host.setVariable("OBSERVER", "2001"));
    startObserver(observer, "Configure an observer");

    assertThat(observer.runBlock("Read from an observer")).containsPattern("2001 .* following");
    observer.runCommand("tierlog read --balance 0:2" + AS_OBSERVER, 0);
    observer.runCommand(
        "tierlog read --id 0:0:0 --receipt receipt.json"
            + AS_OBSERVER
            + " && tierlog verify --genesis genesis.json receipt.json",
        0);
    observer.runCommand("tierlog audit --replica $OBSERVER" + AS_OBSERVER, 0);
    assertThat(
            observer.runCommand("tierlog submit --from 1:0 --to 0:1 --amount 1" + AS_OBSERVER, 2))
        .contains("can only read");
    assertReadIsRefused(observer, 2001, 1, "reads only from that observer");
    assertReadIsRefused(members.get(2), 2, 2001, "does not serve member 2");

    owner.runBlock("Revoke your own observer");
    assertThat(observer.waitForExit()).isEqualTo(2);
    assertThat(observer.resolveFile("replica.log"))
        .content()
        .contains("observer 2001 has been revoked");
  }

  private Bank admitRegulator() throws IOException {
    Bank sponsor = members.getFirst();
    Bank regulator = createObserverKeys(sponsor);
    List.of(sponsor, regulator).forEach(host -> host.setVariable("OBSERVER", "5000"));
    regulator.runBlock("Configure an observer");
    // It waits for its record.
    regulator.startReplica();

    assertThat(sponsor.runBlock("Admit a regulator's observer")).contains("add observer 5000");
    adoptProposal();
    regulator.runBlock("Wait until ready");
    return regulator;
  }

  private void switchSitesTwice(Bank primary) throws IOException, InterruptedException {
    gateway =
        primary.startCommand(
            "env TIERLOG_JAVA_OPTIONS= tierlog gateway --genesis genesis.json --member 0 --key keys/client.key --data gateway --http $HOST:7480 --grpc $HOST:7481",
            "gateway.log");
    Bank secondary = createObserverKeys(primary);
    primary.runBlock("Register the secondary site");
    adoptProposal();
    secondary.setVariable("MEMBER", "0");
    startObserver(secondary, "Configure the secondary site");
    for (Bank site : List.of(primary, secondary)) {
      Files.copy(
          primary.resolveFile("keys/client.key"),
          site.resolveFile("bank.key"),
          StandardCopyOption.COPY_ATTRIBUTES);
    }
    payThroughGateway(primary, "before");

    primary.sendSignal(ProcessId.Signal.STOP);
    promoteSite(secondary, "secondary");
    // The quorum now needs the secondary site.
    members.getLast().stopReplica();
    payThroughGateway(primary, "between");

    primary.sendSignal(ProcessId.Signal.CONT);
    primary.waitForEvent("site_switch");
    promoteSite(secondary, "secondary");
    promoteSite(primary, "primary");
    payThroughGateway(primary, "after");
    members.getLast().startReplica();
    List.of(secondary, members.getLast()).forEach(host -> host.runBlock("Wait until ready"));
  }

  private static void promoteSite(Bank site, String name) {
    site.setVariable("SITE", name);
    assertThat(site.runBlock("Promote the standby"))
        .contains("the " + name + " site of member 0 votes");
  }

  private static void payThroughGateway(Bank bank, String key) throws IOException {
    String command =
        """
        curl --silent --fail-with-body --retry 120 --retry-delay 1 --retry-all-errors http://$HOST:7480/v1/payments \
          --header 'Idempotency-Key: %s' --json '{"from": "0:0", "to": "1:0", "amount": 1}'
        curl --silent --fail-with-body http://$HOST:7480/v1/payments/%1$s
        """
            .formatted(key);
    assertThat(bank.runCommand(command, 0)).contains("settled");
  }

  private static void assertReadIsRefused(Bank host, int caller, int replica, String cause)
      throws IOException {
    Crypto crypto = Crypto.createNative();
    Signer key = crypto.ed25519().createSigner(host.readKey(KeyFile.Kind.CLIENT));
    try (ClientContext context =
        new ClientContext(GenesisFile.read(host.resolveFile("genesis.json")), crypto, 1)) {
      assertThat(BoundaryFetcher.fetchFromQuorum(context.getEpochs())).isTrue();
      TierlogClient client = context.newClient(caller, key).createStatusClient();
      ReadBlocksRequest request = ReadBlocksRequest.newBuilder().setFirstHeight(1).build();

      assertThatThrownBy(() -> client.fetchReplicaBlocks(replica, request, 60_000).join())
          .hasMessageContainingAll("PERMISSION_DENIED", cause);
    }
  }

  private Bank createObserverKeys(Bank sponsor) throws IOException {
    Bank observer = addHost();
    observer.runBlock("Create an observer's keys");
    sponsor.sendFile("genesis.json", observer, "genesis.json");
    observer.sendFile("keys/member.json", sponsor, "observer.json");
    return observer;
  }

  private static void startObserver(Bank observer, String configHeading) throws IOException {
    observer.runBlock(configHeading);
    observer.startReplica();
    observer.runBlock("Wait until ready");
  }

  /** Has a quorum sign the first member's proposal, and submits it. */
  private void adoptProposal() throws IOException {
    Bank proposer = members.getFirst();
    proposer.runBlock("Sign a proposal");
    for (Bank signer : members.subList(1, Quorums.getQuorum(MEMBER_COUNT))) {
      String signature = "signature-" + signer.getMember() + ".json";
      proposer.sendFile("proposal.json", signer, "proposal.json");
      signer.runBlock("Sign a proposal");
      Files.move(signer.resolveFile(signature), proposer.resolveFile(signature));
    }
    proposer.runBlock("Submit a proposal");
  }

  private void foundCluster() throws IOException {
    while (hosts.size() < MEMBER_COUNT) {
      addHost().runBlock("Create keys");
    }
    members = List.copyOf(hosts);
    for (Bank bank : members) {
      for (Bank sender : members) {
        sender.sendFile("keys/member.json", bank, "descriptors/" + sender.getMember() + ".json");
      }
      bank.setVariable(
          "CLUSTER_ID",
          bank.runBlock("Build the genesis").replaceFirst("(?s).*cluster id +", "").strip());
      bank.runBlock("Write the config");
      bank.runBlock("Format");
      bank.startReplica();
    }
    members.forEach(bank -> bank.runBlock("Wait until ready"));
  }

  private Bank addHost() throws IOException {
    Map<String, String> environment =
        Map.of(
            "PATH", Tarball.getHome().resolve("bin") + ":" + System.getenv("PATH"),
            "SEED", "8412.57",
            "TIERLOG_JAVA_OPTIONS", Tarball.FAST_START_OPTIONS + " -Xmx512m");
    hosts.add(
        new Bank(guide, directory, hosts.size(), hostPrefix + (hosts.size() + 1), environment));
    return hosts.getLast();
  }
}
