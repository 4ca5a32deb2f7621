package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.ReplicaStatus;

/** What a liar's behaviours share: the coalition with its keys, and the replica's latest state. */
final class LiarContext {
  private final int self;
  private final Set<Integer> coalition;
  private final LiarEnvironment environment;
  private final StepClock clock;
  private final EpochChain epochs;
  private final MessageReader reader;
  private final List<Integer> honestMembers;
  private final Map<Integer, ReplicaKeys> keysByMember = new HashMap<>();
  private final List<Injection> injections = new ArrayList<>();
  private Epoch epoch;
  private ReplicaStatus status;

  /** A message that the replica is made to believe {@code sender} has sent. */
  record Injection(int sender, InboundMessage message) {}

  LiarContext(
      int self,
      Set<Integer> coalition,
      LiarEnvironment environment,
      Replica replica,
      StepClock clock) {
    this.self = self;
    this.coalition = coalition;
    this.environment = environment;
    this.clock = clock;
    this.epoch = replica.getEpoch();
    this.status = replica.getStatus();
    this.epochs = replica.getEpochs();
    this.reader = new MessageReader(epochs);
    this.honestMembers = listHonestMembers(epoch.getValidators());
  }

  void updateState(Replica replica) {
    epoch = replica.getEpoch();
    status = replica.getStatus();
  }

  int getSelf() {
    return self;
  }

  EpochChain getEpochs() {
    return epochs;
  }

  Epoch getEpoch() {
    return epoch;
  }

  ReplicaStatus getStatus() {
    return status;
  }

  StepClock getClock() {
    return clock;
  }

  LiarEnvironment getEnvironment() {
    return environment;
  }

  boolean isHonest(int member) {
    return !coalition.contains(member);
  }

  List<Integer> listHonestMembers(ValidatorSet validators) {
    return validators.getMembers().stream().filter(this::isHonest).toList();
  }

  /** Returns whether {@code member} is in the second half of the cluster's honest members. */
  boolean isInSecondHalf(int member) {
    return Collections.binarySearch(honestMembers, member) >= Math.ceilDiv(honestMembers.size(), 2);
  }

  /** Returns how many honest signatures the coalition needs for a quorum of {@code validators}. */
  int countMissingSigners(ValidatorSet validators) {
    int liarCount = (int) coalition.stream().filter(validators::contains).count();
    return Math.max(0, validators.getQuorum() - liarCount);
  }

  /** Returns null for an engine of another epoch than the replica's. */
  @Nullable ValidatorSet findValidators(EngineId engine) {
    if (engine.epoch() != epoch.getNumber()) {
      return null;
    }
    return engine.isTopLayer() ? epoch.getValidators() : epoch.getCommittees().get(engine.lane());
  }

  /** Returns -1 for a lane that only another epoch has. */
  int getLeader(EngineId engine) {
    if (engine.lane() >= status.laneLeaders().size()) {
      return -1;
    }

    return engine.isTopLayer() ? status.topLayerLeader() : status.laneLeaders().get(engine.lane());
  }

  ReplicaKeys getKeys(int member) {
    return keysByMember.computeIfAbsent(
        member, _ -> environment.loadKeys(member, epoch.getCrypto()));
  }

  /** Returns the committee that this liar belongs to. */
  ValidatorSet getCommittee() {
    return epoch.getCommittees().get(epoch.getLane(self));
  }

  boolean isLaneLeader(EngineId engine) {
    return engine.equals(getCommittee().getEngine()) && getLeader(engine) == self;
  }

  /** Signs a bundle of one instruction. It follows a gap, so the log never takes it. */
  Bundle createFillerBundle(int byteCount) {
    List<Bytes> instructions = List.of(Bytes.wrap(new byte[byteCount]));
    BundleHeader header =
        Bundle.createHeader(
            epoch, new StreamId(self, Liar.FIRST_OWN_STREAM), 1L << 40, instructions);
    Signer signer = environment.loadClientSigner(self, epoch.getCrypto());
    return Bundle.assemble(
        header, 0, signer.sign(header.createMessage(epoch.getClusterId())), instructions);
  }

  /** Signs a push that a behaviour has made up, if its view is led by a member of the coalition. */
  PeerMessage signPush(PeerMessage message) {
    if (message instanceof DisseminationMessage.BatchDelivery batch
        && BatchOffer.NO_SIGNATURE.equals(batch.signature())
        && batch.engine().lane() < epoch.getLaneCount()
        && !batch.engine().isTopLayer()
        && batch.engine().epoch() == epoch.getNumber()) {
      int leader =
          epoch.getCommittees().get(batch.engine().lane()).getLeader(batch.proposal().getView());
      return isHonest(leader) ? batch : batch.withSignature(epoch, getKeys(leader).replySigner());
    }
    return message;
  }

  Bytes signStatement(int member, ValidatorSet validators, Statement statement) {
    return getKeys(member).voteSigner().sign(validators.createMessage(statement));
  }

  /** Adds the coalition's signatures to {@code honestShares}; returns null short of a quorum. */
  @Nullable AggregateSignature completeQuorum(
      ValidatorSet validators, Statement statement, Map<Integer, Bytes> honestShares) {
    if (honestShares.size() < countMissingSigners(validators)) {
      return null;
    }
    Map<Integer, Bytes> shares = new TreeMap<>(honestShares);
    validators.getMembers().stream()
        .filter(coalition::contains)
        .forEach(member -> shares.put(member, signStatement(member, validators, statement)));
    return validators.aggregate(shares);
  }

  /** Has the replica receive {@code message} before its next poll. */
  void injectMessage(int sender, PeerMessage message) {
    injections.add(new Injection(sender, reader.readMessage(message.toBytes())));
  }

  List<Injection> takeInjections() {
    List<Injection> taken = List.copyOf(injections);
    injections.clear();
    return taken;
  }

  void reportDeviation(Deviation deviation) {
    environment.onDeviation(deviation);
  }
}
