package org.zinnia.tierlog.lab.bench;

/**
 * Poisson arrivals from {@code startS} to {@code endS} of a run.
 *
 * @param firstMember the busiest of {@code memberCount} consecutive members that share the rate
 */
public record Flow(
    int firstMember, int memberCount, double ratePerS, int payloadBytes, int startS, int endS) {}
