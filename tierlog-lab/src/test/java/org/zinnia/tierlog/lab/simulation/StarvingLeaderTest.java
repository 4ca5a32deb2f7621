package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.core.message.DisseminationMessage.PushedChunk;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MempoolMessage.BundleForward;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedClient;
import org.zinnia.tierlog.lab.simulation.cluster.SimulatedKeys;
import org.zinnia.tierlog.lab.simulation.invariant.Invariant;
import org.zinnia.tierlog.lab.simulation.invariant.ProgressResumes;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/** The only lane's leader keeps committing, but gives members too little. All times are virtual. */
class StarvingLeaderTest {
  private static final int LIE_START_MS = 6000;
  private static final int LIE_DURATION_MS = 20_000;

  /** Bug 640: each chunk held off the validators' timeout votes for a timeout. */
  @ParameterizedTest
  @ValueSource(ints = {100, 500})
  void chunksDoNotLetALeaderCensor(int chunkIntervalMs) {
    Liar liar =
        new Liar(4) {
          private long chunkCount;

          @Override
          boolean acceptBundle(BundleForward forward) {
            return forward.bundle().getStream().member() != validators.getFirst();
          }

          @Override
          void pollLie(Replica replica, long elapsedMs) {
            if (elapsedMs >= chunkCount * chunkIntervalMs) {
              PushedChunk chunk =
                  new PushedChunk(
                      committee.getEngine(),
                      View.FIRST,
                      ++chunkCount,
                      0,
                      Bytes.wrap(new byte[Limits.CHUNK_BYTES]),
                      Bytes.EMPTY);
              Bytes signature =
                  SimulatedKeys.createReplicaKeys(leader)
                      .replySigner()
                      .sign(chunk.createMessage(cluster.getEpoch(0)));
              networks.getLast().multicast(validators, chunk.withSignature(signature));
            }
          }
        };

    assertThat(liar.measureLongestWaitMs(500)).isLessThan(ProgressResumes.BOUND_MS);
  }

  /** Bug 643. */
  @ParameterizedTest
  @CsvSource({
    "4, 1, false",
    "4, 3, false",
    "4, 1, true",
    "4, 3, true",
    "7, 1, false",
    "7, 6, true"
  })
  void aLeaderThatServesOnlyDemandsStarvesNoMember(
      int memberCount, int victimCount, boolean claimsBacklog) {
    Liar liar =
        new Liar(memberCount) {
          @Override
          boolean acceptBundle(BundleForward forward) {
            int member = forward.bundle().getStream().member();
            if (claimsBacklog) {
              networks
                  .getLast()
                  .multicast(
                      List.of(member),
                      new MempoolMessage.CreditGrant(committee.getEngine(), member, 0, true));
            }
            return forward.route() == BundleForward.Route.DEMANDED
                || validators.indexOf(member) >= victimCount;
          }
        };

    assertThat(liar.measureLongestWaitMs(50)).isLessThan(2L * ProgressResumes.BOUND_MS);
  }

  /** The members offer about 150 bundles a second. */
  @ParameterizedTest
  @CsvSource({"0, 3000", "5, 10000", "20, 10000"})
  void aLeaderFarBelowTheEarlierRateStarvesNoMember(int bundlesPerS, int boundMs) {
    assertThat(new SlowLiar(bundlesPerS).measureLongestWaitMs(20)).isLessThan(boundMs);
  }

  /** Bug 63: such a leader cannot be told from a correct one on a slow machine. */
  @Test
  void aLeaderAboveHalfOfTheEarlierRateStays() {
    Liar liar = new SlowLiar(100);

    liar.measureLongestWaitMs(20);

    Machine validator = liar.cluster.getMachines().get(liar.validators.getFirst());
    assertThat(validator.getStatus().laneLeaders()).containsExactly(liar.leader);
  }

  /** Admits demands at once, unless its rate is 0, and other bundles at that rate. */
  private static final class SlowLiar extends Liar {
    private final int bundlesPerS;
    private final SequencedMap<BundleHeader, Consumer<Replica>> deliveries = new LinkedHashMap<>();
    private long slotCount;

    SlowLiar(int bundlesPerS) {
      super(4);
      this.bundlesPerS = bundlesPerS;
    }

    @Override
    boolean acceptBundle(BundleForward forward) {
      return bundlesPerS > 0 && forward.route() == BundleForward.Route.DEMANDED;
    }

    @Override
    public boolean acceptMessage(int sender, InboundMessage inbound) {
      boolean isAccepted = super.acceptMessage(sender, inbound);
      if (!isAccepted) {
        deliveries.putIfAbsent(
            inbound.getBundles().getFirst().getHeader(),
            replica -> replica.onMessage(sender, inbound));
      }
      return isAccepted;
    }

    @Override
    void pollLie(Replica replica, long elapsedMs) {
      for (; slotCount < elapsedMs * bundlesPerS / 1000; slotCount++) {
        if (!deliveries.isEmpty()) {
          deliveries.pollFirstEntry().getValue().accept(replica);
        }
      }
    }
  }

  /** A cluster of one lane, and the hooks of its first leader. */
  private abstract static class Liar implements ServerHooks {
    final ValidatorSet committee;
    final int leader;
    final List<Integer> validators;
    final Cluster cluster;
    final List<Network> networks = new ArrayList<>();

    Liar(int memberCount) {
      ClusterSpec spec = ClusterSpec.create(memberCount, 1, Scenario.CONTINENTAL);
      committee = new Cluster(spec, Fixtures.SEED).getEpoch(0).getCommittees().getFirst();
      leader = committee.getLeader(View.FIRST);
      validators = committee.getMembers().stream().filter(member -> member != leader).toList();
      cluster =
          new Cluster(
              spec.withMachine(leader, new ClusterSpec.MachineSpec(leader, this, false)),
              Fixtures.SEED);
    }

    abstract boolean acceptBundle(BundleForward forward);

    void pollLie(Replica replica, long elapsedMs) {}

    /**
     * Returns the longest latency of the validators' clients, or the lie's duration if one has a
     * backlog after it.
     */
    long measureLongestWaitMs(int instructionIntervalMs) {
      Invariant.createSafetyInvariants(cluster).forEach(cluster::addObserver);
      cluster.getMachines().forEach(Machine::startProcess);
      List<SimulatedClient> clients =
          validators.stream()
              .map(member -> cluster.addClient(new StreamId(member, 0), instructionIntervalMs, 0))
              .toList();
      cluster.getScheduler().runFor(LIE_START_MS + LIE_DURATION_MS / 2);
      int[] createdCounts = clients.stream().mapToInt(SimulatedClient::getCreatedCount).toArray();
      cluster.getScheduler().runFor(LIE_DURATION_MS / 2);

      return IntStream.range(0, clients.size())
          .mapToLong(
              index ->
                  clients.get(index).getSavedCount() < createdCounts[index]
                      ? LIE_DURATION_MS
                      : Collections.max(clients.get(index).getLatenciesMs()))
          .max()
          .orElseThrow();
    }

    @Override
    public Network decorateNetwork(Network network) {
      networks.add(network);
      return network;
    }

    @Override
    public boolean acceptMessage(int sender, InboundMessage inbound) {
      return getElapsedMs() < 0
          || !(inbound.getMessage() instanceof BundleForward forward)
          || acceptBundle(forward);
    }

    @Override
    public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
      if (getElapsedMs() >= 0) {
        pollLie(replica, getElapsedMs());
      }
      return replica.poll();
    }

    @Override
    public Admission submitBundle(Replica replica, VerifiedBundle bundle) {
      return new Admission.Refused("censored", 0);
    }

    private long getElapsedMs() {
      return cluster.getScheduler().getNowMs() - LIE_START_MS;
    }
  }
}
