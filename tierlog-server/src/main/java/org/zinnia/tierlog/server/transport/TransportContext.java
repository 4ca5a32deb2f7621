package org.zinnia.tierlog.server.transport;

import java.util.concurrent.Semaphore;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.server.egress.EgressScheduler;

/** What all links and connections of one transport share. */
record TransportContext(
    Hash clusterId,
    TransportSettings settings,
    PeerTls tls,
    InboundContext inbound,
    ConnectionHooks hooks,
    ConnectionLog log,
    EgressScheduler egress,
    Semaphore paddingPermits) {}
