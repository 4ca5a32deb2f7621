/** Runs an application: transactions, outcome codes, event feeds and failures. It does no I/O. */
package org.zinnia.tierlog.runtime;
