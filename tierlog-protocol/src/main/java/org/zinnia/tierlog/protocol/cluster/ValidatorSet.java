package org.zinnia.tierlog.protocol.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The replicas that run one engine, with their leader schedule and keys. Thread-safe. */
public final class ValidatorSet {
  private final EngineId engine;
  private final Hash clusterId;
  private final Hash voteContext;
  private final int version;

  private final List<Integer> members;

  private final LeaderSchedule schedule;

  private final int[] indexByMember;
  private final BlsScheme bls;
  private final BlsScheme.KeySet keys;
  private final QuorumCertificate genesisCertificate;

  /** Creates a set whose first two rounds are not led by {@code busyMembers}, which lead tier 2. */
  ValidatorSet(
      Epoch epoch,
      EngineId engine,
      List<Integer> members,
      ProposalRef genesis,
      List<Integer> busyMembers) {
    this.engine = engine;
    this.clusterId = epoch.getClusterId();
    this.voteContext = epoch.getVoteContext();
    this.version = epoch.getConfiguration().version();

    this.members = members;
    this.schedule = new LeaderSchedule(epoch, engine, members, busyMembers);
    this.indexByMember = new int[epoch.getConfiguration().memberships().size()];
    Arrays.fill(indexByMember, -1);
    for (int index = 0; index < members.size(); index++) {
      indexByMember[members.get(index)] = index;
    }
    this.bls = epoch.getCrypto().bls();
    this.keys =
        bls.createKeySet(members.stream().map(id -> epoch.getMember(id).voteKey()).toList());
    this.genesisCertificate =
        new QuorumCertificate(
            new VoteStatement(engine, epoch.getTerm().getFirstView(), genesis, null),
            AggregateSignature.NONE);
  }

  public EngineId getEngine() {
    return engine;
  }

  /** Returns the member ids, in the order of signer bitmaps and committee slots. */
  public List<Integer> getMembers() {
    return members;
  }

  public int getSize() {
    return members.size();
  }

  public int getQuorum() {
    return Quorums.getQuorum(getSize());
  }

  /** Returns how many timeout votes end a round that has a commit certificate. */
  public int getEarlyTimeoutThreshold() {
    return version >= ProtocolVersion.MAJORITY_TIMEOUTS ? getSize() / 2 + 1 : getQuorum();
  }

  /** Returns the member's index in this set, or -1. */
  public int getIndex(int member) {
    return member >= 0 && member < indexByMember.length ? indexByMember[member] : -1;
  }

  public boolean contains(int member) {
    return getIndex(member) >= 0;
  }

  /** Returns the unsigned certificate of the proposal that this engine's chain starts from. */
  public QuorumCertificate getGenesisCertificate() {
    return genesisCertificate;
  }

  public View getFirstView() {
    return genesisCertificate.getView();
  }

  /** Returns whether {@code view} is of an earlier term, and so of a log that a plan discarded. */
  public boolean isDiscarded(View view) {
    return view.round() < getFirstView().round();
  }

  /** Returns the members that may lead {@code round}, in the order of their candidacy. */
  public List<Integer> getCandidates(long round) {
    return schedule.getCandidates(round);
  }

  public int getCandidateCount() {
    return schedule.getCandidateCount();
  }

  /** Returns the leader of {@code view}, or -1 if this set has no such candidate. */
  public int getLeader(View view) {
    return schedule.getLeader(view);
  }

  /** Returns the member whose turn as candidate 0 follows that of {@code leader}. */
  public int getSuccessor(int leader) {
    return schedule.getSuccessor(leader);
  }

  /** Returns 0 for a member of the leader region, and more for a member of a smaller region. */
  public int getRegionRank(int member) {
    return schedule.getRegionRank(member);
  }

  /**
   * Returns whether {@code member} is so much better placed that it should replace {@code leader}.
   */
  public boolean isPreferredLeader(int member, int leader) {
    return schedule.isPreferredLeader(member, leader);
  }

  /** Returns the bytes that a validator signs for {@code statement}. */
  public Bytes createMessage(Statement statement) {
    Hash context = statement instanceof VoteStatement ? voteContext : clusterId;
    return statement.getDomain().createMessage(context, statement);
  }

  /** Sums signatures without verifying them. Returns null if any is malformed. */
  public @Nullable AggregateSignature aggregate(Map<Integer, Bytes> signaturesByMember) {
    Bytes sum = bls.aggregate(List.copyOf(signaturesByMember.values()));
    BitSet signers = new BitSet(getSize());
    signaturesByMember.keySet().forEach(member -> signers.set(getIndex(member)));
    return sum == null ? null : new AggregateSignature(signers, sum);
  }

  /** Returns whether the named signers, however few, signed {@code statement}. */
  public boolean verifySignature(Statement statement, AggregateSignature signature) {
    return verifySignature(createMessage(statement), signature);
  }

  /** Returns whether the named signers, however few, signed {@code message}. */
  public boolean verifySignature(Bytes message, AggregateSignature signature) {
    return bls.verify(
        List.of(new BlsScheme.Claim(keys, signature.signers(), message, signature.signature())));
  }

  /** Returns whether a quorum of this set signed the certificate's statement, for this engine. */
  public boolean verifyCertificate(Certificate certificate) {
    return certificate.equals(genesisCertificate)
        || (claimsQuorum(certificate)
            && verifySignature(certificate.statement(), certificate.signature()));
  }

  public boolean hasSigned(int member, Certificate certificate) {
    return contains(member) && certificate.signature().signers().get(getIndex(member));
  }

  boolean claimsQuorum(Certificate certificate) {
    if (certificate instanceof QuorumCertificate votes && isDiscarded(votes.getView())) {
      return false;
    }
    BitSet signers = certificate.signature().signers();
    return certificate.statement().engine().equals(engine)
        && signers.length() <= getSize()
        && signers.cardinality() >= getQuorum();
  }

  BlsScheme.Claim createClaim(Statement statement, AggregateSignature signature) {
    return new BlsScheme.Claim(
        keys, signature.signers(), createMessage(statement), signature.signature());
  }
}
