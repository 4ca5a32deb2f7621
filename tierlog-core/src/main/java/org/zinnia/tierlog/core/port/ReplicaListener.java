package org.zinnia.tierlog.core.port;
import java.util.function.Consumer;
import java.util.function.BooleanSupplier;

import java.util.function.LongSupplier;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;

/**
 * The replica's requests and notifications to its shell. Called on the protocol thread; must not
 * block.
 */
public interface ReplicaListener {
  /**
   * Asks the shell to call {@link ReplicaStore#sync} off the protocol thread, and to pass the
   * result to the replica's {@code onSynced}. Requests made during one sync share the next.
   */
  void requestSync();

  /**
   * Likewise for {@link ReplicaStore#syncSafetyState} and {@code onSafetySynced}, on a thread of
   * its own. A full sync serves the same purpose, later.
   */
  default void requestSafetySync() {
    requestSync();
  }

  /**
 * Asks the shell to run a check of signatures off the protocol thread, and then to pass its result
 * to {@code resultListener} as an event on that thread. The caller has one outstanding at most.
 */
default void submitVerification(BooleanSupplier check, Consumer<Boolean> resultListener) {
  resultListener.accept(check.getAsBoolean());
}

/**
 * Asks the shell to run a task that reads the store and answers a peer, off the protocol thread.
   * Returns false if the shell's queue is full and the task is dropped.
   */
  boolean submitRead(Runnable task);

  /**
   * Like {@link #submitRead}, for an answer to {@code peer} that no vote waits for. The task runs
   * once live traffic leaves room on the upload, and returns how many bytes it has sent.
   */
  default boolean submitBackgroundRead(int peer, LongSupplier task) {
    return submitRead(
        () -> {
          var _ = task.getAsLong();
        });
  }

  /**
   * Reports a block that {@link LogStore} now returns. Heights are consecutive, except for those
   * that a snapshot skips.
   */
  void onCommitted(CommittedBlock block);

  /**
   * Asks the shell to run execution, because a snapshot or a backfilled block has been appended.
   */
  void requestExecution();

  /**
   * Reports a committed checkpoint for which enough replies have been collected. Heights increase.
   */
  void onSaved(SavedCheckpoint checkpoint);

  /** Reports a message that no correct replica sends. It has been ignored. */
  void onMisbehavior(int member, String cause);

  /** Reports that this replica has begun to send a timeout vote about {@code round}. */
  default void onTimeoutVote(EngineId engine, long round, String cause) {}

  /** Returns whether the application jar with that hash is installed. */
  default boolean hasApplicationJar(Hash jarSha256) {
    return true;
  }

  /** Reports that {@code evidence} has shown a trusted data directory to be old. */
  default void onDiskStale(String evidence) {}

  /**
   * Reports that the replica abstains, because a block would admit another process of its member.
   */
  default void onRivalProposed(String evidence) {}
}
