/**
 * A replica as a deterministic state machine: lanes, relay, ordering, epochs and catch-up, with no
 * I/O, threads or clock. {@link org.zinnia.tierlog.replica.Replica} is the entry point.
 */
package org.zinnia.tierlog.replica;
