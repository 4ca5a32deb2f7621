package org.zinnia.tierlog.execution;

import java.util.List;
import org.zinnia.tierlog.core.message.SnapshotManifest;
import org.zinnia.tierlog.core.port.CertifiedSnapshot;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;

/** The first chunk of an executed state, which has everything but the application's part. */
public final class StateHeader {
  private final ExecutionSnapshot.Header header;
  private final ExecutedCounters.Snapshot counters;

  /**
   * Decodes {@code chunk}.
   *
   * @throws IllegalArgumentException unless it belongs to the state that {@code summary} describes
   */
  public StateHeader(StateSummary summary, Bytes chunk) {
    header = ExecutionSnapshot.Header.parse(List.of(chunk));
    Checks.checkArgument(
        header.summary().equals(summary),
        "the snapshot has %s, expected %s",
        header.summary(),
        summary);
    counters = header.streams().createSnapshot();
  }

  public StreamCountersProof proveCounters(int member) {
    return counters.proveCounters(member);
  }

  /** Returns the snapshot of {@code chunks}, of which this is the first. */
  public CertifiedSnapshot createSnapshot(
      SnapshotManifest manifest, List<OrderCertificate> boundaries, List<Bytes> chunks) {
    return new CertifiedSnapshot(
        manifest.block(),
        boundaries,
        manifest.logAccumulator(),
        header.outcomes(),
        header.streams().getNextSequences(),
        chunks);
  }
}
