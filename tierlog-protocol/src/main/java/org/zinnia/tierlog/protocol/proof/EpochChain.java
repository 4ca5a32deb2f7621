package org.zinnia.tierlog.protocol.proof;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.Rank;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

/**
 * The epochs that boundary certificates have led to from the genesis. A replica's chain only grows,
 * like its log, and a client's is {@link #createReplaceable replaceable}. Thread-safe.
 */
public final class EpochChain {
  /**
   * An epoch that is in use holds every member's parsed keys, so older ones are returned as copies.
   */
  private static final int SHARED_EPOCHS = 8;

  /** A log that a plan without a term has discarded may be longer, but binds no records. */
  private static final Comparator<Epoch> EPOCH_ORDER =
      Comparator.<Epoch>comparingLong(epoch -> epoch.getTerm().number())
          .thenComparing(
              epoch -> epoch.getConfiguration().version() >= ProtocolVersion.BOUND_RECORDS)
          .thenComparingLong(Epoch::getNumber);

  /** Immutable, so that readers need no lock. Both lists are indexed by epoch number. */
  private record State(List<OrderCertificate> boundaries, List<Epoch> epochs, long mixedEpoch) {}

  private final List<Consumer<Configuration>> listeners = new CopyOnWriteArrayList<>();
  private final boolean isReplaceable;

  /** Those that {@link #onFreshCommit} has disproved. Guarded by {@code this}. */
  private final List<Checkpoint> disprovedBoundaries = new ArrayList<>();

  private volatile State state;

  /** The boundaries that {@link #addBoundary} refuses. Guarded by {@code this}. */
  private Predicate<QuorumCertificate> isGivenUp = _ -> false;

  public EpochChain(Epoch firstEpoch) {
    this(new State(List.of(), List.of(firstEpoch), -1), false);
    Checks.checkRange("number of firstEpoch", firstEpoch.getNumber(), 0, 0);
  }

  private EpochChain(State state, boolean isReplaceable) {
    this.state = state;
    this.isReplaceable = isReplaceable;
  }

  /**
   * Creates a chain that holds the boundaries of exactly one log, and gives them up for those of a
   * later term. A caller that needs several consistent answers takes a {@link #copy}.
   */
  public static EpochChain createReplaceable(Epoch firstEpoch) {
    return new EpochChain(new EpochChain(firstEpoch).state, true);
  }

  public boolean isReplaceable() {
    return isReplaceable;
  }

  /** Returns an independent chain that only grows. It takes constant time. */
  public EpochChain copy() {
    return new EpochChain(state, false);
  }

  /** Like {@link #copy}, without the epochs after the known epoch {@code lastEpoch}. */
  public EpochChain copyUntil(long lastEpoch) {
    State known = state;
    int count = Math.toIntExact(lastEpoch);
    return new EpochChain(
        new State(
            known.boundaries().subList(0, count),
            known.epochs().subList(0, count + 1),
            known.mixedEpoch() < count ? known.mixedEpoch() : -1),
        false);
  }

  public Epoch getLatestEpoch() {
    return state.epochs().getLast();
  }

  /**
   * Returns the first epoch that starts in a discarded log and ends in a resumed one, or -1. The
   * same keys verify the boundaries of both.
   */
  public long getMixedEpoch() {
    return state.mixedEpoch();
  }

  /** Returns the number of the latest epoch's term. */
  public long getLatestTerm() {
    return getLatestEpoch().getTerm().number();
  }

  /**
   * Returns whether a block of tier 2 with this epoch number and rank can only be in a log that a
   * recovery plan has discarded.
   */
  public boolean isDiscarded(long number, Rank block) {
    Epoch latest = getLatestEpoch();
    long blockTerm = block.view().getTerm();
    if (latest.getTerm().number() == 0 || number >= latest.getNumber()) {
      return blockTerm < latest.getTerm().number();
    }
    Epoch next = getEpoch(number + 1);
    Term nextTerm = next.getTerm();
    long boundaryHeight = next.getStartCheckpoint().height();
    // Only an epoch's boundary, and its descendants, can be of another term than the epoch.
    return blockTerm == getEpoch(number).getTerm().number()
        ? blockTerm < nextTerm.number()
            && block.isAbove(new Rank(nextTerm.baseView(), boundaryHeight - 1))
        : blockTerm < nextTerm.number() || block.height() < boundaryHeight;
  }

  /** Returns whether {@code certificate}, of tier 2, commits a discarded block. */
  public boolean isDiscarded(QuorumCertificate certificate) {
    return certificate.isCommit()
        && isDiscarded(
            certificate.statement().engine().epoch(),
            new Rank(certificate.getView(), certificate.getCommitted().height()));
  }

  /** Returns whether one of the known epochs is of {@code term}. */
  public boolean hasTerm(long term) {
    List<Epoch> epochs = state.epochs();
    int low = 0;
    for (int high = epochs.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (epochs.get(middle).getTerm().number() < term) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return epochs.get(low).getTerm().number() == term;
  }

  /** Returns whether {@code checkpoint} is one of the known boundaries. */
  public boolean hasBoundary(Checkpoint checkpoint) {
    List<OrderCertificate> known = state.boundaries();
    return checkpoint.epoch() < known.size()
        && known.get((int) checkpoint.epoch()).checkpoint().equals(checkpoint);
  }

  /** Returns whether the known boundaries are those of the log of a verified certificate. */
  public boolean isOfSameLog(OrderCertificate order) {
    Checkpoint checkpoint = order.checkpoint();
    Epoch latest = getLatestEpoch();
    if (!checkpoint.isBoundary()) {
      return checkpoint.epoch() <= latest.getNumber()
          && order.certificate().getView().getTerm()
              == getEpoch(checkpoint.epoch()).getTerm().number()
          && !isDiscarded(order.certificate());
    }
    return checkpoint.epoch() == latest.getNumber()
        ? !isMixed(latest, checkpoint)
        : hasBoundary(checkpoint);
  }

  /** Returns whether {@code boundary} is of another term's log than the start of {@code epoch}. */
  public static boolean isMixed(Epoch epoch, Checkpoint boundary) {
    return Objects.requireNonNull(boundary.nextEpoch()).getTerm().baseView().getTerm()
        != epoch.getTerm().number();
  }

  /** Returns the certificates that lead from the genesis to a known epoch. */
  public List<OrderCertificate> getBoundaries(long epoch) {
    return state.boundaries().subList(0, Math.toIntExact(epoch));
  }

  /**
   * Returns the epoch with this number.
   *
   * @throws InvalidProofException if the chain ends before it
   */
  public Epoch getEpoch(long number) {
    List<Epoch> epochs = state.epochs();
    long age = epochs.size() - 1 - number;
    InvalidProofException.checkProof(
        age >= 0,
        "epoch %d is claimed, but the boundary certificates lead only to epoch %d",
        number,
        number + age);
    Epoch epoch = epochs.get((int) number);
    return age < SHARED_EPOCHS ? epoch : epoch.copyWithoutAssignment();
  }

  /** Returns the epoch of the block that follows {@code height}, as far as the chain shows. */
  public Epoch getEpochAfter(long height) {
    List<OrderCertificate> boundaries = state.boundaries();
    int low = 0;
    for (int high = boundaries.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (boundaries.get(middle).checkpoint().height() <= height) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return getEpoch(low);
  }

  /** Returns the term in which the log has ordered {@code index}, as far as the chain shows. */
  public long findTermOfIndex(long index) {
    List<Epoch> epochs = state.epochs();
    int low = 0;
    for (int high = epochs.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (epochs.get(middle).getStartCheckpoint().logSize() <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return epochs.get(low).getTerm().number();
  }

  /** Returns the boundary that has added a known member, or the genesis for a founder. */
  public Checkpoint findJoiningBoundary(int member) {
    return state.epochs().stream()
        .filter(epoch -> member < epoch.getConfiguration().memberships().size())
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("member " + member + " has not joined"))
        .getStartCheckpoint();
  }

  /** Returns the boundary that has applied {@code proposal}, or null. */
  public @Nullable Checkpoint findGovernanceBoundary(GovernanceProposal proposal) {
    for (OrderCertificate boundary : state.boundaries()) {
      if (boundary.checkpoint().listProposals().contains(proposal)) {
        return boundary.checkpoint();
      }
    }
    return null;
  }

  /**
   * Has {@code listener} called with the latest configuration after each change, on the thread that
   * extends the chain. It must not block.
   */
  public void addListener(Consumer<Configuration> listener) {
    listeners.add(listener);
  }

  /**
   * Verifies a certificate, and extends the chain if it ends the latest epoch. A replaceable chain
   * {@link #adoptIfLater adopts} the boundaries that end with it instead.
   *
   * @throws InvalidProofException if it is not the boundary of a known epoch
   */
  public void addBoundary(OrderCertificate boundary) {
    Checkpoint checkpoint = boundary.checkpoint();
    long number = checkpoint.epoch();
    EpochChain snapshot = copy();
    List<OrderCertificate> known = snapshot.state.boundaries();
    if (number < known.size() && known.get((int) number).equals(boundary)) {
      return;
    }
    Epoch epoch = snapshot.getEpoch(number);
    InvalidProofException.checkProof(
        checkpoint.isBoundary(),
        "the checkpoint at height %d does not end epoch %d",
        checkpoint.height(),
        number);
    InvalidProofException.checkProof(
        boundary.verify(epoch),
        "the boundary certificate of epoch %d is not signed by a quorum",
        number);
    if (isReplaceable) {
      EpochChain branch = snapshot.copyUntil(number);
      branch.addVerifiedBoundaries(List.of(boundary));
      adoptIfLater(branch);
    } else {
      addUnlessGivenUp(boundary);
    }
  }

  /** Returns whether {@link #discardBoundaries} has made the chain refuse {@code boundary}. */
  public synchronized boolean refusesBoundary(OrderCertificate boundary) {
    return isGivenUp.test(boundary.certificate());
  }

  private synchronized void addUnlessGivenUp(OrderCertificate boundary) {
    long number = boundary.checkpoint().epoch();
    int knownCount = state.boundaries().size();
    InvalidProofException.checkProof(
        number < knownCount || (number == knownCount && !isGivenUp.test(boundary.certificate())),
        "a recovery plan has given up the boundary of epoch %d",
        number);
    addVerifiedBoundaries(List.of(boundary));
  }

  /**
   * Removes the boundaries from {@code epoch} on, and has {@link #addBoundary} refuse that epoch's,
   * if {@code filter} accepts them all. The log must not have reached them.
   */
  public synchronized void discardBoundaries(long epoch, Predicate<QuorumCertificate> filter) {
    List<OrderCertificate> known = state.boundaries();
    if (known.stream().skip(epoch).map(OrderCertificate::certificate).allMatch(filter)) {
      isGivenUp =
          boundary -> boundary.statement().engine().epoch() == epoch && filter.test(boundary);
      setState(copyUntil(epoch).state);
    }
  }

  /**
   * Replaces the boundaries from the epoch of the first verified one in {@code branch} on, in one
   * step. The log must not have reached them.
   */
  public synchronized void replaceBoundaries(List<OrderCertificate> branch) {
    EpochChain replacement = copyUntil(branch.getFirst().checkpoint().epoch());
    replacement.addVerifiedBoundaries(branch);
    setState(replacement.state);
  }

  /**
   * Replaces the boundaries by those of {@code other} if these are of one log, and lead to a later
   * term, or to a later epoch of the same term. They must not branch off with retired keys alone.
   */
  public synchronized void adoptIfLater(EpochChain other) {
    Checks.checkState(isReplaceable, "the epoch chain is not replaceable");
    State offered = other.state;
    if (offered.mixedEpoch() < 0
        && EPOCH_ORDER.compare(offered.epochs().getLast(), getLatestEpoch()) > 0
        && disprovedBoundaries.stream().noneMatch(other::hasBoundary)
        && acceptsBranch(other)) {
      setState(offered);
    }
  }

  /**
   * Returns whether {@code other} continues the latest epoch with its vote keys, or leaves this
   * chain with {@link #hasCurrentSigners}. The boundary alone does not suffice: a thief of retired
   * keys can certify it again, after records of its own.
   */
  public boolean acceptsBranch(EpochChain other) {
    Epoch latest = getLatestEpoch();
    return (other.hasBoundary(latest.getStartCheckpoint())
            && hasSameVoteKeys(
                latest.getConfiguration(), other.getEpoch(latest.getNumber()).getConfiguration()))
        || other.state.boundaries().stream()
            .limit(latest.getNumber())
            .filter(boundary -> !hasBoundary(boundary.checkpoint()))
            .findFirst()
            .map(this::hasCurrentSigners)
            .orElse(true);
  }

  private static boolean hasSameVoteKeys(Configuration first, Configuration second) {
    return first.equals(second)
        || (first.listVoters().equals(second.listVoters())
            && first.listVoters().stream()
                .allMatch(
                    id -> first.getMember(id).voteKey().equals(second.getMember(id).voteKey())));
  }

  /**
   * Returns whether more than f signers of a verified certificate, of a known epoch, still have the
   * key that they used. Otherwise a thief of retired keys may have made it.
   */
  public boolean hasCurrentSigners(OrderCertificate order) {
    EpochChain known = copy();
    Configuration latest = known.getLatestEpoch().getConfiguration();
    Epoch epoch = known.getEpoch(order.checkpoint().epoch());
    if (epoch.getConfiguration().number() == latest.number()) {
      return true;
    }
    ValidatorSet validators = epoch.getValidators();
    return validators.getMembers().stream()
            .filter(
                member ->
                    validators.hasSigned(member, order.certificate()) && latest.isActive(member))
            .filter(
                member ->
                    Stream.of(
                            latest.findSite(member), latest.findSite(NodeIds.getStandbyId(member)))
                        .anyMatch(
                            site ->
                                site != null
                                    && site.voteKey().equals(epoch.getMember(member).voteKey())))
            .count()
        > Quorums.getFaultTolerance(validators.getSize());
  }

  /**
   * Reports a verified checkpoint that commits a nonce, which was drawn when the chain had {@code
   * knownEpoch}. If its epoch is earlier, that epoch has not ended, and its known boundary is of a
   * log that a plan without a term has discarded.
   */
  public synchronized void onFreshCommit(Checkpoint fresh, Epoch knownEpoch) {
    if (isReplaceable
        && fresh.epoch() < knownEpoch.getNumber()
        && getLatestTerm() == 0
        && hasBoundary(knownEpoch.getStartCheckpoint())
        && getEpoch(fresh.epoch()).getConfiguration().version() < ProtocolVersion.PLAN_TERMS) {
      disprovedBoundaries.add(getEpoch(fresh.epoch() + 1).getStartCheckpoint());
      setState(copyUntil(fresh.epoch()).state);
    }
  }

  /** Calls {@link #addBoundary} for each certificate of a replica's answer. */
  public void addBoundaries(GetBoundariesResponse response) {
    response
        .getOrderCertificatesList()
        .forEach(field -> addBoundary(WireBytes.decodeField(field, OrderCertificate::decode)));
  }

  /**
   * Extends the chain by those of {@code boundaries} that it lacks. The caller has verified them.
   */
  public synchronized void addVerifiedBoundaries(List<OrderCertificate> boundaries) {
    State previous = state;
    List<OrderCertificate> known = new ArrayList<>(previous.boundaries());
    List<Epoch> epochs = new ArrayList<>(previous.epochs());
    long mixedEpoch = previous.mixedEpoch();
    for (OrderCertificate boundary : boundaries) {
      if (boundary.checkpoint().epoch() >= known.size()) {
        Epoch ended = epochs.getLast();
        epochs.add(ended.createNext(boundary.checkpoint()));
        if (mixedEpoch < 0 && isMixed(ended, boundary.checkpoint())) {
          mixedEpoch = ended.getNumber();
        }
        known.add(boundary);
        int oldIndex = epochs.size() - 1 - SHARED_EPOCHS;
        if (oldIndex >= 0) {
          epochs.set(oldIndex, epochs.get(oldIndex).copyWithoutAssignment());
        }
      }
    }
    setState(new State(List.copyOf(known), List.copyOf(epochs), mixedEpoch));
  }

  private void setState(State next) {
    Configuration previous = getLatestEpoch().getConfiguration();
    state = next;
    Configuration latest = getLatestEpoch().getConfiguration();
    if (!latest.equals(previous)) {
      listeners.forEach(listener -> listener.accept(latest));
    }
  }
}
