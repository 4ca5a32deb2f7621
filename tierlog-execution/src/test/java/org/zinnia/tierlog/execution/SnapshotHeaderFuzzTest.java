package org.zinnia.tierlog.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

class SnapshotHeaderFuzzTest {
  @Test
  void aMutatedHeaderIsRejectedOrKeepsItsCountersAndMatchesItsSummary() {
    ExecutedCounters counters = new ExecutedCounters(4);
    counters.recordRun(new Run(new BundleHeader(new StreamId(2, 3), 0, 0, 0, 5, Hash.ZERO), 0, 0));
    ExecutedCounters.Snapshot streams = counters.createSnapshot();
    MerkleAccumulator outcomes = MerkleAccumulator.EMPTY.appendLeaf(SigningCluster.createHash(1));
    StateSummary summary =
        new StateSummary(
            new ProposalRef(4, Hash.ZERO),
            5,
            1,
            outcomes.computeRoot(),
            streams.computeDigest(),
            Hash.ZERO);

    MutationFuzzer.assertOnlyThrows(
        DecodeException.class,
        List.of(new Encoder().writeByte(1).write(summary).write(outcomes).write(streams).toBytes()),
        input -> {
          ExecutionSnapshot.Header header =
              Decoder.decodeAll(input, ExecutionSnapshot.Header::decode);
          assertThat(header.streams().createSnapshot()).isEqualTo(streams);
          assertThat(header.outcomes().computeRoot()).isEqualTo(header.summary().outcomeRoot());
        });
  }
}
