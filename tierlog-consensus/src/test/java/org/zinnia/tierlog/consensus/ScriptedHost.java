package org.zinnia.tierlog.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Payload;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.log.Proposal;

/** A host and chain that record the engine's effects, and sync only when a test says so. */
final class ScriptedHost implements EngineHost, Chain {
  record Sent(int member, EngineMessage message) {}

  final List<Sent> sent = new ArrayList<>();
  final List<QuorumCertificate> commits = new ArrayList<>();
  final List<TimeoutCause> timeoutCauses = new ArrayList<>();
  final List<Integer> accusedMembers = new ArrayList<>();
  EngineState durableState;
  boolean isDiskTrusted = true;
  boolean isTopLayerRecovered = true;
  boolean isFenced;
  Nonce nextNonce = ValidatorFixture.NONCE;
  final Set<Nonce> rivalNonces = new HashSet<>();
  boolean isLeaderCensoring;

  private final ProposalRef root;
  private final Supplier<Payload> payloads;
  private final Map<ProposalRef, Proposal> proposals = new HashMap<>();
  private final Deque<Runnable> unsyncedWrites = new ArrayDeque<>();

  ScriptedHost(ValidatorSet validators, Supplier<Payload> payloads) {
    this.root = validators.getGenesisCertificate().getProposal();
    this.payloads = payloads;
    this.durableState = EngineState.createInitial(validators);
  }

  void hold(Proposal proposal) {
    proposals.put(proposal.getRef(), proposal);
  }

  void sync() {
    while (!unsyncedWrites.isEmpty()) {
      unsyncedWrites.remove().run();
    }
  }

  /** Empties the record of sent messages, and returns the distinct ones of {@code type}. */
  <T extends EngineMessage> List<T> takeSent(Class<T> type) {
    List<T> messages =
        sent.stream()
            .map(Sent::message)
            .filter(type::isInstance)
            .map(type::cast)
            .distinct()
            .toList();
    sent.clear();
    return messages;
  }

  /** Empties the record of sent messages, and returns their recipients. */
  List<Integer> takeRecipients() {
    List<Integer> members = sent.stream().map(Sent::member).toList();
    sent.clear();
    return members;
  }

  @Override
  public ProposalRef getRoot() {
    return root;
  }

  @Override
  public @Nullable Proposal getProposal(ProposalRef ref) {
    return proposals.get(ref);
  }

  @Override
  public void multicast(Collection<Integer> members, EngineMessage message) {
    members.forEach(member -> sent.add(new Sent(member, message)));
  }

  @Override
  public void persist(EngineState state, Runnable onDurable) {
    unsyncedWrites.add(
        () -> {
          durableState = state;
          onDurable.run();
        });
  }

  @Override
  public @Nullable Payload createPayload(ProposalRef parent, boolean isRequired) {
    return payloads.get();
  }

  @Override
  public void addOwnProposal(Proposal proposal) {
    hold(proposal);
  }

  @Override
  public void onCommit(QuorumCertificate certificate) {
    commits.add(certificate);
  }

  @Override
  public void onTimeoutVoteSent(long round, TimeoutCause cause) {
    timeoutCauses.add(cause);
  }

  @Override
  public boolean isLeaderCensoring() {
    return isLeaderCensoring;
  }

  @Override
  public boolean isDiskTrusted() {
    return isDiskTrusted;
  }

  @Override
  public boolean isTopLayerRecovered() {
    return isTopLayerRecovered;
  }

  @Override
  public boolean hasUncheckedBlocks() {
    return false;
  }

  @Override
  public boolean isDiskUnconfirmed() {
    return false;
  }

  @Override
  public boolean isFenced() {
    return isFenced;
  }

  @Override
  public Nonce getProcessNonce() {
    return ValidatorFixture.NONCE;
  }

  @Override
  public Nonce drawNonce() {
    return nextNonce;
  }

  @Override
  public boolean recordRivalNonce(Proposal proposal, Nonce nonce) {
    return rivalNonces.remove(nonce);
  }

  @Override
  public void onUnknownSignature() {
    isDiskTrusted = false;
  }

  @Override
  public void onStageChange(RecoveryStage stage) {
    isDiskTrusted |= stage == RecoveryStage.NONCE_COMMITTED;
  }

  @Override
  public void onMisbehavior(int member, String cause) {
    accusedMembers.add(member);
  }
}
