/**
 * Makes a member's gateways act as one. One of them is the <em>writer</em>, which alone signs
 * payments; the <em>standbys</em> forward to it, and replace it when it does not answer. Nothing
 * here is needed for safety: the fence of the payment package also holds between two writers.
 */
package org.zinnia.tierlog.gateway.writer;
