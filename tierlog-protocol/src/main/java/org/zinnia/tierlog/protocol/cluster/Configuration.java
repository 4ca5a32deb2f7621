package org.zinnia.tierlog.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * What governance can change: the genesis with every {@link ConfigurationChange} so far applied to
 * it.
 *
 * @param number how many governance records have been applied. Promotions and member records do not
 *     count, so that they void no signed proposal.
 * @param version the {@link ProtocolVersion} in effect
 * @param memberships indexed by member id. A removed member keeps its entry, so ids are never
 *     reused.
 * @param unnamedJarSha256 the jar that ran last before {@link ProtocolVersion#BUNDLE_APPLICATIONS},
 *     or null if the ledger did, or nothing
 * @param unnamedTerm the term that a post or void means if it names none: the one in which {@link
 *     ProtocolVersion#RESERVATION_TERMS} was activated, or else 0
 */
public record Configuration(
    long number,
    int version,
    int committeeCount,
    Parameters parameters,
    List<Membership> memberships,
    ApplicationSpec application,
    ObserverRegistry observers,
    @Nullable Hash unnamedJarSha256,
    long unnamedTerm) {
  private static final long NAMED_LEDGER_ID = -1;

  public Configuration {
    long voterCount =
        memberships.stream().filter(entry -> entry.role() == Membership.Role.VOTER).count();
    Checks.checkRange("voting member count", voterCount, Limits.MIN_MEMBERS, Limits.MAX_MEMBERS);
    Checks.checkRange("committeeCount", committeeCount, 1, voterCount / Limits.MIN_MEMBERS);
    Checks.checkRange(
        "total accountCount",
        memberships.stream().mapToLong(entry -> entry.member().accountCount()).sum(),
        0,
        Limits.MAX_ACCOUNTS);
    Checks.checkArgument(
        version >= ProtocolVersion.GOVERNANCE_KEYS
            || memberships.stream().allMatch(entry -> entry.member().governanceKey() == null),
        "a governance key needs protocol version %d, but the configuration has version %d",
        ProtocolVersion.GOVERNANCE_KEYS,
        version);
    Checks.checkArgument(
        version >= ProtocolVersion.ENCRYPTION_KEYS
            || memberships.stream().allMatch(entry -> entry.member().encryptionKey() == null),
        "an encryption key needs protocol version %d, but the configuration has version %d",
        ProtocolVersion.ENCRYPTION_KEYS,
        version);
    Checks.checkArgument(
        version >= ProtocolVersion.APPLICATIONS || application.equals(ApplicationSpec.DEFAULT),
        "application settings need protocol version %d, but the configuration has version %d",
        ProtocolVersion.APPLICATIONS,
        version);
    Checks.checkArgument(
        version >= ProtocolVersion.RETENTION || parameters.retentionS() == null,
        "retention_s needs protocol version %d, but the configuration has version %d",
        ProtocolVersion.RETENTION,
        version);
    Checks.checkArgument(
        version >= ProtocolVersion.OBSERVERS || observers.descriptions().isEmpty(),
        "observers and secondary sites need protocol version %d, but the configuration has version %d",
        ProtocolVersion.OBSERVERS,
        version);
    memberships = List.copyOf(memberships);
  }

  /** Creates a configuration without observers. */
  public Configuration(
      long number,
      int version,
      int committeeCount,
      Parameters parameters,
      List<Membership> memberships,
      ApplicationSpec application) {
    this(
        number,
        version,
        committeeCount,
        parameters,
        memberships,
        application,
        ObserverRegistry.EMPTY,
        version < ProtocolVersion.BUNDLE_APPLICATIONS ? application.jarSha256() : null,
        0);
  }

  public static Configuration createFirst(Genesis genesis) {
    return new Configuration(
        0,
        genesis.protocolVersion(),
        genesis.committeeCount(),
        genesis.parameters(),
        genesis.members().stream()
            .map(member -> Membership.create(member, Membership.Role.VOTER))
            .toList(),
        Objects.requireNonNullElse(genesis.application(), ApplicationSpec.DEFAULT));
  }

  /**
   * Returns the configuration that follows {@code checkpoint}: this one, unless that changes it.
   */
  public Configuration applyCheckpoint(Checkpoint checkpoint) {
    return applyBoundaryChange(checkpoint.getConfigurationChange(), checkpoint);
  }

  /** Returns the configuration after {@code change}, which is all or part of {@code boundary}'s. */
  public Configuration applyBoundaryChange(
      @Nullable ConfigurationChange change, Checkpoint boundary) {
    Configuration next = applyChange(change, boundary.timestampMs());
    NextEpoch nextEpoch = boundary.nextEpoch();
    // A carried activation took effect in a discarded log, whose reservation ids this term reuses.
    if (version >= ProtocolVersion.RESERVATION_TERMS
        || next.version < ProtocolVersion.RESERVATION_TERMS
        || nextEpoch == null
        || nextEpoch.change() instanceof CarriedChanges) {
      return next;
    }
    return new Configuration(
        next.number,
        next.version,
        next.committeeCount,
        next.parameters,
        next.memberships,
        next.application,
        next.observers,
        next.unnamedJarSha256,
        nextEpoch.getTerm().number());
  }

  /** Returns the configuration after a block with {@code change} and {@code timestampMs}. */
  public Configuration applyChange(@Nullable ConfigurationChange change, long timestampMs) {
    return switch (change) {
      case null -> this;
      case GovernanceRecord record -> applyProposal(record.proposal());
      case Promotion promotion -> promoteLearner(promotion.member());
      case MemberRecordBatch batch -> {
        Configuration next = this;
        for (MemberRecord record : batch.records()) {
          next = next.applyMemberRecord(record, timestampMs);
        }
        yield next;
      }
      case CarriedChanges carried -> {
        Configuration next = this;
        for (ConfigurationChange part : carried.changes()) {
          next = next.applyChange(part, timestampMs);
        }
        yield next;
      }
    };
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code record} does not apply to this configuration.
   */
  Configuration applyMemberRecord(MemberRecord record, long timestampMs) {
    checkVoter(record.member());
    Member description = record.findDescription();
    if (description != null && record.action() instanceof ObserverChange change) {
      for (int id : listNodes()) {
        Checks.checkArgument(
            id == change.id()
                || canShareCertificate(id, change.id())
                || !getMember(id).tlsCertificate().equals(description.tlsCertificate()),
            "%s already has the observer's TLS certificate",
            NodeIds.formatNode(id));
      }
    }
    return new Configuration(
        number,
        version,
        committeeCount,
        parameters,
        memberships,
        application,
        observers.applyRecord(record, timestampMs, parameters),
        unnamedJarSha256,
        unnamedTerm);
  }

  /**
   * Nothing shows which member a certificate belongs to, so a liar that lists it first must not
   * exclude its owner. Such observers name their id when they connect.
   */
  private boolean canShareCertificate(int firstId, int secondId) {
    return version >= ProtocolVersion.SHARED_OBSERVER_CERTIFICATES
        && NodeIds.isMemberAuthorized(firstId)
        && NodeIds.isMemberAuthorized(secondId)
        && NodeIds.getOwner(firstId) != NodeIds.getOwner(secondId);
  }

  private Configuration promoteLearner(int id) {
    Checks.checkArgument(isLearner(id), "member %d is not a learner", id);
    List<Membership> next = new ArrayList<>(memberships);
    next.set(id, next.get(id).promoteToVoter());
    return new Configuration(
        number,
        version,
        committeeCount,
        parameters,
        next,
        application,
        observers,
        unnamedJarSha256,
        unnamedTerm);
  }

  /**
   * Returns the configuration after the block at {@code height}, given that this is the first one.
   */
  public Configuration advanceTo(long height, List<Checkpoint> boundaries) {
    Configuration configuration = this;
    for (Checkpoint boundary : boundaries) {
      if (boundary.height() <= height) {
        configuration = configuration.applyCheckpoint(boundary);
      }
    }
    return configuration;
  }

  /**
   * Returns the next configuration. It checks no key; see {@link GovernanceProposal#verify}.
   *
   * @throws IllegalArgumentException if {@code proposal} does not apply to this configuration
   */
  public Configuration applyProposal(GovernanceProposal proposal) {
    checkFollowedBy(proposal);
    Integer nextVersion = proposal.protocolVersion();
    Membership.Role firstRole = selectFirstRole(proposal);
    List<Membership> next = new ArrayList<>(memberships);
    for (MemberChange change : proposal.changedMembers()) {
      if (change.id() == next.size()) {
        next.add(Membership.create(change.member(), firstRole));
      } else {
        checkActive(change.id());
        Checks.checkArgument(
            !proposal.removedMembers().contains(change.id()),
            "member %d is both changed and removed",
            change.id());
        next.set(change.id(), next.get(change.id()).replaceMember(change.member()));
      }
    }
    for (ObserverChange change : proposal.listObserverChanges()) {
      if (NodeIds.isStandby(change.id())) {
        checkActive(NodeIds.getOwner(change.id()));
      }
    }
    for (int id : proposal.removedMembers()) {
      checkActive(id);
      next.set(id, next.get(id).deactivate());
    }

    Checks.checkArgument(
        nextVersion == null || nextVersion == version + 1,
        "the proposal sets protocol version %s, but the next one is %d",
        String.valueOf(nextVersion),
        version + 1);
    int resultingVersion = Objects.requireNonNullElse(nextVersion, version);
    ApplicationSpec nextApplication =
        Objects.requireNonNullElse(proposal.application(), application);
    return new Configuration(
        number + 1,
        resultingVersion,
        proposal.committeeCount(),
        proposal.parameters(),
        next,
        nextApplication,
        observers.applyProposal(
            proposal,
            /* refillsBuckets= */ version >= ProtocolVersion.RECORD_LIMIT_REFILL
                && proposal.parameters().epochDurationMs() != parameters.epochDurationMs()),
        resultingVersion < ProtocolVersion.BUNDLE_APPLICATIONS
            ? nextApplication.jarSha256()
            : unnamedJarSha256,
        unnamedTerm);
  }

  /** Returns the number by which a bundle names {@link #application}. */
  public long computeApplicationId() {
    return computeApplicationId(application);
  }

  /**
   * Returns the number by which a bundle names {@code spec}, whatever its settings. Bundles and
   * tokens from before {@link ProtocolVersion#BUNDLE_APPLICATIONS} name none, and keep their
   * meaning.
   */
  public long computeApplicationId(ApplicationSpec spec) {
    Hash jarSha256 = spec.jarSha256();
    if (Objects.equals(jarSha256, unnamedJarSha256)) {
      return ApplicationSpec.UNNAMED_ID;
    }
    return jarSha256 == null ? NAMED_LEDGER_ID : jarSha256.word0() == 0 ? 1 : jarSha256.word0();
  }

  /**
   * Returns the role of the members that {@code proposal} adds. Release 0.3.0 counted them as
   * voters when it ordered the record that activates learners, and release 0.4.0 then made them
   * learners. Where that left too few voters, no block followed under 0.4.0, and they vote.
   */
  private Membership.Role selectFirstRole(GovernanceProposal proposal) {
    if (version >= ProtocolVersion.LEARNERS) {
      return Membership.Role.LEARNER;
    }
    long remainingCount =
        listVoters().stream().filter(id -> !proposal.removedMembers().contains(id)).count();
    return Objects.requireNonNullElse(proposal.protocolVersion(), version)
                >= ProtocolVersion.LEARNERS
            && remainingCount >= (long) Limits.MIN_MEMBERS * proposal.committeeCount()
        ? Membership.Role.LEARNER
        : Membership.Role.VOTER;
  }

  /** Rejects a proposal that was made for another configuration. */
  public void checkFollowedBy(GovernanceProposal proposal) {
    Checks.checkArgument(
        proposal.configurationNumber() == number + 1,
        "the proposal creates configuration %d, but the next one is %d",
        proposal.configurationNumber(),
        number + 1);
  }

  /**
   * Returns the parameters that replicas and clients run with. They differ from {@link #parameters}
   * if an earlier release has recorded a time outside the limits that governance now enforces.
   */
  public Parameters computeEffectiveParameters() {
    return number == 0 ? parameters : ParameterLimits.clampToLimits(parameters);
  }

  /** Rejects an id that is unused, or whose member has been removed. */
  public void checkActive(int id) {
    Checks.checkRange("member", id, 0, memberships.size() - 1);
    Checks.checkArgument(isActive(id), "member %d has been removed", id);
  }

  /** Returns whether {@code id}, which may be any integer, names a current member. */
  public boolean isActive(int id) {
    return id >= 0 && id < memberships.size() && memberships.get(id).isActive();
  }

  /** Rejects an id whose signature counts toward no quorum. */
  public void checkVoter(int id) {
    checkActive(id);
    Checks.checkArgument(
        isVoter(id), "member %d is a learner, whose signature does not count yet", id);
  }

  public boolean isVoter(int id) {
    return isActive(id) && memberships.get(id).role() == Membership.Role.VOTER;
  }

  public boolean isLearner(int id) {
    return isActive(id) && memberships.get(id).role() == Membership.Role.LEARNER;
  }

  public boolean isRemoved(int id) {
    return id < memberships.size() && !isActive(id);
  }

  /**
   * Returns the description of an observer, or of a current or removed member. A member's has the
   * keys and addresses of its voting site, and its standby's those of the other site.
   */
  public Member getMember(int id) {
    int owner = NodeIds.getOwner(id);
    if ((id == owner || NodeIds.isStandby(id)) && observers.switchedMembers().contains(owner)) {
      Member primary = memberships.get(owner).member();
      return id == owner
          ? primary.moveToSite(Objects.requireNonNull(observers.findSecondarySite(owner)))
          : primary;
    }
    Member observer = observers.descriptions().get(id);
    return observer == null ? memberships.get(id).member() : observer;
  }

  /** Returns whether {@code id}, which may be any integer, names a current member or observer. */
  public boolean hasNode(int id) {
    return isActive(id) || observers.descriptions().containsKey(id);
  }

  /** Returns the ids of the current members and observers, in ascending order. */
  public List<Integer> listNodes() {
    return Stream.concat(listActiveMembers().stream(), observers.listIds().stream()).toList();
  }

  /**
   * Returns the id by which peers know a process. Its {@code siteId} never changes: that of a
   * primary site is its member's, and that of a secondary site or an observer is its {@link
   * ObserverChange#id}.
   */
  public int getNodeId(int siteId) {
    int owner = NodeIds.getOwner(siteId);
    if (!observers.switchedMembers().contains(owner) || NodeIds.isMemberAuthorized(siteId)) {
      return siteId;
    }
    return siteId == owner ? NodeIds.getStandbyId(owner) : owner;
  }

  /**
   * Returns the description of a site or an observer, whichever site votes, or null if it is not
   * listed.
   */
  public @Nullable Member findSite(int siteId) {
    return siteId < memberships.size()
        ? memberships.get(siteId).member()
        : observers.descriptions().get(siteId);
  }

  /** Returns the descriptions of all current and removed members, indexed by id. */
  public List<Member> listMembers() {
    return IntStream.range(0, memberships.size()).mapToObj(this::getMember).toList();
  }

  /** Returns the ids of the members that count toward quorums, in ascending order. */
  public List<Integer> listVoters() {
    return IntStream.range(0, memberships.size()).filter(this::isVoter).boxed().toList();
  }

  /** Returns the ids of the current members, learners included, in ascending order. */
  public List<Integer> listActiveMembers() {
    return IntStream.range(0, memberships.size()).filter(this::isActive).boxed().toList();
  }

  /** Returns a current member's client key, or null if it has none with that index. */
  public @Nullable Bytes findClientKey(int id, int keyIndex) {
    List<Bytes> slots = getClientKeySlots(id);
    return keyIndex < slots.size() && !slots.get(keyIndex).isEmpty() ? slots.get(keyIndex) : null;
  }

  /** Returns the index of a current member's client key, or -1. */
  public int findClientKeyIndex(int id, Bytes publicKey) {
    return getClientKeySlots(id).indexOf(publicKey);
  }

  /**
   * Returns whether the node is current here and in {@code other}, with the same replica keys and
   * peer address.
   */
  public boolean hasSameReplica(int id, Configuration other) {
    return hasNode(id) && other.hasNode(id) && isSameReplica(getMember(id), other.getMember(id));
  }

  private static boolean isSameReplica(Member first, @Nullable Member second) {
    return second != null
        && first.listReplicaKeys().equals(second.listReplicaKeys())
        && first.peerAddress().equals(second.peerAddress());
  }

  /** Compares both sites, so that no site switch can make a signed proposal invalid. */
  private boolean hasSameSites(int id, Configuration next) {
    Member secondary = observers.findSecondarySite(id);
    return next.isActive(id)
        && isSameReplica(memberships.get(id).member(), next.memberships.get(id).member())
        && (secondary == null || isSameReplica(secondary, next.observers.findSecondarySite(id)));
  }

  /** Returns the voters whose replicas run on unchanged in {@code next}. */
  public List<Integer> listContinuingMembers(Configuration next) {
    return listVoters().stream().filter(id -> hasSameSites(id, next)).toList();
  }

  /**
   * Returns how many continuing members the change to {@code next} needs. With this configuration's
   * quorum they can commit the boundary although a leaving replica has its only certificate. With
   * the next one they need not wait for a joining replica.
   */
  public int getTransitionQuorum(Configuration next) {
    return Quorums.getQuorum(Math.max(listVoters().size(), next.listVoters().size()));
  }

  /**
   * Rejects a change to {@code next} that promotions could leave below its transition quorum. The
   * worst case promotes exactly the learners that do not continue, since any other also adds a
   * continuing member.
   */
  public void checkValidAfterPromotions(Configuration next) {
    List<Integer> changedLearners =
        listActiveMembers().stream()
            .filter(id -> isLearner(id) && !hasSameSites(id, next))
            .toList();
    int continuingCount = listContinuingMembers(next).size();
    int quorum = Quorums.getQuorum(listVoters().size() + changedLearners.size());
    Checks.checkArgument(
        continuingCount >= quorum,
        "only %d replicas keep their keys and peer address, expected %d, a quorum after the promotion of learners %s: split the proposal",
        continuingCount,
        quorum,
        changedLearners);
  }

  /**
   * An observer's keys sign only tokens, since no bundle can name its id. The first is its reply
   * key, with which the process itself calls replicas. A standby's readers use its member's keys.
   */
  private List<Bytes> getClientKeySlots(int id) {
    if (NodeIds.isObserver(id) && hasNode(id)) {
      Member observer = getMember(id);
      return Stream.concat(
              Stream.of(observer.replyKey()),
              NodeIds.isStandby(id) ? Stream.empty() : observer.clientKeys().stream())
          .toList();
    }
    return isActive(id) ? memberships.get(id).clientKeySlots() : List.of();
  }
}
