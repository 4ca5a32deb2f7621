package org.zinnia.tierlog.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.PrintableText;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceKey;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.MemberChecks;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptor;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.ProposalFile;
import org.zinnia.tierlog.protocol.json.Json;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import org.zinnia.tierlog.server.config.CertificateCheck;

/**
 * What a proposal does, for the people who sign it.
 *
 * @param quorum how many signatures it needs
 */
record ProposalSummary(
    String digest, long configurationNumber, String expiresAt, int quorum, List<String> changes) {
  /**
   * Describes a proposal for the configuration of {@code epoch}.
   *
   * @throws IllegalArgumentException if that epoch cannot adopt it
   */
  static ProposalSummary create(ProposalFile file, Epoch epoch) {
    GovernanceProposal proposal = file.proposal();
    Configuration current = epoch.getConfiguration();
    // The file holds bare members, which have not passed the checks of a descriptor.
    proposal.changedMembers().forEach(change -> MemberDescriptor.checkText(change.member()));
    String leaderRegion = proposal.parameters().leaderRegion();
    if (!leaderRegion.isEmpty() && !leaderRegion.equals(current.parameters().leaderRegion())) {
      MemberDescriptor.checkName(leaderRegion);
    }
    proposal.verify(epoch);
    current.checkValidAfterPromotions(current.applyProposal(proposal));
    MemberChecks.checkChanges(current, current.applyProposal(proposal), epoch.getCrypto().ed25519())
        .forEach(CertificateCheck::checkCertificate);
    ApplicationSpec application = proposal.application();
    // A proposer's jar never runs in a process that can read a signer's key.
    if (application != null && application.jarSha256() == null) {
      SettlementLedger.checkSettings(null, current.applyProposal(proposal), ApplicationLoader.NONE);
    }
    List<String> changes = new ArrayList<>();
    for (MemberChange change : proposal.changedMembers()) {
      boolean isNew = change.id() >= current.memberships().size();
      changes.add(
          "%s member %d, with fingerprint %s"
              .formatted(
                  isNew ? "add" : "update",
                  change.id(),
                  MemberDescriptor.computeFingerprint(change.member()).toHex()));
      listDifferences(
          "  ",
          isNew ? Map.of() : describeMember(current.memberships().get(change.id()).member()),
          describeMember(change.member()),
          changes);
    }
    proposal
        .listObserverChanges()
        .forEach(change -> describeObserverChange(change, current, changes));
    for (int id : proposal.removedMembers()) {
      changes.add("remove member %d, %s".formatted(id, formatValue(current.getMember(id).name())));
    }
    listDifferences(
        "",
        Map.of("committee_count", current.committeeCount(), "protocol_version", current.version()),
        new TreeMap<>(
            Map.of(
                "committee_count",
                proposal.committeeCount(),
                "protocol_version",
                current.applyProposal(proposal).version())),
        changes);
    listDifferences(
        "",
        ParameterNames.toMap(current.parameters()),
        ParameterNames.toMap(proposal.parameters()),
        changes);
    Long retentionS = proposal.parameters().retentionS();
    if (retentionS != null && !retentionS.equals(current.parameters().retentionS())) {
      changes.add(
          String.format(
              Locale.ROOT,
              "every replica permanently deletes history that is older than %.2f days, from its archive too",
              retentionS / (double) Duration.ofDays(1).toSeconds()));
    }
    if (application != null) {
      listDifferences("", describeJar(current.application()), describeJar(application), changes);
      if (application.retroactive()) {
        changes.add(
            "retroactive: the application also executes every instruction whose outcome is not certified yet");
      }
    }
    Map<String, String> settings =
        new TreeMap<>(current.applyProposal(proposal).application().settings());
    current.application().settings().keySet().forEach(name -> settings.putIfAbsent(name, ""));
    Map<String, String> currentRoles = LedgerRoles.describeRoles(current);
    Map<String, String> roles = LedgerRoles.describeRoles(current.applyProposal(proposal));
    if (application != null && application.jarSha256() == null) {
      // The roles show every one of these, since the settings have passed the ledger's check.
      settings.keySet().removeIf(name -> name.startsWith(GovernedAgents.SETTING_PREFIX));
    }
    listDifferences("application setting ", current.application().settings(), settings, changes);
    currentRoles.keySet().forEach(name -> roles.putIfAbsent(name, "none"));
    listDifferences("", currentRoles, roles, changes);
    return new ProposalSummary(
        file.computeDigest().toHex(),
        proposal.configurationNumber(),
        Instant.ofEpochMilli(proposal.expiresAtMs()).toString(),
        epoch.getValidators().getQuorum(),
        changes);
  }

  private static Map<String, String> describeJar(ApplicationSpec application) {
    return Map.of("application", application.formatJar());
  }

  private static void describeObserverChange(
      ObserverChange change, Configuration current, List<String> lines) {
    String subject = NodeIds.formatSite(change.id());
    Member previous = current.findSite(change.id());
    Member description = change.description();
    if (description == null) {
      lines.add(
          "remove "
              + subject
              + (NodeIds.isStandby(change.id()) ? ", so that its primary site votes" : ""));
      return;
    }

    lines.add(
        "%s %s, which reads the whole log, with fingerprint %s"
            .formatted(
                previous == null ? "add" : "update",
                subject,
                MemberDescriptor.computeFingerprint(description).toHex()));
    listDifferences(
        "  ",
        previous == null ? Map.of() : describeMember(previous),
        describeMember(description),
        lines);
  }

  String formatText() {
    return "proposal %s%ncreates configuration %d, needs %d signatures and expires at %s%n%s"
        .formatted(digest, configurationNumber, quorum, expiresAt, String.join("\n", changes));
  }

  /** Text that a proposer chooses is quoted, so that it cannot imitate other lines. */
  private static String formatValue(Object value) {
    return PrintableText.escapeLine(Json.MAPPER.writeValueAsString(value));
  }

  private static Map<String, Object> describeMember(Member member) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", member.name());
    fields.put("region", member.region());
    fields.put("peer_address", member.peerAddress().toString());
    fields.put("client_address", member.clientAddress().toString());
    fields.put(
        "replica keys",
        Hash.compute(
                new Encoder().writeList(member.listReplicaKeys(), Encoder::writeBytes).toBytes())
            .toHex());
    GovernanceKey governanceKey = member.governanceKey();
    fields.put(
        "governance key",
        governanceKey == null ? "none" : Hash.compute(governanceKey.publicKey()).toHex());
    fields.put("client_keys", member.clientKeys().stream().map(Bytes::toHex).toList());
    Bytes encryptionKey = member.encryptionKey();
    fields.put("encryption_key", encryptionKey == null ? "none" : encryptionKey.toHex());
    fields.put("account_count", member.accountCount());
    fields.put("opening_balance", member.openingBalance());
    return fields;
  }

  private static void listDifferences(
      String indent, Map<String, ?> before, Map<String, ?> after, List<String> lines) {
    after.forEach(
        (name, value) -> {
          Object previous = before.get(name);
          if (!value.equals(previous)) {
            lines.add(
                indent
                    + name
                    + ": "
                    + (previous == null ? "" : formatValue(previous) + " -> ")
                    + formatValue(value));
          }
        });
  }
}
