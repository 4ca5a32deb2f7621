package org.zinnia.tierlog.core.lane;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.context.ReplicaContext;
import org.zinnia.tierlog.core.context.StreamCounters;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.BundleForward.Route;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/**
 * What a committee member does with bundles. As the leader it admits or refuses them. Otherwise it
 * passes them to the leader.
 */
final class LaneIntake {
  private final ReplicaContext context;
  private final Parameters parameters;
  private final EngineId engine;
  private final StreamCounters counters;
  private final BundleQueue queue = new BundleQueue();

  /**
   * For a refused stream, until when the bundles that were already on their way are dropped without
   * an answer.
   */
  private final Map<StreamId, Long> quietUntilMs = new HashMap<>();

  /**
   * For each stream, the end of what this leader has admitted without a gap from the committed log.
   * All of that is ordered if the view lasts, so a resent copy would only use up the window.
   */
  private final Map<StreamId, Long> admittedSequences = new HashMap<>();

  private @Nullable View view;
  private int leader = -1;
  private long lastEmptyMs;

  LaneIntake(
      ReplicaContext context, Parameters parameters, EngineId engine, StreamCounters counters) {
    this.context = context;
    this.parameters = parameters;
    this.engine = engine;
    this.counters = counters;
  }

  /** Drops the queue when the leader changes: entry replicas resend to the new one. */
  void setView(View currentView, int currentLeader) {
    if (!currentView.equals(view)) {
      view = currentView;
      admittedSequences.clear();
    }
    if (leader != currentLeader) {
      leader = currentLeader;
      queue.clear();
      quietUntilMs.clear();
    }
  }

  void onBundle(int sender, Route route, VerifiedBundle bundle, long queueCapacity) {
    if (counters.isOrdered(bundle.getHeader())) {
      return;
    }
    if (leader == context.getSelf()) {
      admit(sender, bundle, queueCapacity);
    } else if (route == Route.ENTRY) {
      context.outbox().forwardBundle(List.of(leader), engine, Route.MEMBER, bundle);
    }
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Returns for how long the queue has not been empty. */
  long getBusyMs() {
    return queue.isEmpty() ? 0 : context.getNowMs() - lastEmptyMs;
  }

  BatchBody takeBatch(long preferredByteCount) {
    return BatchBody.concatenate(queue.take(Math.min(preferredByteCount, Limits.MAX_BATCH_BYTES)));
  }

  /**
   * Admits only what continues its stream, so that neither a duplicate nor a gap uses up the
   * window.
   */
  private void admit(int sender, VerifiedBundle bundle, long queueCapacity) {
    BundleHeader header = bundle.getHeader();
    StreamId stream = header.stream();
    long nextSequence =
        Math.max(counters.getNextSequence(stream), admittedSequences.getOrDefault(stream, 0L));
    if (header.firstSequence() > nextSequence) {
      if (context.getNowMs() >= quietUntilMs.getOrDefault(stream, Long.MIN_VALUE)) {
        refuse(sender, stream, nextSequence, 0);
      }
    } else if (header.getEndSequence() > nextSequence) {
      lastEmptyMs = queue.isEmpty() ? context.getNowMs() : lastEmptyMs;
      if (queue.offer(bundle, queueCapacity)) {
        admittedSequences.put(stream, header.getEndSequence());
        quietUntilMs.remove(stream);
      } else {
        refuse(sender, stream, nextSequence, 2 * parameters.laneIntervalMs());
      }
    }
  }

  private void refuse(int sender, StreamId stream, long nextSequence, int retryAfterMs) {
    quietUntilMs.put(stream, context.getNowMs() + parameters.roundTripMs());
    context
        .outbox()
        .send(sender, new PeerMessage.BundleRefusal(engine, stream, nextSequence, retryAfterMs));
  }
}
