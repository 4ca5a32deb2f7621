/**
 * The agreement engine of both tiers: two-phase, leader-based, linear and pipelined. It has no I/O,
 * threads or clock. Its host feeds it messages, calls {@link
 * org.zinnia.tierlog.consensus.Engine#poll}, and performs its effects.
 *
 * <p>Safety rests on {@code SafetyRules}, the commit rule in {@code Proposal.createVoteStatement},
 * and {@code Recovery}. Everything else decides only when to try, and can cost only time. The
 * argument is in {@code docs/internals/protocol.md}.
 */
package org.zinnia.tierlog.consensus;
