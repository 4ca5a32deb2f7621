package org.zinnia.tierlog.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.failover.SubmitFailover;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * One member's open-loop load. Like the SDK, it has a stream for each lane, lingers to fill a
 * bundle, and gives it to the stream with the fewest in flight.
 */
public final class LoadClient {
  /** An instruction stands for 40 of 400 B, which keeps execution out of the run time. */
  public static final int INSTRUCTION_BYTES = 16_000;

  private static final int MAX_BUNDLE_INSTRUCTIONS = 4;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final SavedListener savedListener;
  private final Bytes instruction;
  private final List<StreamState> streams;
  private final SimulatedSubmitter submitter;

  /** The creation times of the instructions that are in no bundle yet. */
  private final List<Long> draft = new ArrayList<>();

  private long sealedCount;

  /** Is told of each instruction when it is saved. */
  @FunctionalInterface
  public interface SavedListener {
    void onSaved(BundleHeader bundle, long creationMs, long sealedMs);
  }

  private static final class StreamState {
    final StreamId id;
    int unsavedCount;
    long nextSequence;

    StreamState(StreamId id) {
      this.id = id;
    }
  }

  /**
   * A sealed bundle. It is encoded when it is first sent, so that a backlog takes little memory.
   */
  final class SealedBundle implements SubmitFailover.QueuedBundle {
    private final StreamState stream;
    private final long firstSequence;
    private final List<Long> creationTimesMs = List.copyOf(draft);
    private final long sealedMs = scheduler.getNowMs();
    private @Nullable VerifiedBundle bundle;

    private SealedBundle(StreamState stream) {
      this.stream = stream;
      this.firstSequence = stream.nextSequence;
    }

    @Override
    public int getStream() {
      return stream.id.stream();
    }

    @Override
    public int getByteCount() {
      return getBundle().getByteCount();
    }

    VerifiedBundle getBundle() {
      if (bundle == null || bundle.getHeader().findTermFault(cluster.getLatestEpoch()) != null) {
        bundle =
            SimulatedKeys.createBundle(
                cluster.getLatestEpoch(),
                stream.id,
                firstSequence,
                Collections.nCopies(creationTimesMs.size(), instruction));
      }
      return bundle;
    }

    void onSaved() {
      stream.unsavedCount--;
      creationTimesMs.forEach(
          creationMs -> savedListener.onSaved(getBundle().getHeader(), creationMs, sealedMs));
    }
  }

  LoadClient(Cluster cluster, int member, SavedListener savedListener) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.savedListener = savedListener;
    AccountId account = new AccountId(member, 0);
    Bytes attachment = Bytes.wrap(new byte[INSTRUCTION_BYTES - Transfer.HEADER_BYTES]);
    this.instruction = new Transfer(account, account, 1, attachment).toBytes();
    this.streams =
        IntStream.range(0, cluster.getSpec().committeeCount())
            .mapToObj(number -> new StreamState(new StreamId(member, number)))
            .toList();
    this.submitter = new SimulatedSubmitter(cluster, cluster.getMachines().get(member));
  }

  /** Returns the member whose replica the client sends through. */
  public int getEntryReplica() {
    return submitter.getFailover().getReplica();
  }

  public void createInstruction() {
    long bundleNumber = sealedCount;
    draft.add(scheduler.getNowMs());
    if (draft.size() == MAX_BUNDLE_INSTRUCTIONS) {
      sealDraft(bundleNumber);
    } else if (draft.size() == 1) {
      scheduler.scheduleAfter(
          cluster.getSpec().parameters().bundleLingerMs(), () -> sealDraft(bundleNumber));
    }
  }

  private void sealDraft(long bundleNumber) {
    if (bundleNumber == sealedCount) {
      StreamState stream =
          Collections.min(streams, Comparator.comparingInt(state -> state.unsavedCount));
      SealedBundle bundle = new SealedBundle(stream);
      stream.nextSequence += draft.size();
      stream.unsavedCount++;
      sealedCount++;
      draft.clear();
      submitter.getFailover().submitBundle(bundle);
    }
  }
}
