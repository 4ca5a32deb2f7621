package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
import org.zinnia.tierlog.protocol.governance.GovernanceRecord;
import org.zinnia.tierlog.protocol.governance.MemberChange;

/** The replicas that run one engine, with their leader schedule and keys. Thread-safe. */
public final class ValidatorSet {
  private final EngineId engine;
  private final Hash clusterId;
  private final Hash seed;
  private final List<Integer> members;

  /** The members that may lead: those that are not barred, or all if every one is. */
  private final List<Integer> eligibleLeaders;

  /** The candidates of the first rounds, by round. */
  private final List<List<Integer>> firstCandidates;

  private final int[] indexByMember;
  private final BlsScheme bls;
  private final BlsScheme.KeySet keys;
  private final QuorumCertificate genesisCertificate;

  /** The most recently used schedule; a shuffle costs a hash per validator. */
  private volatile Schedule schedule = new Schedule(-1, List.of());

  private record Schedule(long round, List<Integer> candidates) {}

  /** Creates a set whose first two rounds are not led by {@code busyMembers}, which lead tier 2. */
  ValidatorSet(
      Epoch epoch,
      EngineId engine,
      List<Integer> members,
      ProposalRef genesis,
      List<Integer> busyMembers) {
    this.engine = engine;
    this.clusterId = epoch.getClusterId();
    this.seed = epoch.getSeed();
    this.members = members;
    List<Integer> unbarred =
        members.stream().filter(member -> !epoch.getBarredMembers().contains(member)).toList();
    this.eligibleLeaders = unbarred.isEmpty() ? members : unbarred;
    List<Integer> first = orderCandidates(epoch, 0, busyMembers);
    List<Integer> used = Stream.concat(busyMembers.stream(), Stream.of(first.getFirst())).toList();
    this.firstCandidates = List.of(first, orderCandidates(epoch, 1, used));
    this.indexByMember = new int[epoch.getMembers().size()];
    Arrays.fill(indexByMember, -1);
    for (int index = 0; index < members.size(); index++) {
      indexByMember[members.get(index)] = index;
    }
    this.bls = epoch.getCrypto().bls();
    this.keys =
        bls.createKeySet(members.stream().map(id -> epoch.getMember(id).voteKey()).toList());
    this.genesisCertificate =
        new QuorumCertificate(
            new VoteStatement(engine, View.FIRST, genesis, null), AggregateSignature.NONE);
  }

  /**
   * An epoch's first leaders normally stay, and a cluster's start often costs one round. So the
   * first candidate of two rounds is from the region that is nearest to a quorum. All others are
   * uniform, so that a faulty or lost region costs no more than that.
   */
  private List<Integer> orderCandidates(Epoch epoch, long round, List<Integer> busyMembers) {
    String region = epoch.getParameters().leaderRegion();
    GovernanceRecord record = epoch.getStartCheckpoint().getGovernanceRecord();
    // A replica that the record has added or changed is still catching up or reconnecting.
    List<Integer> changedMembers =
        record == null
            ? List.of()
            : record.proposal().changedMembers().stream().map(MemberChange::id).toList();
    Comparator<Integer> changedLast = Comparator.comparing(changedMembers::contains);
    List<Integer> candidates = new ArrayList<>(shuffleCandidates(round));
    candidates.sort(changedLast);
    Integer leader =
        Collections.min(
            candidates,
            changedLast
                .thenComparing(busyMembers::contains)
                .thenComparing(
                    member -> !epoch.getConfiguration().getMember(member).region().equals(region)));
    candidates.removeIf(leader::equals);
    candidates.addFirst(leader);
    return List.copyOf(candidates);
  }

  private List<Integer> shuffleCandidates(long round) {
    return Shuffle.shuffleMembers(eligibleLeaders, seed, out -> out.write(engine).writeLong(round));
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

  /** Returns the members that may lead {@code round}, in the order of their candidacy. */
  public List<Integer> getCandidates(long round) {
    if (round < firstCandidates.size()) {
      return firstCandidates.get((int) round);
    }
    Schedule cached = schedule;
    if (cached.round() != round) {
      cached = new Schedule(round, shuffleCandidates(round));
      schedule = cached;
    }
    return cached.candidates();
  }

  /** Returns the leader of {@code view}, or -1 if this set has no such candidate. */
  public int getLeader(View view) {
    return view.candidate() < eligibleLeaders.size()
        ? getCandidates(view.round()).get(view.candidate())
        : -1;
  }

  /** Returns the bytes that a validator signs for {@code statement}. */
  public Bytes createMessage(Statement statement) {
    return statement.getDomain().createMessage(clusterId, statement);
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
