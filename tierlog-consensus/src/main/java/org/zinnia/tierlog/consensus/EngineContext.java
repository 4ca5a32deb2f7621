package org.zinnia.tierlog.consensus;

/** What all parts of one {@link Engine} share. */
record EngineContext(
    EngineConfig config,
    Chain chain,
    EngineHost host,
    StepClock clock,
    Peers peers,
    SafetyRules safety,
    HighestCertificates certificates) {}
