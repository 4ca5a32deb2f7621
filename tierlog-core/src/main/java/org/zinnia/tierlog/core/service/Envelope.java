package org.zinnia.tierlog.core.service;

import java.util.List;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** A message with its sender and the bundles in it, all verified. */
public record Envelope(int sender, PeerMessage message, List<VerifiedBundle> bundles) {}
