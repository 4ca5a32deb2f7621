package org.zinnia.tierlog.client;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.state.QueryResult;

/**
 * Verifies receipts from the genesis alone, without a network. Thread-safe.
 *
 * <p>It remembers the latest certificates and replies that passed. All clients of a process see the
 * same few, so they share one pairing for each checkpoint and one signature check for each reply.
 */
public final class ReceiptVerifier {
  private static final int CACHED_CERTIFICATES = 256;

  private final Hash clusterId;
  private final EpochChain epochs;

  /** In order of insertion. Guarded by its own lock, which is not held during verification. */
  private final LinkedHashMap<OrderCertificate, CachedCertificate> cache = new LinkedHashMap<>();

  /**
   * The highest term of a replica's certificate. A liar may withhold the boundaries of that term.
   */
  private final AtomicLong certifiedTerm = new AtomicLong();

  /** Verifies files with other boundaries, which only a recovery plan can cause. */
  private @Nullable ReceiptVerifier otherLogVerifier;

  public ReceiptVerifier(Genesis genesis, Crypto crypto) {
    Epoch firstEpoch = Epoch.createFirst(genesis, crypto);
    this.clusterId = firstEpoch.getClusterId();
    this.epochs = EpochChain.createReplaceable(firstEpoch);
  }

  /**
   * Verifies every part of a receipt. The result does not depend on what was verified earlier. An
   * outcome that cannot be tied to the instruction's log is {@link Receipt#getUnprovenOutcomeCause
   * left out}.
   *
   * @throws InvalidProofException naming the first check that fails
   */
  public Receipt verifyReceipt(ReceiptFile file) {
    EpochChain chain =
        tryFollowEpochs("receipt", file.clusterId(), file.epochBoundaries(), file.getEpoch());
    if (chain == null) {
      return getOtherLogVerifier().verifyReceipt(file);
    }
    Receipt receipt =
        Receipt.verifyProof(
            file.instructionProof(), verifySignatures(file.savedCheckpoint(), chain));
    checkClaim("id", file.id(), receipt.getId());
    checkClaim("index", file.index(), receipt.getIndex());
    checkClaim(
        "instruction_sha256", file.instructionSha256(), Hash.compute(receipt.getInstruction()));
    checkOneLog(file.savedCheckpoint().order(), chain.copyUntil(file.getEpoch()));
    ExecutionProof execution = file.execution();
    if (execution == null) {
      return receipt;
    }
    for (OrderCertificate order : execution.listCertificates()) {
      long epoch = order.checkpoint().epoch();
      InvalidProofException.checkProof(
          epoch <= file.getEpoch(),
          "a certificate is of epoch %d, beyond the receipt's boundaries",
          epoch);
      getCachedCertificate(order, chain).verifyOrder();
      checkOneLog(order, chain.copyUntil(file.getEpoch()));
    }
    checkClaim(
        "outcome",
        execution.outcome(),
        execution.getOutcomes().verifyOutcome(file.index(), chain).name());
    execution.blockProof().verifyBounds(bounds -> bounds.containsIndex(file.index()));
    return receipt.withExecution(execution, chain.copyUntil(file.getEpoch()));
  }

  /**
   * Verifies the answer to a query, and returns its rows.
   *
   * @throws InvalidProofException naming the first check that fails
   */
  public Proven<QueryResult> verifyQuery(QueryFile file) {
    Checkpoint checkpoint = file.order().checkpoint();
    EpochChain chain =
        tryFollowEpochs("query", file.clusterId(), file.epochBoundaries(), checkpoint.epoch());
    if (chain == null) {
      return getOtherLogVerifier().verifyQuery(file);
    }
    getCachedCertificate(file.order(), chain).verifyOrder();
    checkOneLog(file.order(), chain.copyUntil(checkpoint.epoch()));
    StateSummary summary = file.summary();
    OutcomeProof.checkSummary(summary, checkpoint);
    int keyBytes = file.query().getTable().keyBytes();
    int storedKeyBytes = file.proof().findOtherKeyLength(file.query().getTable()).orElse(keyBytes);
    InvalidProofException.checkProof(
        storedKeyBytes == keyBytes,
        "first_key has %d bytes, but the table's keys have %d",
        keyBytes,
        storedKeyBytes);
    return new Proven<>(
        file.proof().verifyQuery(file.query(), summary.applicationDigest()), summary.logSize());
  }

  /**
   * Verifies evidence against a lane, and returns what it proves.
   *
   * @throws InvalidProofException naming the first check that fails
   */
  public CorruptedLane verifyEvidence(EvidenceFile file) {
    EngineId engine = file.evidence().getEngine();
    EpochChain chain =
        tryFollowEpochs("evidence", file.clusterId(), file.epochBoundaries(), engine.epoch());
    if (chain == null) {
      return getOtherLogVerifier().verifyEvidence(file);
    }
    Epoch epoch = chain.getEpoch(engine.epoch());
    InvalidProofException.checkProof(
        file.evidence().verify(epoch), "the evidence does not prove %s corrupted", engine);
    return CorruptedLane.create(file.evidence(), epoch);
  }

  /**
   * Returns the last checkpoint of each ended epoch whose certificate has been verified, in order.
   */
  public List<Checkpoint> listBoundaries() {
    EpochChain chain = epochs.copy();
    return chain.getBoundaries(chain.getLatestEpoch().getNumber()).stream()
        .map(OrderCertificate::checkpoint)
        .toList();
  }

  /** Returns an epoch that the {@link #listBoundaries verified boundaries} lead to. */
  public Epoch getEpoch(long number) {
    return epochs.getEpoch(number);
  }

  /** Returns the highest verified term, also if the known boundaries are of a discarded log. */
  public long getLatestTerm() {
    return Math.max(epochs.getLatestTerm(), certifiedTerm.get());
  }

  private synchronized ReceiptVerifier getOtherLogVerifier() {
    if (otherLogVerifier == null) {
      Epoch epoch = epochs.getLatestEpoch();
      otherLogVerifier = new ReceiptVerifier(epoch.getGenesis(), epoch.getCrypto());
    }
    return otherLogVerifier;
  }

  /**
   * Verifies that {@code boundaries} lead from the genesis to exactly {@code epoch}. Returns a
   * chain that starts with them, or null if a valid one is of another log than the known ones.
   */
  private @Nullable EpochChain tryFollowEpochs(
      String kind, Hash claimedClusterId, List<OrderCertificate> boundaries, long epoch) {
    InvalidProofException.checkProof(
        claimedClusterId.equals(clusterId),
        "the %s is of cluster %s, but the genesis is of cluster %s",
        kind,
        claimedClusterId,
        clusterId);
    InvalidProofException.checkProof(
        boundaries.size() == epoch,
        "the %s has %d epoch boundaries, but is of epoch %d",
        kind,
        boundaries.size(),
        epoch);
    EpochChain chain = epochs.copy();
    for (int i = 0; i < boundaries.size(); i++) {
      long endedEpoch = boundaries.get(i).checkpoint().epoch();
      InvalidProofException.checkProof(
          endedEpoch == i, "epoch boundary %d ends epoch %d", i, endedEpoch);
      chain.addBoundary(boundaries.get(i));
      if (!chain.hasBoundary(boundaries.get(i).checkpoint())) {
        return null;
      }
      epochs.adoptIfLater(chain);
    }
    return chain;
  }

  /**
   * The same keys verify the boundaries of a discarded log, whose records could name another
   * application. Clients of earlier releases may have written such files in good faith.
   */
  private static void checkOneLog(OrderCertificate verified, EpochChain chain) {
    InvalidProofException.checkProof(
        chain.getLatestEpoch().getConfiguration().version() < ProtocolVersion.BOUND_RECORDS
            || (chain.getMixedEpoch() < 0 && chain.isOfSameLog(verified)),
        "a recovery plan has discarded an epoch boundary, or the checkpoint at height %d",
        verified.checkpoint().height());
  }

  private static void checkClaim(String name, Object claimed, Object proven) {
    InvalidProofException.checkProof(
        claimed.equals(proven),
        "the receipt claims %s %s, but its proof shows %s",
        name,
        claimed,
        proven);
  }

  EpochChain getEpochs() {
    return epochs;
  }

  /** Verifies a replica's certificate, of an epoch that {@link #getEpochs} has reached. */
  Checkpoint verifyOrder(OrderCertificate order) {
    EpochChain chain = epochs.copy();
    getCachedCertificate(order, chain).verifyOrder();
    checkNotDiscarded(order, chain);
    return order.checkpoint();
  }

  /** Verifies a certificate and its replies, of an epoch that {@link #getEpochs} has reached. */
  Receipt.Evidence verifySaved(SavedCheckpoint saved) {
    EpochChain chain = epochs.copy();
    Receipt.Evidence evidence = verifySignatures(saved, chain);
    checkNotDiscarded(saved.order(), chain);
    checkOneLog(saved.order(), chain);
    return evidence;
  }

  private void checkNotDiscarded(OrderCertificate verified, EpochChain chain) {
    Checkpoint checkpoint = verified.checkpoint();
    long term = verified.certificate().getView().getTerm();
    long latestTerm = certifiedTerm.accumulateAndGet(checkpoint.isBoundary() ? 0 : term, Math::max);
    InvalidProofException.checkProof(
        latestTerm > chain.getLatestTerm() ? term >= latestTerm : chain.isOfSameLog(verified),
        "a recovery plan has discarded the checkpoint at height %d",
        checkpoint.height());
  }

  private Receipt.Evidence verifySignatures(SavedCheckpoint saved, EpochChain chain) {
    CachedCertificate cached = getCachedCertificate(saved.order(), chain);
    checkRepliers(saved.replies(), cached.epoch);
    cached.verifyOrder();
    saved.replies().forEach(cached::verifyReply);
    return new Receipt.Evidence(clusterId, chain.getBoundaries(cached.epoch.getNumber()), saved);
  }

  private static void checkRepliers(List<Reply> replies, Epoch epoch) {
    InvalidProofException.checkProof(!replies.isEmpty(), "the checkpoint has no replies");
    BitSet repliers = new BitSet();
    int firstMember = replies.getFirst().member();
    for (Reply reply : replies) {
      int member = reply.member();
      InvalidProofException.checkProof(
          epoch.getValidators().contains(member), "a reply is of unknown member %d", member);
      InvalidProofException.checkProof(
          !repliers.get(member), "the reply of member %d is repeated", member);
      InvalidProofException.checkProof(
          epoch.getLane(member) == epoch.getLane(firstMember),
          "the replies of members %d and %d are from different committees",
          firstMember,
          member);
      repliers.set(member);
    }
    int lane = epoch.getLane(firstMember);
    int threshold = Quorums.getReplyThreshold(epoch.getCommittees().get(lane).getSize());
    InvalidProofException.checkProof(
        replies.size() >= threshold,
        "the checkpoint has %d replies from committee %d, expected at least %d",
        replies.size(),
        lane,
        threshold);
  }

  private CachedCertificate getCachedCertificate(OrderCertificate order, EpochChain chain) {
    Epoch epoch = chain.getEpoch(order.checkpoint().epoch());
    synchronized (cache) {
      // Two logs may have other keys and committees in the epoch with this number.
      CachedCertificate cached =
          cache.compute(
              order,
              (_, known) ->
                  known != null
                          && known.epoch.getStartCheckpoint().equals(epoch.getStartCheckpoint())
                          && known.epoch.getConfiguration().equals(epoch.getConfiguration())
                          && known.epoch.getVoteContext().equals(epoch.getVoteContext())
                      ? known
                      : new CachedCertificate(order, epoch));
      if (cache.size() > CACHED_CERTIFICATES) {
        cache.pollFirstEntry();
      }
      return cached;
    }
  }

  /** What is known to be valid about one certificate and the replies to its checkpoint. */
  private static final class CachedCertificate {
    private final OrderCertificate order;
    private final Epoch epoch;
    private final Bytes replyMessage;
    private final Map<Integer, Reply> validReplies = new ConcurrentHashMap<>();
    private boolean isValid;

    CachedCertificate(OrderCertificate order, Epoch epoch) {
      this.order = order;
      this.epoch = epoch;
      this.replyMessage = Reply.createMessage(epoch, order.checkpoint());
    }

    /** Threads that arrive together wait for one pairing instead of each computing it. */
    synchronized void verifyOrder() {
      isValid = isValid || order.verify(epoch);
      InvalidProofException.checkProof(
          isValid,
          "the order certificate is not a quorum's commit of the checkpoint at height %d",
          order.checkpoint().height());
    }

    void verifyReply(Reply reply) {
      if (!reply.equals(validReplies.get(reply.member()))) {
        InvalidProofException.checkProof(
            reply.verify(epoch, replyMessage),
            "the reply of member %d has an invalid signature",
            reply.member());
        validReplies.put(reply.member(), reply);
      }
    }
  }
}
