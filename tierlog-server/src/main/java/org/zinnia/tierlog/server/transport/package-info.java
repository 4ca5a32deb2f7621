/**
 * Messages between replicas, over TCP with mutual TLS.
 *
 * <p>A replica has one {@code PeerLink} per peer and traffic class, which connects on the first
 * send, or earlier through the {@code Preconnector}. Inside TLS a connection carries frames: a
 * four-byte big-endian length, then that many bytes. The first frame in each direction is a {@code
 * Hello}, an empty frame is an acknowledgement, and any other is one message. The dialling side
 * sends messages straight after its hello.
 */
package org.zinnia.tierlog.server.transport;
