package org.zinnia.tierlog.server.monitoring;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.zinnia.tierlog.consensus.ProposalTracer;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.log.BundleHeader;

/**
 * Turns the steps of proposals and bundles into durations of stages. The protocol thread owns it.
 */
public final class StageTracker implements ProposalTracer {
  /** Covers several seconds of steps, and of bundles. Older ones are forgotten. */
  private static final int MAX_ENTRY_COUNT = 4096;

  private final DurationRecorder recorder;
  private final LongSupplier clockNs;
  private final SequencedMap<StepKey, Long> stepTimesNs = new LinkedHashMap<>();
  private final SequencedMap<StepKey, Long> laneCommitTimesNs = new LinkedHashMap<>();
  private final SequencedMap<BundleHeader, Long> submitTimesNs = new LinkedHashMap<>();
  private final SequencedMap<BundleHeader, CommittedBundle> unsavedBundles = new LinkedHashMap<>();
  private long eventStartNs;

  private record StepKey(Step step, EngineId engine, long height) {}

  private record CommittedBundle(long height, long submittedNs, long committedNs) {}

  public StageTracker(DurationRecorder recorder, LongSupplier clockNs) {
    this.recorder = recorder;
    this.clockNs = clockNs;
  }

  /** Reports a message that the replica is about to handle. */
  public void onMessage(PeerMessage message) {
    if (message instanceof DisseminationMessage.LaneCommit commit) {
      long height = commit.certificate().getCommitted().height();
      StepKey key = new StepKey(Step.COMMIT_CERTIFIED, commit.engine(), height);
      putBounded(laneCommitTimesNs, key, laneCommitTimesNs.getOrDefault(key, eventStartNs));
    }
  }

  /** Reports that the protocol thread starts on an event or a poll. */
  public void onEventStarted() {
    eventStartNs = clockNs.getAsLong();
  }

  @Override
  public void traceStep(Step step, EngineId engine, long height) {
    long nowNs = clockNs.getAsLong();
    StepKey key = new StepKey(step, engine, height);
    // A proposal is accepted after its certificate has been verified, which is part of the check.
    putBounded(stepTimesNs, key, step == Step.ACCEPTED ? eventStartNs : nowNs);
    boolean isBlock = engine.isTopLayer();
    switch (step) {
      case PROPOSED ->
          recordSince(
              Step.BUILD_STARTED, key, isBlock ? Stage.BLOCK_BUILD : Stage.LANE_BUILD, nowNs);
      case CERTIFIED -> {
        recordSince(
            Step.PROPOSED,
            key,
            isBlock ? Stage.BLOCK_FIRST_ROUND : Stage.LANE_FIRST_ROUND,
            eventStartNs);
        recorder.recordStage(
            isBlock ? Stage.BLOCK_AGGREGATION : Stage.LANE_AGGREGATION, nowNs - eventStartNs);
      }
      case COMMIT_CERTIFIED -> {
        recordSince(
            Step.CERTIFIED,
            key,
            isBlock ? Stage.BLOCK_SECOND_ROUND : Stage.LANE_SECOND_ROUND,
            nowNs);
        // Several certificates can commit one proposal.
        stepTimesNs.remove(new StepKey(Step.CERTIFIED, engine, height));
      }
      case HEADER_VALIDATED -> recordSince(Step.ACCEPTED, key, Stage.BLOCK_VOTER_HEADER, nowNs);
      case DATA_AVAILABLE -> recordSince(Step.HEADER_VALIDATED, key, Stage.BLOCK_VOTER_DATA, nowNs);
      case VOTE_SIGNED -> {
        if (isBlock) {
          recordSince(Step.DATA_AVAILABLE, key, Stage.BLOCK_VOTER_SEQUENCING, nowNs);
        } else {
          recordSince(Step.ACCEPTED, key, Stage.LANE_VOTER_CHECK, nowNs);
        }
      }
      case VOTE_SENT ->
          recordSince(
              Step.VOTE_SIGNED,
              key,
              isBlock ? Stage.BLOCK_VOTER_SYNC : Stage.LANE_VOTER_SYNC,
              nowNs);
      case BUILD_STARTED, ACCEPTED -> {}
    }
  }

  public void onSubmitted(BundleHeader bundle) {
    putBounded(submitTimesNs, bundle, submitTimesNs.getOrDefault(bundle, eventStartNs));
  }

  public void onCommitted(CommittedBlock block) {
    long nowNs = clockNs.getAsLong();
    EngineId engine = block.proposal().getEngine();
    long acceptedNs =
        stepTimesNs.getOrDefault(new StepKey(Step.ACCEPTED, engine, block.getHeight()), nowNs);
    for (StoredRun run : block.runs()) {
      Long submittedNs = submitTimesNs.remove(run.run().bundle());
      if (submittedNs != null && acceptedNs - submittedNs >= 0) {
        recorder.recordStage(Stage.ENTRY_TO_BLOCK, acceptedNs - submittedNs);
        recorder.recordStage(Stage.ENTRY_TO_COMMIT, nowNs - acceptedNs);
        putBounded(
            unsavedBundles,
            run.run().bundle(),
            new CommittedBundle(block.getHeight(), submittedNs, nowNs));
      }
    }
    Long builtNs = stepTimesNs.get(new StepKey(Step.BUILD_STARTED, engine, block.getHeight()));
    for (StoredBatch batch : block.batches()) {
      EngineId lane = new EngineId(engine.epoch(), batch.lane());
      Long arrivedNs =
          laneCommitTimesNs.remove(new StepKey(Step.COMMIT_CERTIFIED, lane, batch.ref().height()));
      if (builtNs != null && arrivedNs != null) {
        recorder.recordStage(Stage.BLOCK_WAIT, Math.max(0, builtNs - arrivedNs));
      }
    }
  }

  public void onSaved(long height) {
    long nowNs = clockNs.getAsLong();
    while (!unsavedBundles.isEmpty() && unsavedBundles.firstEntry().getValue().height() <= height) {
      CommittedBundle bundle = unsavedBundles.pollFirstEntry().getValue();
      recorder.recordStage(Stage.ENTRY_TO_RECEIPT, nowNs - bundle.committedNs());
      recorder.recordStage(Stage.ENTRY_TOTAL, nowNs - bundle.submittedNs());
    }
  }

  private void recordSince(Step start, StepKey end, Stage stage, long endNs) {
    Long startNs = stepTimesNs.get(new StepKey(start, end.engine(), end.height()));
    if (startNs != null) {
      recorder.recordStage(stage, Math.max(0, endNs - startNs));
    }
  }

  private static <K, V> void putBounded(SequencedMap<K, V> map, K key, V value) {
    map.put(key, value);
    if (map.size() > MAX_ENTRY_COUNT) {
      map.pollFirstEntry();
    }
  }
}
