/** The Merkle key-value state, with its proofs and snapshots. See journal/merkle-state.md. */
package org.zinnia.tierlog.runtime.state;
