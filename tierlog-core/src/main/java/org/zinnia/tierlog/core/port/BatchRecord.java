package org.zinnia.tierlog.core.port;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.Proposal;

/** A batch as it was appended. */
public record BatchRecord(Proposal proposal, Bytes body) {}
