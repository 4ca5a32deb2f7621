package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The file that a proposer sends to the other members. */
public record ProposalFile(Hash clusterId, GovernanceProposal proposal) {
  public static final JsonFormat<ProposalFile> FORMAT =
      new JsonFormat<>("proposal file", ProposalFile.class, 1, 1 << 20);

  /** Returns a digest of the signed bytes, which members compare outside tierlog. */
  public Hash computeDigest() {
    return Hash.compute(proposal.createMessage(clusterId));
  }
}
