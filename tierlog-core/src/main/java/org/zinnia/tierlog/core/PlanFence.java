package org.zinnia.tierlog.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.ResumptionProof;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Keeps a log that a recovery plan has discarded from spreading again. Members that the plan does
 * not name, or that restart, are ignored until they have compared their log with its {@link
 * ResumptionProof}, and a replica whose log differs stops. There is one proof for each plan that a
 * quorum has signed.
 */
final class PlanFence {
  private static final int MAX_UNCOMPARED_BYTES_PER_PEER = 256 << 10;

  private final ReplicaContext context;
  private final Deadline nextComparison;
  private final Deadline nextNotice;
  private final Map<Hash, Resumption> resumptionsByPlan = new LinkedHashMap<>();
  private final Set<Integer> fencedMembers = new HashSet<>();
  private final Set<Integer> restartedMembers = new HashSet<>();
  private final Map<Integer, Nonce> noncesByMember = new HashMap<>();

  /** Confirmed while the log lacked the proof's block. No peer sends them again. */
  private final SequencedSet<Notice> uncomparedNotices = new LinkedHashSet<>();

  /** Limits the pairings and reads that a peer can cause. */
  private final Map<Integer, Long> nextComparisonMs = new HashMap<>();

  /** The plan whose proof is being collected, and the blocks from its first nonce on. */
  private @Nullable RecoveryCertificate pendingPlan;

  private final List<Proposal> pendingBlocks = new ArrayList<>();

  private record Notice(int sender, ResumptionProof proof) {}

  private record Resumption(ResumptionProof proof, Set<Integer> unconfirmedMembers)
      implements Encodable {
    static Resumption decode(Decoder in) {
      return new Resumption(
          ResumptionProof.decode(in),
          new TreeSet<>(in.readList(Limits.MAX_MEMBERS, Decoder::readInt)));
    }

    @Override
    public void encode(Encoder out) {
      out.write(proof).writeList(List.copyOf(unconfirmedMembers), Encoder::writeInt);
    }
  }

  PlanFence(ReplicaContext context) {
    this.context = context;
    this.nextComparison = context.createDeadline();
    this.nextNotice = context.createDeadline();
    for (Bytes encoding : context.store().getClaimStore().getResumptions()) {
      Resumption resumption = Decoder.decodeAll(encoding, Resumption::decode);
      resumptionsByPlan.put(resumption.proof().computePlanDigest(), resumption);
    }
    updateFencedMembers();
    // These are about to be asked for their certificates, and may have restarted meanwhile.
    context.getLatestEpoch().getCommitteesFrom(context.getSelf()).stream()
        .limit(2)
        .flatMap(committee -> committee.getMembers().stream())
        .filter(member -> member != context.getSelf())
        .forEach(this::renewFence);
  }

  /** Returns whether to handle {@code message}. A new recovery nonce shows a new process. */
  boolean admitMessage(int sender, PeerMessage message) {
    if (!(message instanceof PeerMessage.Agreement(EngineMessage.RecoveryQuery query))) {
      return !fencedMembers.contains(sender) || message instanceof PeerMessage.DiskCheck;
    }
    if (query.engine().isTopLayer()
        && !query.nonce().equals(noncesByMember.put(sender, query.nonce()))) {
      renewFence(sender);
      resumptionsByPlan
          .values()
          .forEach(
              resumption ->
                  context
                      .outbox()
                      .send(sender, new PeerMessage.ResumptionNotice(resumption.proof())));
    }
    return true;
  }

  void onRecoveryPlan(RecoveryCertificate certificate) {
    if (pendingBlocks.isEmpty()) {
      pendingPlan = certificate;
    }
  }

  void onCommitted(CommittedBlock block) {
    RecoveryCertificate plan = pendingPlan;
    if (plan == null
        || (pendingBlocks.isEmpty()
            && block.proposal().getNonces().stream().noneMatch(plan.statement()::containsNonce))) {
      return;
    }
    pendingBlocks.add(block.proposal());
    if (block.certificate() != null) {
      pendingBlocks.addAll(block.descendants());
      addProof(new ResumptionProof(plan, pendingBlocks, block.certificate()));
      pendingBlocks.clear();
      pendingPlan = null;
    }
  }

  /** Confirms a proof that the log agrees with, or throws {@link DiscardedLogException}. */
  void onNotice(int sender, ResumptionProof proof) {
    Hash planDigest = proof.computePlanDigest();
    if (acceptNotice(new Notice(sender, proof))) {
      onConfirmation(sender, planDigest);
      context.outbox().send(sender, new PeerMessage.ResumptionConfirmation(planDigest));
    }
  }

  /** Returns whether the log agrees with the proof, as far as the two can be compared yet. */
  private boolean acceptNotice(Notice notice) {
    ResumptionProof proof = notice.proof();
    Hash planDigest = proof.computePlanDigest();
    boolean isLogShorter =
        context.store().getCommittedHeight() < proof.blocks().getFirst().getParent().height();
    boolean isAccepted =
        resumptionsByPlan.containsKey(planDigest)
            || isLogShorter
            || tryAdoptProof(notice.sender(), proof);
    if (isAccepted
        && !resumptionsByPlan.containsKey(planDigest)
        && Stream.concat(Stream.of(notice), uncomparedNotices.stream())
                .filter(other -> other.sender() == notice.sender())
                .mapToLong(other -> other.proof().toBytes().getLength())
                .sum()
            <= MAX_UNCOMPARED_BYTES_PER_PEER) {
      uncomparedNotices.add(notice);
    }
    return isAccepted;
  }

  void onConfirmation(int sender, Hash planDigest) {
    Resumption resumption = resumptionsByPlan.get(planDigest);
    if (resumption != null && resumption.unconfirmedMembers().remove(sender)) {
      storeResumptions();
    }
  }

  /** A confirmation holds for one process, since the next may start on another directory. */
  private void renewFence(int member) {
    restartedMembers.add(member);
    for (Resumption resumption : resumptionsByPlan.values()) {
      resumption.unconfirmedMembers().add(member);
      fencedMembers.add(member);
    }
  }

  void poll() {
    if (!uncomparedNotices.isEmpty() && nextComparison.restartIfExpired(getTimeoutMs())) {
      acceptNotice(uncomparedNotices.removeFirst());
    }
    if (!resumptionsByPlan.isEmpty() && nextNotice.restartIfExpired(getTimeoutMs())) {
      for (Resumption resumption : resumptionsByPlan.values()) {
        context
            .outbox()
            .multicast(
                listUnconfirmedPeers(resumption),
                new PeerMessage.ResumptionNotice(resumption.proof()));
      }
    }
  }

  private boolean tryAdoptProof(int sender, ResumptionProof proof) {
    if (context.getNowMs() < nextComparisonMs.getOrDefault(sender, Long.MIN_VALUE)) {
      return false;
    }
    nextComparisonMs.put(sender, context.getNowMs() + getTimeoutMs() / 2);
    if (!proof.verify(
        getValidators(proof.certificate().statement().engine()),
        getValidators(proof.commit().statement().engine()))) {
      return false;
    }
    Proposal first = proof.blocks().getFirst();
    ProposalRef expected =
        context.store().getCommittedHeight() >= first.getHeight()
            ? first.getRef()
            : first.getParent();
    // An epoch's first block names no stored block as its parent.
    boolean isEpochStart =
        expected.equals(getValidators(first.getEngine()).getGenesisCertificate().getProposal());
    try {
      if (!isEpochStart
          && !context.store().readBlock(expected.height()).proposal().getRef().equals(expected)) {
        // A log that has committed since the proof was not discarded by its plan, but resumed by a
        // later one.
        if (readTipTimestampMs() > first.getBlock().checkpoint().timestampMs()) {
          return false;
        }
        throw new DiscardedLogException(expected.height());
      }
    } catch (HistoryUnavailableException _) {
      return readTipTimestampMs() > first.getBlock().checkpoint().timestampMs();
    }
    addProof(proof);
    return true;
  }

  private long readTipTimestampMs() {
    LogTip tip = context.store().readTip(context.store().getCommittedHeight());
    return Objects.requireNonNull(tip.lastBlock()).getCheckpoint().timestampMs();
  }

  /** A discarded log may lack the boundary before {@code engine}, which rarely changes the keys. */
  private ValidatorSet getValidators(EngineId engine) {
    return context
        .epochs()
        .getEpoch(Math.min(engine.epoch(), context.getLatestEpoch().getNumber()))
        .getValidators();
  }

  private void addProof(ResumptionProof proof) {
    Set<Integer> peers = new TreeSet<>(context.getLatestEpoch().getValidators().getMembers());
    peers.remove(context.getSelf());
    restartedMembers.retainAll(fencedMembers);
    resumptionsByPlan.values().removeIf(earlier -> proof.discards(earlier.proof()));
    resumptionsByPlan.putIfAbsent(proof.computePlanDigest(), new Resumption(proof, peers));
    storeResumptions();
    nextNotice.expire();
  }

  private void storeResumptions() {
    updateFencedMembers();
    context
        .store()
        .getClaimStore()
        .appendResumptions(resumptionsByPlan.values().stream().map(Resumption::toBytes).toList());
    context.syncQueue().runAfterSync(() -> {});
  }

  private void updateFencedMembers() {
    fencedMembers.clear();
    for (Resumption resumption : resumptionsByPlan.values()) {
      RecoveryPlan plan = resumption.proof().certificate().statement();
      resumption.unconfirmedMembers().stream()
          .filter(member -> !plan.containsMember(member) || restartedMembers.contains(member))
          .forEach(fencedMembers::add);
    }
  }

  private List<Integer> listUnconfirmedPeers(Resumption resumption) {
    return resumption.unconfirmedMembers().stream()
        .filter(context.getLatestEpoch().getConfiguration()::isActive)
        .toList();
  }

  private int getTimeoutMs() {
    return context.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
