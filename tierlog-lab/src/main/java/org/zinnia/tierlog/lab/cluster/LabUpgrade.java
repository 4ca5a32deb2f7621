package org.zinnia.tierlog.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Takes a running lab of an earlier release to this build's protocol version, without which no
 * gateway pays. It signs the governance records with the members' keys.
 */
public final class LabUpgrade {
  private LabUpgrade() {}

  /** Orders one record for each missing version, unless the lab lacks a quorum's approval keys. */
  public static void activateLatestVersion(LabDirectory lab, Consumer<String> progress)
      throws IOException {
    if (lab.getGenesis().protocolVersion() == ProtocolVersion.LATEST) {
      return;
    }
    try (LabClients clients = LabClients.open(lab, 1)) {
      EpochChain epochs = clients.getEpochs();
      Checks.checkState(
          BoundaryFetcher.fetchFromQuorum(epochs),
          "no quorum of the lab states its protocol version");
      while (epochs.getLatestEpoch().getConfiguration().version() < ProtocolVersion.LATEST) {
        Epoch epoch = epochs.getLatestEpoch();
        GovernanceProposal proposal = proposeNextVersion(epoch.getConfiguration());
        NavigableMap<Integer, Bytes> signatures = signProposal(lab, epoch, proposal);
        if (signatures.size() < epoch.getValidators().getQuorum()) {
          progress.accept(
              "the lab lacks a quorum's governance keys: run 'governance propose --protocol-version "
                  + proposal.protocolVersion()
                  + "' yourself");
          return;
        }
        try (TierlogClient client =
            clients.configureDirectClient(signatures.firstKey()).createStatusClient()) {
          client.submitGovernance(GovernanceRecord.assemble(epoch, proposal, signatures)).join();
        }
        progress.accept("activated protocol version " + proposal.protocolVersion());
      }
    }
  }

  /** The signatures never leave this process unused, so the proposal needs no expiry. */
  private static GovernanceProposal proposeNextVersion(Configuration current) {
    return new GovernanceProposal(
        current.number() + 1,
        Limits.MAX_COUNTER,
        List.of(),
        List.of(),
        current.committeeCount(),
        current.parameters(),
        current.version() + 1);
  }

  static NavigableMap<Integer, Bytes> signProposal(
      LabDirectory lab, Epoch epoch, GovernanceProposal proposal) throws IOException {
    NavigableMap<Integer, Bytes> signatures = new TreeMap<>();
    for (int member : lab.getMembers()) {
      Path file = KeyFile.Kind.VOTE.resolveFile(lab.getReplica(member).getKeyDirectory());
      Signer signer = epoch.getCrypto().bls().createSigner(KeyFile.read(file, KeyFile.Kind.VOTE));
      if (epoch.getValidators().contains(member)
          && signer.getPublicKey().equals(epoch.getMember(member).selectApprovalKey())) {
        signatures.put(member, signer.sign(proposal.createMessage(epoch.getClusterId())));
      }
    }
    return signatures;
  }
}
