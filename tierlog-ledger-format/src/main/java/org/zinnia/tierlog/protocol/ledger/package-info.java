/** The settlement ledger as clients see it: transfers, their outcomes, and provable balances. */
package org.zinnia.tierlog.protocol.ledger;
