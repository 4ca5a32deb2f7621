/** The proofs of accounts and balances. */
package org.zinnia.tierlog.protocol.ledger.proof;
