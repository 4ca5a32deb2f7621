package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.ExactlyOnceInOrder;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.replica.audit.AuditReport;
import org.zinnia.tierlog.replica.audit.Auditor;
import org.zinnia.tierlog.server.ServerHooks;
import org.zinnia.tierlog.storage.LogCursor;
import org.zinnia.tierlog.storage.SegmentStore;
import org.zinnia.tierlog.storage.memory.MemoryDisk;

/** A record of the generation stream revokes the earlier bundles of a member's gateways. */
class WriterGenerationTest {
  private static final StreamId STREAM = new StreamId(2, StreamId.FIRST_GATEWAY_STREAM);
  private static final StreamId GENERATION_STREAM = STREAM.getGenerationStream();
  private static final int MEMBER_COUNT = 8;

  /** By member: the bundles that its replica receives from clients in its next step. */
  private final ListMultimap<Integer, VerifiedBundle> submissions = ArrayListMultimap.create();

  private SnapshotCluster run;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachGenerationContinuesTheStreamThatItsPredecessorKeepsWriting(int laneCount) {
    startCluster(laneCount);
    List<Integer> leaders = run.getMachine(0).getStatus().laneLeaders();

    for (int generation = 0; generation < 12; generation++) {
      runGeneration(generation, generation / 2);
    }
    run.cluster.getScheduler().runFor(20_000);

    assertThat(countRevokedBundles(run.getMachine(0).getLog())).isPositive();
    assertThat(run.getMachine(0).getStatus().laneLeaders()).isEqualTo(leaders);
  }

  @Test
  void generationsSurviveRestartsSnapshotsAndBackfillAndPassAnAudit() {
    startCluster(2);
    runGeneration(0, 1);
    run.cluster.getMachines().forEach(Machine::cutPower);
    run.cluster.getMachines().forEach(Machine::startProcess);
    run.cluster.getMachines().forEach(run::waitUntilActive);
    runGeneration(1, 1);
    runGeneration(2, 1);
    run.commitBlocks(4 * SnapshotCluster.LAG_BLOCKS);
    Machine wiped = run.getMachine(3);
    wiped.wipeDisk();
    wiped.startProcess();
    run.waitUntilActive(wiped);
    runGeneration(3, 3);
    runGeneration(4, 3);

    run.checkEquivalence(wiped, run.getMachine(0));
    assertThat(wiped.getLog().getSpans()).hasSizeGreaterThan(1);
    assertThat(countRevokedBundles(wiped.getLog())).isPositive();
    long height = wiped.getLog().getCommittedHeight();
    Epoch first = run.cluster.getEpoch(0);
    ((SegmentStore) wiped.getLog()).sync();
    List<MemoryDisk> disks = new ArrayList<>();
    wiped.damageDisk(disk -> disks.add(disk.copy()));
    AuditReport report =
        new Auditor(first, new SettlementLedger(first.getGenesis()), List::stream)
            .auditLog(new LogCursor(disks.getFirst(), first.getClusterId()), _ -> {});
    assertThat(report.violation()).isNull();
    assertThat(report.verified().height()).isGreaterThan(height - 3);
  }

  private void startCluster(int laneCount) {
    ClusterSpec spec = SnapshotCluster.createSpec(MEMBER_COUNT, laneCount, 1 << 20);
    for (int member = 0; member < MEMBER_COUNT; member++) {
      spec =
          spec.withMachine(member, new ClusterSpec.MachineSpec(member, createHooks(member), true));
    }
    // That invariant knows only the instructions of simulated clients.
    run =
        new SnapshotCluster(
            spec, Fixtures.SEED, invariant -> !(invariant instanceof ExactlyOnceInOrder));
    run.cluster.getMachines().forEach(run::waitUntilActive);
    run.commitBlocks(8);
  }

  private ServerHooks createHooks(int member) {
    return new ServerHooks() {
      // Replay may otherwise finish before any snapshot.
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) ->
            (run == null ? network : run.createReplayFilter().decorateNetwork(network))
                .multicast(members, message);
      }

      @Override
      public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
        submissions.removeAll(member).forEach(replica::submit);
        return replica.poll();
      }
    };
  }

  /** Saves one bundle, and then keeps sending while the next generation's record is ordered. */
  private void runGeneration(long generation, int entryMember) {
    LogStore log = run.getMachine(entryMember).getLog();
    run.waitUntil(() -> log.getNextSequence(GENERATION_STREAM) == generation, "the generation");
    long firstSequence = log.getNextSequence(STREAM);
    submitBundle(entryMember, STREAM, firstSequence, generation);
    assertThat(
            run.cluster
                .getScheduler()
                .runUntil(
                    () -> log.getNextSequence(STREAM) > firstSequence,
                    run.cluster.getSpec().parameters().resendTimeoutMs()))
        .as("generation %d saves its first bundle within the resend timeout", generation)
        .isTrue();

    submitBundle(7, GENERATION_STREAM, generation, generation);
    long sequence = firstSequence + 1;
    while (log.getNextSequence(GENERATION_STREAM) == generation) {
      assertThat(sequence).isLessThan(firstSequence + 5000);
      submitBundle(entryMember, STREAM, sequence++, generation);
      run.cluster.getScheduler().runFor(5);
    }
  }

  private void submitBundle(int entryMember, StreamId stream, long sequence, long generation) {
    Epoch epoch = run.cluster.getLatestEpoch();
    List<Bytes> instructions = List.of(Bytes.encodeUtf8("payment"));
    BundleHeader header = Bundle.createHeader(stream, 0, sequence, generation, instructions);
    Bytes signature =
        SimulatedKeys.createClientSigner(stream.member())
            .sign(header.createMessage(epoch.getClusterId()));
    submissions.put(
        entryMember,
        VerifiedBundle.verify(Bundle.assemble(header, 0, signature, instructions), epoch));
  }

  /** Checks each run's generation, and counts the revoked bundles in the ordered batches. */
  private static long countRevokedBundles(LogStore log) {
    long generation = 0;
    long revokedCount = 0;
    for (long height = 1; height <= log.getCommittedHeight(); height++) {
      CommittedBlock block = log.readBlock(height);
      List<BundleHeader> ordered =
          block.runs().stream().map(stored -> stored.run().bundle()).toList();
      for (BundleHeader header : ordered) {
        if (header.stream().equals(GENERATION_STREAM)) {
          generation++;
        } else if (header.stream().equals(STREAM)) {
          assertThat(header.writerId())
              .as("the generation at height %d", height)
              .isEqualTo(generation);
        }
      }
      for (StoredBatch batch : block.batches()) {
        Bytes body = log.readBatch(batch.position()).body();
        for (Decoder decoder = new Decoder(body); decoder.getOffset() < body.getLength(); ) {
          BundleHeader header = Bundle.decode(decoder).computeHeader();
          if (header.stream().equals(STREAM)
              && header.writerId() < generation
              && !ordered.contains(header)) {
            revokedCount++;
          }
        }
      }
    }
    return revokedCount;
  }
}
