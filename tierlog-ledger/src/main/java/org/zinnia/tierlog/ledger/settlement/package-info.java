/** The settlement ledger's rules, as an application. docs/ledger.md specifies them. */
package org.zinnia.tierlog.ledger.settlement;
