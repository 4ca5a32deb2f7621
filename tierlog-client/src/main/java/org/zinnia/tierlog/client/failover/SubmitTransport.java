package org.zinnia.tierlog.client.failover;

import java.util.function.Consumer;

/** The effects of a {@link SubmitFailover}. No method calls back before it returns. */
public interface SubmitTransport {
  /** What a replica claims about the whole log. */
  enum LogState {
    NORMAL,
    OVERLOADED,
    STALLED
  }

  /**
   * The unproven status of a replica that serves clients.
   *
   * @param blockTimeMs the timestamp of its last committed block
   * @param isRecentlyDeposed whether it has just been too slow as a leader
   */
  record Health(LogState logState, long blockTimeMs, boolean isRecentlyDeposed) {}

  /** One Submit call. */
  interface Call {
    int getReplica();

    /** Returns whether the connection can take another bundle. */
    boolean isReady();

    void sendBundle(long requestId);

    /** Sends nothing more, but delivers results for a while. */
    void stopSending();
  }

  long getNowMs();

  void scheduleTask(long delayMs, Runnable task);

  Call openCall(int replica);

  /** Runs {@code onActive} if the replica answers that it serves clients. */
  void pingReplica(int replica, Consumer<Health> onActive);

  /**
   * Runs {@code onHealthy} if the replica serves clients and has every entry that this one has
   * seen.
   */
  void probeReplica(int replica, Consumer<Health> onHealthy);

  /** Records in the {@link ReplicaRanking} that the replica was silent or late. */
  void reportStall(int replica);

  /** Counts a move to another replica than the preferred one. */
  void reportFailover();
}
