package org.zinnia.tierlog.lab.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.BlstScheme;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Proposal;

/** The proposals of one engine whose first leader never fails, each certified at once. */
final class ScriptedChain {
  private final ValidatorSet validators;
  private final BitSet signers = new BitSet();
  private final Signer quorumSigner;
  private final AtomicReference<@Nullable Nonce> requestedNonce = new AtomicReference<>();
  private QuorumCertificate highest;

  /** The quorum that signs leaves out {@code measuredMember}. */
  ScriptedChain(LabDirectory lab, ValidatorSet validators, int measuredMember) throws IOException {
    this.validators = validators;
    this.highest = validators.getGenesisCertificate();
    List<Bytes> secrets = new ArrayList<>();
    for (int member : validators.getMembers()) {
      if (member != measuredMember && secrets.size() < validators.getQuorum()) {
        signers.set(validators.getIndex(member));
        Path keyFile = KeyFile.Kind.VOTE.resolveFile(lab.getReplica(member).getKeyDirectory());
        secrets.add(KeyFile.read(keyFile, KeyFile.Kind.VOTE));
      }
    }
    this.quorumSigner = BlstScheme.createAggregateSigner(secrets);
  }

  /** Has the next proposal carry a recovery nonce. Any thread may call it. */
  void requestNonce(Nonce nonce) {
    requestedNonce.set(nonce);
  }

  Proposal appendProposal(Payload payload) {
    Nonce nonce = requestedNonce.getAndSet(null);
    Proposal proposal =
        new Proposal(
            View.FIRST,
            highest.getProposal(),
            highest,
            nonce == null ? List.of() : List.of(nonce),
            payload);
    VoteStatement statement = proposal.createVoteStatement();
    Bytes signature = quorumSigner.sign(validators.createMessage(statement));
    highest = new QuorumCertificate(statement, new AggregateSignature(signers, signature));
    return proposal;
  }
}
