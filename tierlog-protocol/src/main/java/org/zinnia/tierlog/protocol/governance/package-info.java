/** The files that members exchange to sign a proposal. */
package org.zinnia.tierlog.protocol.governance;
