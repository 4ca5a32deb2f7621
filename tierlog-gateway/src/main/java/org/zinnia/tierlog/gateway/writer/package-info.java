/**
 * Makes a member's gateways act as one. One of them is the <em>writer</em>, which alone signs
 * payments; the <em>standbys</em> forward to it, and replace it when it does not answer. Nothing
 * here is needed for safety: of two gateways that both act as the writer, the log accepts only the
 * later generation.
 */
package org.zinnia.tierlog.gateway.writer;
