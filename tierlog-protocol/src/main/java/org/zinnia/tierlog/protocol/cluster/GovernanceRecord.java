package org.zinnia.tierlog.protocol.cluster;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;

/**
 * A proposal that members have signed. The block that records it ends its epoch.
 *
 * @param signature the sum of their signatures, indexed like an order certificate's
 */
public record GovernanceRecord(GovernanceProposal proposal, AggregateSignature signature)
    implements ConfigurationChange {
  /**
   * Sums the signatures that members of {@code epoch} have made of {@code proposal}, without
   * verifying them.
   *
   * @throws IllegalArgumentException if a signer is not a voter, or a signature is malformed
   */
  public static GovernanceRecord assemble(
      Epoch epoch, GovernanceProposal proposal, Map<Integer, Bytes> signaturesByMember) {
    Checks.checkArgument(!signaturesByMember.isEmpty(), "the proposal has no signatures");
    signaturesByMember.keySet().forEach(epoch.getConfiguration()::checkVoter);
    AggregateSignature sum = epoch.getValidators().aggregate(signaturesByMember);
    if (sum == null) {
      throw new IllegalArgumentException(
          "a signature of the members " + signaturesByMember.keySet() + " is malformed");
    }
    return new GovernanceRecord(proposal, sum);
  }

  public static GovernanceRecord decode(Decoder decoder) {
    return new GovernanceRecord(
        GovernanceProposal.decode(decoder), AggregateSignature.decode(decoder));
  }

  /**
   * Returns whether the named signers, however few, signed the proposal with their approval keys in
   * {@code epoch}.
   */
  public boolean isSigned(Epoch epoch) {
    BlsScheme bls = epoch.getCrypto().bls();
    BlsScheme.KeySet keys =
        bls.createKeySet(
            epoch.getConfiguration().listVoters().stream()
                .map(id -> epoch.getMember(id).selectApprovalKey())
                .toList());
    Bytes message = proposal.createMessage(epoch.getClusterId());
    return bls.verify(
        List.of(new BlsScheme.Claim(keys, signature.signers(), message, signature.signature())));
  }

  @Override
  public @Nullable String findFault(Epoch epoch, long timestampMs) {
    try {
      epoch.getConfiguration().checkFollowedBy(proposal);
      Checks.checkArgument(
          timestampMs <= proposal.expiresAtMs(),
          "the proposal expired at %s",
          Instant.ofEpochMilli(proposal.expiresAtMs()));
      int signerCount = signature.signers().cardinality();
      int quorum = epoch.getValidators().getQuorum();
      Checks.checkArgument(
          signerCount >= quorum,
          "the proposal has %d signatures, expected at least %d",
          signerCount,
          quorum);
      Checks.checkArgument(isSigned(epoch), "the signatures do not match the proposal");
      proposal.verify(epoch);
      return null;
    } catch (IllegalArgumentException e) {
      return String.valueOf(e.getMessage());
    }
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.write(proposal).write(signature);
  }
}
