package org.zinnia.tierlog.protocol.governance;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The file that a proposer sends to the other members.
 *
 * @param boundaries the encoded certificates that prove the configuration that the proposal
 *     changes, so that a signer needs no network
 */
public record ProposalFile(
    Hash clusterId,
    GovernanceProposal proposal,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Bytes> boundaries) {
  public static final JsonFormat<ProposalFile> FORMAT =
      new JsonFormat<>("proposal file", ProposalFile.class, 1, 64 << 20);

  /** Returns a digest of the signed bytes, which members compare outside tierlog. */
  public Hash computeDigest() {
    return Hash.compute(proposal.createMessage(clusterId));
  }
}
