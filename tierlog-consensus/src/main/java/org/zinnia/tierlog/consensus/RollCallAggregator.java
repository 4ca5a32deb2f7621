package org.zinnia.tierlog.consensus;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.RollCallCertificate;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.merkle.MerkleTree;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;

/**
 * Calls the roll once for all starting validators that have asked, so that the start of a whole
 * cluster takes a linear number of messages. Each gets the aggregate signature of a quorum, and
 * that of all validators if they all answer.
 *
 * <p>A call is replaced for new requests only once it has a quorum, so a faulty validator cannot
 * starve it by changing its nonce.
 */
final class RollCallAggregator {
  private final EngineConfig config;
  private final Peers peers;
  private final StepClock clock;
  private final Deadline nextCall;
  private final Deadline nextResend;

  /** By member, in the order of their expiry. */
  private final SequencedMap<Integer, Request> requests = new LinkedHashMap<>();

  private @Nullable Call call;

  /** Whether a request has arrived that {@link #call} does not cover. */
  private boolean hasNewRequest;

  private record Request(Nonce nonce, long expiryMs) {}

  private final class Call {
    final Map<Nonce, Integer> indexesByNonce = new HashMap<>();
    final MerkleTree tree;
    final EngineMessage.RollCall message;
    final SignatureCollector answers;
    @Nullable RollCallCertificate certificate;

    Call(List<Nonce> nonces, Progress progress) {
      IntStream.range(0, nonces.size())
          .forEach(index -> indexesByNonce.put(nonces.get(index), index));
      tree = new MerkleTree(nonces.stream().map(FreshnessProof::computeLeafHash).toList());
      message = new EngineMessage.RollCall(tree.computeRoot(), progress);
      answers = new SignatureCollector(config.validators(), peers, message.getStatement());
    }

    void sendResult(int member, Nonce nonce) {
      Integer index = indexesByNonce.get(nonce);
      if (certificate != null && index != null) {
        peers.send(
            member,
            new EngineMessage.RollCallResult(
                certificate, tree.proveLeaf(index), message.progress()));
      }
    }
  }

  RollCallAggregator(EngineConfig config, Peers peers, StepClock clock) {
    this.config = config;
    this.peers = peers;
    this.clock = clock;
    this.nextCall = new Deadline(clock);
    this.nextResend = new Deadline(clock);
  }

  void onRequest(int member, Nonce nonce) {
    Request previous =
        requests.putLast(
            member, new Request(nonce, clock.getNowMs() + 2L * config.getFirstTimeoutMs()));
    hasNewRequest |= call == null || !call.indexesByNonce.containsKey(nonce);
    if (call != null) {
      call.sendResult(member, nonce);
      // The member has just started, and has missed the call.
      if (previous == null && !call.answers.hasShare(member)) {
        peers.send(member, call.message);
      }
    }
  }

  void onAnswer(int member, EngineMessage.RollCallAnswer answer) {
    Call current = call;
    if (current == null || !answer.statement().equals(current.message.getStatement())) {
      return;
    }
    AggregateSignature signature = current.answers.addShare(member, answer.signature());
    if (signature != null) {
      current.certificate = new RollCallCertificate(answer.statement(), signature);
      current.answers.setThreshold(config.validators().getSize());
      requests.forEach((requester, request) -> current.sendResult(requester, request.nonce()));
    }
  }

  void onCommitted(Proposal proposal) {
    if (!requests.isEmpty()) {
      Set<Nonce> committed = new HashSet<>(proposal.getNonces());
      requests.values().removeIf(request -> committed.contains(request.nonce()));
    }
  }

  void poll(BooleanSupplier isStalled, Supplier<Progress> progress) {
    while (!requests.isEmpty() && requests.firstEntry().getValue().expiryMs() <= clock.getNowMs()) {
      requests.pollFirstEntry();
    }
    if (requests.isEmpty() || !isStalled.getAsBoolean()) {
      call = null;
      return;
    }

    Call current = call;
    if ((current == null || isOutdated(current, progress.get()))
        && nextCall.restartIfExpired((long) config.roundTripMs() + config.getFanOutMs())) {
      call = new Call(requests.values().stream().map(Request::nonce).toList(), progress.get());
      hasNewRequest = false;
      nextResend.restart(config.getRollCallGraceMs());
      peers.broadcast(call.message);
    } else if (current != null && nextResend.restartIfExpired(config.getRollCallGraceMs())) {
      peers.multicast(member -> !current.answers.hasShare(member), current.message);
    }
  }

  private boolean isOutdated(Call current, Progress progress) {
    int quorum = config.validators().getQuorum();
    boolean hasQuorumJustStarted =
        current.tree.getLeafCount() < quorum && requests.size() >= quorum;
    return !progress.equals(current.message.progress())
        || (hasNewRequest && (current.certificate != null || hasQuorumJustStarted));
  }
}
