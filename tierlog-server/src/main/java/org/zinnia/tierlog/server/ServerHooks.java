package org.zinnia.tierlog.server;

import io.grpc.ServerServiceDefinition;
import io.netty.channel.Channel;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.transport.ConnectionHooks;
import org.zinnia.tierlog.storage.Disk;

/**
 * Where tests inject faults into a replica. Only code that embeds the server can supply hooks; no
 * config file can. Each default leaves the behaviour unchanged.
 */
public interface ServerHooks extends ConnectionHooks {
  ServerHooks NONE = new ServerHooks() {};

  /** Wraps the data directory before the store opens. */
  default Disk decorateDisk(Disk disk) {
    return disk;
  }

  /** Returns whether a start may take a directory of an earlier release as its member's latest. */
  default boolean isMigrationConfirmed() {
    return false;
  }

  /** Wraps the network that the replica sends through. */
  default Network decorateNetwork(Network network) {
    return network;
  }

  /** Sees each verified message on the protocol thread, and returns false to drop it. */
  default boolean acceptMessage(int sender, InboundMessage message) {
    return true;
  }

  /** Passes a client's bundle to the replica, on the protocol thread. */
  default Admission submitBundle(Replica replica, VerifiedBundle bundle) {
    return replica.submit(bundle);
  }

  /** Polls the replica, whose time has been set, and returns the time of the next poll. */
  default long pollReplica(Replica replica, long nowMs, long wallClockMs) {
    return replica.poll();
  }

  /** Sees each committed block, on the protocol thread. */
  default void onCommitted(CommittedBlock block) {}

  /** Sees each checkpoint that has enough replies, on the protocol thread. */
  default void onSaved(SavedCheckpoint checkpoint) {}

  /** Returns the replica's monotonic time at {@code nowMs}, on the protocol thread. */
  default long readReplicaTimeMs(long nowMs) {
    return nowMs;
  }

  /** Returns when the replica's monotonic time will reach {@code deadlineMs}. */
  default long convertDeadlineMs(long deadlineMs) {
    return deadlineMs;
  }

  /**
   * Returns whether the replica's monotonic time is slower than real time. Called on any thread.
   */
  default boolean isClockSlow() {
    return false;
  }

  /** Returns the Unix time. Called on any thread. */
  default long getWallClockMs() {
    return System.currentTimeMillis();
  }

  /** Wraps the gRPC service, outside its authentication. */
  default ServerServiceDefinition decorateService(ServerServiceDefinition service) {
    return service;
  }

  /** Sees an accepted gRPC connection on its event loop, while its pipeline is empty. */
  default void onClientAccepted(Channel channel) {}
}
