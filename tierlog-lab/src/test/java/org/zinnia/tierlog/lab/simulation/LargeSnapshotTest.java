package org.zinnia.tierlog.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.SyncMessage.StateRange;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.ClusterSpec;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.ledger.SettlementLedger;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.server.ServerHooks;

/** A state of 9 MB is downloaded from several peers at once. */
class LargeSnapshotTest {
  private static final int WIPED_MEMBER = 3;
  private static final int RANGE_BYTES = 128 << 10;
  private static final int RANGE_DELAY_MS = 10;
  private static final int ACCOUNTS_PER_MEMBER = 320_000;

  /** What member 1 does with each range after the first megabyte. */
  enum Fault {
    SILENT,
    SHORT,
    WRONG_BYTES
  }

  private record SentRange(int member, long offset) {}

  private final List<SentRange> sentRanges = new ArrayList<>();
  private boolean isInstalled;
  private int faultCount;
  private SnapshotCluster run;

  @Test
  void everyPeerSendsAPartAndNoRangeIsSentTwice() {
    recoverWipedReplica(null);

    assertThat(sentRanges).hasSizeGreaterThan(64);
    assertThat(sentRanges).extracting(SentRange::offset).doesNotHaveDuplicates();
    assertThat(
            sentRanges.stream()
                .collect(Collectors.groupingBy(SentRange::member, Collectors.counting())))
        .hasSize(3)
        .allSatisfy((_, rangeCount) -> assertThat(rangeCount).isGreaterThan(15));
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void aFaultyPeerCostsOnlyTime(Fault fault) {
    recoverWipedReplica(fault);

    assertThat(faultCount).isPositive();
  }

  private void recoverWipedReplica(@Nullable Fault fault) {
    ClusterSpec spec = SnapshotCluster.createSpec(4, 1, 32 << 20);
    spec =
        spec.withSyncOptions(
            spec.syncOptions().withSnapshots(SnapshotCluster.LAG_BLOCKS, RANGE_BYTES, 32 << 20));
    for (int member = 0; member < WIPED_MEMBER; member++) {
      Fault memberFault = member == 1 ? fault : null;
      spec =
          spec.withMachine(
              member,
              new ClusterSpec.MachineSpec(
                  member, createHooks(member, memberFault), memberFault == null));
    }
    run =
        new SnapshotCluster(
            spec,
            1,
            _ -> true,
            cluster ->
                cluster.setLedgerDecorator(
                    _ -> new SettlementLedger(addAccounts(cluster.getEpoch(0).getGenesis()))));
    run.commitBlocks(80);
    Machine wiped = run.getMachine(WIPED_MEMBER);

    wiped.wipeDisk();
    wiped.startProcess();

    run.waitUntil(() -> wiped.getLog().getSpans().size() > 1, "a snapshot is installed");
    isInstalled = true;
    run.checkEquivalence(wiped, run.getMachine(0));
  }

  private static Genesis addAccounts(Genesis genesis) {
    List<Member> members =
        genesis.members().stream()
            .map(
                member ->
                    new Member(
                        member.name(),
                        member.region(),
                        member.peerAddress(),
                        member.clientAddress(),
                        member.voteKey(),
                        member.possessionProof(),
                        member.replyKey(),
                        member.tlsCertificate(),
                        member.clientKeys(),
                        ACCOUNTS_PER_MEMBER,
                        member.openingBalance()))
            .toList();
    return new Genesis("large", genesis.seed(), 1, genesis.parameters(), members);
  }

  private ServerHooks createHooks(int member, @Nullable Fault fault) {
    return new ServerHooks() {
      @Override
      public Network decorateNetwork(Network network) {
        return (members, message) -> {
          if (!(message instanceof PeerMessage.Sync(StateRange range))
              || range.request().length() == 1
              || isInstalled) {
            network.multicast(members, message);
            return;
          }
          sentRanges.add(new SentRange(member, range.request().offset()));
          Bytes bytes =
              fault == null || range.request().offset() < 1 << 20
                  ? range.bytes()
                  : applyFault(fault, range.bytes());
          if (bytes != null) {
            PeerMessage answer = new PeerMessage.Sync(new StateRange(range.request(), bytes));
            run.cluster
                .getScheduler()
                .scheduleAfter(RANGE_DELAY_MS, () -> network.multicast(members, answer));
          }
        };
      }
    };
  }

  private @Nullable Bytes applyFault(Fault fault, Bytes bytes) {
    faultCount++;
    return switch (fault) {
      case SILENT -> null;
      case SHORT -> Bytes.EMPTY;
      case WRONG_BYTES -> Bytes.wrap(new byte[bytes.getLength()]);
    };
  }
}
