/** Hosts the agreement engines: what both tiers share, and the validator of a lane. */
package org.zinnia.tierlog.ordering;
