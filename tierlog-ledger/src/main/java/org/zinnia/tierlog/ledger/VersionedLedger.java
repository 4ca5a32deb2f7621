package org.zinnia.tierlog.ledger;

import java.util.List;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** The ledger under one range of protocol versions. {@link StateMachine} specifies the methods. */
sealed interface VersionedLedger permits LegacyLedger, ApplicationMachine {
  void beginBlock(long timestampMs);

  byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions);

  void endBlock();

  void applyConfiguration(Configuration configuration);

  StateMachine.Snapshot createSnapshot();
}
