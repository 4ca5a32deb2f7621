package org.zinnia.tierlog.core.budget;

import org.zinnia.tierlog.protocol.log.Run;

/** The time that this replica has taken to execute {@code run}. */
public record RunTime(Run run, double durationMs) {}
