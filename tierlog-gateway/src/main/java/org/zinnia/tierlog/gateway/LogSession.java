package org.zinnia.tierlog.gateway;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.zinnia.tierlog.gateway.payment.CheckpointDirectory;
import org.zinnia.tierlog.gateway.payment.KeyCheckpoints;
import org.zinnia.tierlog.gateway.payment.KeyIndex;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.RocksKeyTable;
import org.zinnia.tierlog.gateway.writer.LogProbe;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.gateway.writer.WriterElection;

/**
 * The parts of a gateway that last for one term of the log. A client's reads never go backwards, so
 * after a recovery plan the gateway needs a new client, and all that has read through the old one.
 */
record LogSession(
    SdkLogAccess log,
    long logTerm,
    LogProbe probe,
    KeyCheckpoints checkpoints,
    KeyIndex keys,
    WriterElection election)
    implements AutoCloseable {
  /** The parts that outlast a term. */
  record Parts(
      GatewaySettings settings,
      MemberIdentity identity,
      MessageCipher cipher,
      RocksKeyTable table,
      CheckpointDirectory checkpointDirectory,
      Supplier<Optional<String>> listenerFailure) {}

  /** Starts an election. The session owns {@code log}, unless this fails. */
  static LogSession start(Parts parts, SdkLogAccess log) throws IOException {
    long logTerm = log.getLogTerm();
    GatewaySettings settings = parts.settings();
    MemberIdentity identity = parts.identity();
    KeyCheckpoints checkpoints =
        new KeyCheckpoints(log, settings.member(), parts.table(), parts.checkpointDirectory());
    KeyIndex keys =
        new KeyIndex(
            log,
            settings.member(),
            parts.table(),
            parts.cipher(),
            settings.retention(),
            checkpoints);
    LogProbe probe =
        new LogProbe(
            log::refreshFloor,
            identity::isRevoked,
            () ->
                LogProbe.computeTimeout(identity.getConfiguration().computeEffectiveParameters()));
    try {
      WriterElection election =
          new WriterElection(
              log,
              probe,
              identity,
              keys,
              parts.listenerFailure(),
              settings.peerAddress(),
              settings.instance());
      return new LogSession(log, logTerm, probe, checkpoints, keys, election);
    } catch (IOException | RuntimeException e) {
      probe.close();
      throw e;
    }
  }

  boolean hasTermEnded() {
    return log.getLogTerm() != logTerm;
  }

  /** Saves the pending payments, and blocks until the key table is unused. It is idempotent. */
  @Override
  public void close() {
    election.resignWriter();
    probe.close();
    log.close();
    election.close();
  }
}
