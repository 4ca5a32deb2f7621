package org.zinnia.tierlog.protocol.cluster;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** The first epoch of a cluster together with all its private keys, so a test can sign anything. */
public final class SigningCluster {
  private static final int ROUND_TRIP_MS = 100;

  private final ObservedBlsScheme bls = new ObservedBlsScheme();
  private final List<Signer> voteSigners;
  private final List<Signer> ed25519Signers;
  private final Epoch epoch;
  private long payloadCount;

  public SigningCluster(int memberCount, int committeeCount) {
    this(memberCount, committeeCount, Limits.MAX_COUNTER);
  }

  public SigningCluster(int memberCount, int committeeCount, long epochDurationMs) {
    this(memberCount, committeeCount, epochDurationMs, List.of("east"), ProtocolVersion.LATEST);
  }

  /** Deals the members to {@code regions} in turn. */
  public SigningCluster(int memberCount, int committeeCount, List<String> regions) {
    this(memberCount, committeeCount, Limits.MAX_COUNTER, regions, ProtocolVersion.LATEST);
  }

  private SigningCluster(
      int memberCount,
      int committeeCount,
      long epochDurationMs,
      List<String> regions,
      int version) {
    Ed25519Scheme ed25519 = SampleCluster.CRYPTO.ed25519();
    voteSigners =
        IntStream.range(0, memberCount).mapToObj(SampleCluster::createVoteSigner).toList();
    ed25519Signers =
        IntStream.range(0, memberCount)
            .mapToObj(id -> ed25519.createSigner(createHash(id).toBytes()))
            .toList();
    Genesis genesis =
        new Genesis(
            "test",
            createHash(-1),
            committeeCount,
            Parameters.derive(ROUND_TRIP_MS, 2, committeeCount)
                .withEpochDurationMs(epochDurationMs),
            IntStream.range(0, memberCount)
                .mapToObj(id -> createMember(id, regions.get(id % regions.size())))
                .toList(),
            version);
    epoch = Epoch.createFirst(genesis, new Crypto(bls, ed25519));
  }

  /** Creates a cluster with one committee, at the protocol version {@code version}. */
  public static SigningCluster createAtVersion(int memberCount, int version) {
    return new SigningCluster(memberCount, 1, Limits.MAX_COUNTER, List.of("east"), version);
  }

  public static Hash createHash(long value) {
    return SampleCluster.createHash(value);
  }

  public Epoch getEpoch() {
    return epoch;
  }

  public ObservedBlsScheme getBls() {
    return bls;
  }

  public Signer getVoteSigner(int member) {
    return voteSigners.get(member);
  }

  /** Returns the signer of both the member's reply key and its only client key. */
  public Signer getEd25519Signer(int member) {
    return ed25519Signers.get(member);
  }

  public Bytes sign(int member, Statement statement) {
    return getVoteSigner(member).sign(epoch.getValidators().createMessage(statement));
  }

  /** Returns the sum of the signatures of {@code signers}, who are in {@code validators}. */
  public AggregateSignature signAll(
      ValidatorSet validators, Statement statement, List<Integer> signers) {
    Map<Integer, Bytes> shares = new HashMap<>();
    signers.forEach(member -> shares.put(member, sign(member, statement)));
    return validators.aggregate(shares);
  }

  /** Certifies a statement of the first epoch with the first quorum of its engine's validators. */
  public QuorumCertificate certify(VoteStatement statement) {
    EngineId engine = statement.engine();
    ValidatorSet validators =
        engine.isTopLayer() ? epoch.getValidators() : epoch.getCommittees().get(engine.lane());
    return new QuorumCertificate(
        statement,
        signAll(validators, statement, validators.getMembers().subList(0, validators.getQuorum())));
  }

  /** Returns a certificate that commits {@code proposal}, as one for a child of it would. */
  public QuorumCertificate certifyCommit(Proposal proposal) {
    ProposalRef child =
        new ProposalRef(proposal.getHeight() + 1, Hash.compute(proposal.getRef().toBytes()));
    return certify(
        new VoteStatement(proposal.getEngine(), proposal.getView(), child, proposal.getRef()));
  }

  /** Returns a payload of the engine's type that differs from every other, and has no body. */
  public Payload createPayload(EngineId engine) {
    Hash hash = createHash(++payloadCount);
    return engine.isTopLayer()
        ? new Block(List.of(), new Checkpoint(0, 0, 0, 0, hash, 0, Hash.ZERO, null), null)
        : new Batch(hash, 1);
  }

  /** Returns a proposal of the lane's first view, whose justify is the genesis certificate. */
  public Proposal createBatch(int lane, ProposalRef parent, Payload payload) {
    QuorumCertificate genesis = epoch.getCommittees().get(lane).getGenesisCertificate();
    return new Proposal(View.FIRST, parent, genesis, List.of(), payload);
  }

  public ProposalRef getLaneGenesis(int lane) {
    return epoch.getCommittees().get(lane).getGenesisCertificate().getProposal();
  }

  public VerifiedBundle createBundle(
      StreamId stream, long firstSequence, int instructionCount, int instructionBytes) {
    List<Bytes> instructions =
        Collections.nCopies(instructionCount, Bytes.wrap(new byte[instructionBytes]));
    return VerifiedBundle.verify(
        signBundle(stream.member(), stream, firstSequence, instructions), epoch);
  }

  /** Returns a bundle that is unauthorised unless {@code signer} is the stream's member. */
  public Bundle signBundle(
      int signer, StreamId stream, long firstSequence, List<Bytes> instructions) {
    BundleHeader header = Bundle.createHeader(epoch, stream, firstSequence, instructions);
    Bytes signature = getEd25519Signer(signer).sign(header.createMessage(epoch.getClusterId()));
    return Bundle.assemble(header, 0, signature, instructions);
  }

  private Member createMember(int id, String region) {
    Bytes ed25519Key = getEd25519Signer(id).getPublicKey();
    return new Member(
        "bank-" + id,
        region,
        new Address("127.0.0.1", 1000 + id),
        new Address("127.0.0.1", 3000 + id),
        getVoteSigner(id).getPublicKey(),
        AggregateSignature.NONE.signature(),
        ed25519Key,
        createHash(-2 - id).toBytes(),
        List.of(ed25519Key),
        1,
        0);
  }
}
