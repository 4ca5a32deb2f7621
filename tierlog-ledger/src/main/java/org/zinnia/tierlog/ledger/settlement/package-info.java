/** The settlement ledger's rules, as an application. docs/reference/ledger.md specifies them. */
package org.zinnia.tierlog.ledger.settlement;
