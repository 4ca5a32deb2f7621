package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.BlockRuns;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.EventStore;
import org.zinnia.tierlog.core.port.LogLeaves;
import org.zinnia.tierlog.core.port.LogTip;
import org.zinnia.tierlog.core.port.OutcomeTransfer;
import org.zinnia.tierlog.core.port.RecoveredState;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.port.RetentionStore;
import org.zinnia.tierlog.core.port.Salvage;
import org.zinnia.tierlog.core.port.Span;
import org.zinnia.tierlog.core.port.SpanStart;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

/** A replica's store that reports each engine state and proposal that is appended to it. */
record ObservedStore(ReplicaStore store, Machine machine, @Nullable BatchCache cache)
    implements ReplicaStore {
  @Override
  public void appendEngineState(EngineState state) {
    store.appendEngineState(state);
    machine.getObserver().onEngineStateAppended(machine, state);
  }

  @Override
  public RecoveredState getRecoveredState() {
    return store.getRecoveredState();
  }

  @Override
  public Salvage getSalvage() {
    return store.getSalvage();
  }

  @Override
  public long appendBatch(Proposal proposal, Bytes body) {
    long position =
        store.appendBatch(proposal, cache == null ? body : cache.addBody(proposal, body));
    machine.getObserver().onProposalAppended(machine, proposal);
    return position;
  }

  @Override
  public void appendBlock(Proposal proposal) {
    store.appendBlock(proposal);
    machine.getObserver().onProposalAppended(machine, proposal);
  }

  @Override
  public void appendCommit(CommittedBlock block) {
    store.appendCommit(block);
  }

  @Override
  public void appendRecoveryMarker(RecoveryMarker marker) {
    store.appendRecoveryMarker(marker);
  }

  @Override
  public Map<Integer, StartProof> readStartProofs() {
    return store.readStartProofs();
  }

  @Override
  public void replaceStartProofs(Map<Integer, StartProof> proofsByMember) {
    store.replaceStartProofs(proofsByMember);
  }

  @Override
  public @Nullable QuorumCertificate readTipCertificate() {
    return store.readTipCertificate();
  }

  @Override
  public void replaceTipCertificate(QuorumCertificate certificate) {
    store.replaceTipCertificate(certificate);
  }

  @Override
  public long getDirectoryId() {
    return store.getDirectoryId();
  }

  @Override
  public List<Long> getStartIds() {
    return store.getStartIds();
  }

  @Override
  public void claimMark() {
    store.claimMark();
  }

  @Override
  public long getNonceHeight() {
    return store.getNonceHeight();
  }

  @Override
  public void appendNonceHeight(long height) {
    store.appendNonceHeight(height);
  }

  @Override
  public long getAppendedPosition() {
    return store.getAppendedPosition();
  }

  @Override
  public long sync() {
    return store.sync();
  }

  @Override
  public long getLastBatchPosition() {
    return store.getLastBatchPosition();
  }

  @Override
  public long getCommittedHeight() {
    return store.getCommittedHeight();
  }

  @Override
  public CommittedBlock readBlock(long height) {
    return store.readBlock(height);
  }

  @Override
  public BatchRecord readBatch(long position) {
    BatchRecord stored = store.readBatch(position);
    return cache == null ? stored : cache.restoreBody(stored);
  }

  @Override
  public List<Span> getSpans() {
    return store.getSpans();
  }

  @Override
  public long getMissingBlockCount() {
    return store.getMissingBlockCount();
  }

  @Override
  public List<OrderCertificate> getBoundaries() {
    return store.getBoundaries();
  }

  @Override
  public MerkleAccumulator readAccumulator(long height) {
    return store.readAccumulator(height);
  }

  @Override
  public LogTip readTip(long height) {
    return store.readTip(height);
  }

  @Override
  public void appendCertifiedCommit(CommittedBlock block) {
    store.appendCertifiedCommit(block);
  }

  @Override
  public void appendSpanStart(SpanStart start) {
    store.appendSpanStart(start);
  }

  @Override
  public void appendRuns(BlockRuns runs) {
    store.appendRuns(runs);
  }

  @Override
  public void appendOrphan(Proposal proposal, Bytes body) {
    store.appendOrphan(proposal, body);
  }

  @Override
  public void appendLeaves(LogLeaves leaves) {
    store.appendLeaves(leaves);
  }

  @Override
  public OutcomeTransfer getOutcomeTransfer() {
    return store.getOutcomeTransfer();
  }

  @Override
  public void appendSnapshot(CertifiedSnapshot snapshot) {
    store.appendSnapshot(snapshot);
  }

  @Override
  public OptionalLong findHeightByIndex(long index) {
    return store.findHeightByIndex(index);
  }

  @Override
  public OptionalLong findHeightBySequence(StreamId stream, long sequence) {
    return store.findHeightBySequence(stream, sequence);
  }

  @Override
  public long getNextSequence(StreamId stream) {
    return store.getNextSequence(stream);
  }

  @Override
  public MerkleProof proveBlock(long height, long checkpointHeight) {
    return store.proveBlock(height, checkpointHeight);
  }

  @Override
  public RetentionStore getRetention() {
    return store.getRetention();
  }

  @Override
  public EventStore getEventStore() {
    return store.getEventStore();
  }
}
