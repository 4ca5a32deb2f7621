package org.zinnia.tierlog.lab.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.LabClients;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.MemberDescriptorFile;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.config.KeyChange;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;
import org.zinnia.tierlog.server.config.ReplicaKeyring;

/**
 * Replaces one member's replica keys by the procedure of docs/reference/governance.md, with the
 * signatures of the lab's other members.
 */
final class KeyRotation {
  private static final Duration PROPOSAL_LIFETIME = Duration.ofMinutes(10);

  private KeyRotation() {}

  /**
   * Returns once the new keys are in effect, and have replaced the old ones in the member's key
   * directory. Rotations take turns, since each changes the configuration that the next one is
   * signed for.
   */
  static synchronized void rotateKeys(LabDirectory lab, int member) throws IOException {
    Path current = lab.getReplica(member).getKeyDirectory();
    Path next = ReplicaKeyring.resolveNextDirectory(current);
    try (LabClients clients = LabClients.open(lab, 1)) {
      EpochChain epochs = clients.getEpochs();
      if (!BoundaryFetcher.fetchLatest(epochs)) {
        throw new IOException(
            "no replica answers, so the keys of member " + member + " cannot be rotated");
      }
      Epoch epoch = epochs.getLatestEpoch();
      Member rotated =
          Files.exists(next)
              ? MemberDescriptorFile.read(
                      KeyGenerator.resolveDescriptorFile(next), epoch.getCrypto().bls())
                  .member()
              : KeyGenerator.updateMember(
                  current,
                  MemberProfile.copyOf(epoch.getMember(member)),
                  Set.of(KeyChange.ROTATE_REPLICA_KEYS),
                  next,
                  epoch.getCrypto());
      // An interrupted rotation has left its keys behind, and may have taken effect.
      if (!rotated.equals(epoch.getMember(member))) {
        GovernanceRecord record = signRecord(lab, epoch, new MemberChange(member, rotated));
        clients.configureDirectClient(member).createStatusClient().submitGovernance(record).join();
      }
    }
    FileTrees.deleteTree(current);
    Files.move(next, current);
  }

  private static GovernanceRecord signRecord(LabDirectory lab, Epoch epoch, MemberChange change)
      throws IOException {
    GovernanceProposal proposal =
        new GovernanceProposal(
            epoch.getConfiguration().number() + 1,
            System.currentTimeMillis() + PROPOSAL_LIFETIME.toMillis(),
            List.of(change),
            List.of(),
            epoch.getLaneCount(),
            epoch.getParameters());
    Bytes message = proposal.createMessage(epoch.getClusterId());
    Map<Integer, Bytes> signatures = new HashMap<>();
    for (int signer : lab.getMembers()) {
      Path file = KeyFile.Kind.VOTE.resolveFile(lab.getReplica(signer).getKeyDirectory());
      Signer key = epoch.getCrypto().bls().createSigner(KeyFile.read(file, KeyFile.Kind.VOTE));
      if (epoch.getConfiguration().isActive(signer)
          && key.getPublicKey().equals(epoch.getMember(signer).voteKey())) {
        signatures.put(signer, key.sign(message));
      }
    }
    return GovernanceRecord.assemble(epoch, proposal, signatures);
  }
}
