package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** A period with one configuration and one committee assignment. Immutable and thread-safe. */
public final class Epoch {
  private final Genesis genesis;
  private final Hash clusterId;
  private final Crypto crypto;
  private final long number;
  private final Hash seed;
  private final Term term;
  private final Checkpoint startCheckpoint;
  private final Configuration configuration;

  /** The cluster id, hashed with each proposal up to the one that activates bound records. */
  private final Hash recordChainDigest;

  private final Set<Integer> barredMembers;
  private final @Nullable String defaultCurrency;
  private final Parameters parameters;
  private final Timing timing;

  /** Computed on first use: following many epochs needs the committees of few of them. */
  private volatile @Nullable Assignment assignment;

  private record Assignment(
      ValidatorSet validators, List<ValidatorSet> committees, List<Integer> lanesByMember) {}

  private Epoch(
      Genesis genesis,
      Hash clusterId,
      Crypto crypto,
      Checkpoint start,
      Configuration configuration,
      Hash recordChainDigest,
      Set<Integer> barredMembers,
      @Nullable String earlierDefaultCurrency) {
    NextEpoch transition = start.nextEpoch();
    this.genesis = genesis;
    this.clusterId = clusterId;
    this.crypto = crypto;
    this.number = transition == null ? 0 : start.epoch() + 1;
    this.seed = transition == null ? genesis.seed() : transition.seed();
    this.term = transition == null ? Term.FIRST : transition.getTerm();
    this.startCheckpoint = start;
    this.configuration = configuration;
    this.recordChainDigest = recordChainDigest;
    this.barredMembers = Set.copyOf(barredMembers);
    this.defaultCurrency =
        earlierDefaultCurrency != null
            ? earlierDefaultCurrency
            : configuration.application().findDefaultCurrency();
    this.parameters = configuration.computeEffectiveParameters();
    this.timing = Timing.derive(parameters);
  }

  public static Epoch createFirst(Genesis genesis, Crypto crypto) {
    Hash clusterId = genesis.computeClusterId();
    return new Epoch(
        genesis,
        clusterId,
        crypto,
        Checkpoint.GENESIS,
        Configuration.createFirst(genesis),
        clusterId,
        Set.of(),
        null);
  }

  /**
   * Returns the epoch that starts at {@code boundary}, a checkpoint that the caller has verified.
   */
  public Epoch createNext(Checkpoint boundary) {
    NextEpoch transition = boundary.nextEpoch();
    if (transition == null || boundary.epoch() != number) {
      throw new IllegalArgumentException(boundary + " is not the boundary of epoch " + number);
    }
    Configuration next = configuration.applyCheckpoint(boundary);
    Set<Integer> barred = new HashSet<>(barredMembers);
    barred.addAll(transition.doubleSigners());
    // A site switch changes the vote key too, but a member must not lift its own bar.
    if (!boundary.listProposals().isEmpty()) {
      barred.removeIf(
          member ->
              !next.isActive(member)
                  || !next.getMember(member).voteKey().equals(getMember(member).voteKey()));
    }
    return new Epoch(
        genesis,
        clusterId,
        crypto,
        boundary,
        next,
        extendRecordChain(boundary),
        barred,
        defaultCurrency);
  }

  /**
   * Only proposals count, so a recovery plan that carries them, or a record with other signers,
   * gives the same digest.
   */
  private Hash extendRecordChain(Checkpoint boundary) {
    Hash digest = recordChainDigest;
    int version = configuration.version();
    for (GovernanceProposal proposal : boundary.listProposals()) {
      if (version < ProtocolVersion.BOUND_RECORDS) {
        Hash previous = digest;
        digest = Domain.RECORD_CHAIN.computeHash(out -> out.write(previous).write(proposal));
        version = Objects.requireNonNullElse(proposal.protocolVersion(), version);
      }
    }
    return digest;
  }

  /**
   * Returns an epoch with the committees and leaders that {@code nextSeed} gives if nothing else
   * changes. It has no real boundary, so it cannot verify certificates.
   */
  public Epoch predictNext(Hash nextSeed) {
    return predictNext(nextSeed, null);
  }

  Epoch predictNext(Hash nextSeed, @Nullable ConfigurationChange change) {
    return createNext(
        new Checkpoint(
            number,
            startCheckpoint.height() + 1,
            0,
            0,
            Hash.ZERO,
            0,
            Hash.ZERO,
            new NextEpoch(nextSeed, List.of(), change)));
  }

  /** Returns an equal epoch that does not retain this one's committees and parsed keys. */
  public Epoch copyWithoutAssignment() {
    return new Epoch(
        genesis,
        clusterId,
        crypto,
        startCheckpoint,
        configuration,
        recordChainDigest,
        barredMembers,
        defaultCurrency);
  }

  private Assignment getAssignment() {
    Assignment known = assignment;
    return known == null ? computeAssignment() : known;
  }

  private synchronized Assignment computeAssignment() {
    Assignment known = assignment;
    if (known == null) {
      Integer[] lanesByMember = new Integer[configuration.memberships().size()];
      Arrays.setAll(lanesByMember, this::getDefaultLane);
      ValidatorSet validators =
          createValidatorSet(
              EngineId.TOP_LAYER, configuration.listVoters(), startCheckpoint.height(), List.of());
      List<Integer> topLayerLeaders =
          List.of(validators.getLeader(View.FIRST), validators.getLeader(new View(1, 0)));
      List<ValidatorSet> committees = new ArrayList<>();
      for (List<Integer> members : CommitteeAssignment.assignCommittees(configuration, seed)) {
        members.forEach(member -> lanesByMember[member] = committees.size());
        committees.add(createValidatorSet(committees.size(), members, 0, topLayerLeaders));
      }
      known = new Assignment(validators, List.copyOf(committees), List.of(lanesByMember));
      assignment = known;
    }
    return known;
  }

  private ValidatorSet createValidatorSet(
      int lane, List<Integer> members, long startHeight, List<Integer> busyMembers) {
    EngineId engine = new EngineId(number, lane);
    Hash hash =
        Domain.EPOCH_GENESIS.computeHash(
            out -> out.write(clusterId).write(engine).write(startCheckpoint));
    return new ValidatorSet(this, engine, members, new ProposalRef(startHeight, hash), busyMembers);
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public Hash getClusterId() {
    return clusterId;
  }

  /**
   * Returns what a vote signs in place of the cluster id. A recovery plan of release 0.2.0 started
   * no term, so nothing else tells a record that it has discarded from the one with the same number
   * in the resumed log.
   *
   * <p>An upgrade to {@link ProtocolVersion#ENCRYPTED_RECORDS} changes it, which stops the clients
   * of earlier releases. They refuse only the genesis of a later version, and a gateway that
   * skipped an encrypted record would pay its key again.
   */
  public Hash getVoteContext() {
    Hash context = bindsRecords() ? recordChainDigest : clusterId;
    return genesis.protocolVersion() < ProtocolVersion.ENCRYPTED_RECORDS
            && configuration.version() >= ProtocolVersion.ENCRYPTED_RECORDS
        ? Domain.UPGRADED_CLUSTER.computeHash(context)
        : context;
  }

  /** Returns whether this is the first epoch whose votes sign the earlier governance records. */
  public boolean startsBindingRecords() {
    return bindsRecords()
        && startCheckpoint.listProposals().stream()
            .map(GovernanceProposal::protocolVersion)
            .anyMatch(version -> version != null && version == ProtocolVersion.BOUND_RECORDS);
  }

  /**
   * Returns whether the boundaries that lead here may have a governance record that a recovery plan
   * without a term has discarded. No boundary that signs the earlier records is among them.
   */
  public boolean mayFollowDiscardedRecord() {
    return genesis.protocolVersion() < ProtocolVersion.PLAN_TERMS
        && (!bindsRecords() || startsBindingRecords());
  }

  private boolean bindsRecords() {
    return genesis.protocolVersion() < ProtocolVersion.PLAN_TERMS
        && configuration.version() >= ProtocolVersion.BOUND_RECORDS;
  }

  public Crypto getCrypto() {
    return crypto;
  }

  public long getNumber() {
    return number;
  }

  public Hash getSeed() {
    return seed;
  }

  public Term getTerm() {
    return term;
  }

  /** Returns the previous epoch's boundary checkpoint, or {@link Checkpoint#GENESIS}. */
  public Checkpoint getStartCheckpoint() {
    return startCheckpoint;
  }

  public Configuration getConfiguration() {
    return configuration;
  }

  /**
   * Returns the double signers of earlier epochs that still have the same vote key. They do not
   * lead.
   */
  public Set<Integer> getBarredMembers() {
    return barredMembers;
  }

  /**
   * Returns the first {@link ApplicationSpec#DEFAULT_CURRENCY} that the built-in ledger has had, or
   * null. The ledger keeps it in its state, also while a jar runs.
   */
  public @Nullable String getDefaultCurrency() {
    return defaultCurrency;
  }

  public Parameters getParameters() {
    return parameters;
  }

  public Timing getTiming() {
    return timing;
  }

  /** Returns all current and removed members, indexed by id. */
  public List<Member> getMembers() {
    return configuration.listMembers();
  }

  public Member getMember(int member) {
    return configuration.getMember(member);
  }

  /** Returns the validators of tier 2: all voters. */
  public ValidatorSet getValidators() {
    return getAssignment().validators();
  }

  /** Returns the committees, indexed by lane. */
  public List<ValidatorSet> getCommittees() {
    return getAssignment().committees();
  }

  /** Returns all committees in rotation, starting with the one that {@code member} belongs to. */
  public List<ValidatorSet> getCommitteesFrom(int member) {
    List<ValidatorSet> rotated = new ArrayList<>(getCommittees());
    Collections.rotate(rotated, -getLane(member));
    return rotated;
  }

  public int getLaneCount() {
    return configuration.committeeCount();
  }

  /**
   * Returns the lane of the committee that {@code member} belongs to, or an arbitrary one if it is
   * no voter in this epoch.
   */
  public int getLane(int member) {
    List<Integer> lanes = getAssignment().lanesByMember();
    return member >= 0 && member < lanes.size() ? lanes.get(member) : getDefaultLane(member);
  }

  private int getDefaultLane(int member) {
    return member % getLaneCount();
  }

  /** Verifies certificates of any of this epoch's lanes in one batched pairing check. */
  public boolean verifyLaneCertificates(Collection<QuorumCertificate> certificates) {
    List<ValidatorSet> committees = getCommittees();
    List<BlsScheme.Claim> claims = new ArrayList<>();
    for (QuorumCertificate certificate : certificates) {
      int lane = certificate.statement().engine().lane();
      if (lane < 0 || lane >= getLaneCount() || !committees.get(lane).claimsQuorum(certificate)) {
        return false;
      }
      claims.add(
          committees.get(lane).createClaim(certificate.statement(), certificate.signature()));
    }
    return claims.isEmpty() || crypto.bls().verify(claims);
  }
}
