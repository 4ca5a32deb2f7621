package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Bug 1053: a record replaces the keys of a running replica that has only its earlier ones. */
class MissingNextKeysTest {
  private static final int MEMBER_COUNT = 4;
  private static final int REPLACED = 3;

  private record EarlierKeyring(ReplicaKeys keys) implements Keyring {
    @Override
    public int member() {
      return keys.member();
    }

    @Override
    public ReplicaKeys selectKeys(Configuration configuration) {
      return keys;
    }

    @Override
    public boolean hasKeys(Member description) {
      return description.voteKey().equals(keys.voteSigner().getPublicKey());
    }
  }

  private final SigningCluster keys = new SigningCluster(MEMBER_COUNT, 1);

  @Test
  void aReplicaSignsNoVoteInAnEpochWhoseKeysItLacks() {
    LockstepCluster cluster = new LockstepCluster(keys, EarlierKeyring::new);
    MessageReader reader = new MessageReader(new EpochChain(keys.getEpoch()));
    Set<Integer> laterVoters = new HashSet<>();
    cluster.dropPackets(
        packet -> {
          if (!(reader.readMessage(packet.frame()).getMessage() instanceof PeerMessage.Scoped sent)
              || sent.engine().epoch() == 0) {
            return false;
          }
          if (sent instanceof PeerMessage.Agreement(EngineMessage.Vote _)) {
            laterVoters.add(packet.sender());
          }
          // As the transport does, since the record has revoked that replica's certificate.
          return packet.sender() == REPLACED;
        });
    cluster.runFor(1000, _ -> {});

    cluster.getReplica(0).submitGovernance(signRotation(), fault -> assertThat(fault).isEmpty());
    cluster.runFor(10_000, _ -> {});

    assertThat(cluster.getReplica(REPLACED).getEpoch().getNumber()).isOne();
    assertThat(laterVoters).isNotEmpty().doesNotContain(REPLACED);
  }

  private GovernanceRecord signRotation() {
    Epoch epoch = keys.getEpoch();
    Member old = epoch.getMember(REPLACED);
    Bytes secret = SigningCluster.createHash(99).toBytes();
    Member rotated =
        new Member(
            old.name(),
            old.region(),
            old.peerAddress(),
            old.clientAddress(),
            epoch.getCrypto().bls().createSigner(secret).getPublicKey(),
            epoch.getCrypto().bls().provePossession(secret),
            epoch.getCrypto().ed25519().createSigner(secret).getPublicKey(),
            secret,
            old.clientKeys(),
            old.accountCount(),
            old.openingBalance());
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            Limits.MAX_COUNTER,
            List.of(new MemberChange(REPLACED, rotated)),
            List.of(),
            1,
            epoch.getConfiguration().parameters());
    Map<Integer, Bytes> signatures = new HashMap<>();
    for (int member = 0; member < MEMBER_COUNT; member++) {
      signatures.put(
          member, keys.getVoteSigner(member).sign(proposal.createMessage(epoch.getClusterId())));
    }
    return GovernanceRecord.assemble(epoch, proposal, signatures);
  }
}
