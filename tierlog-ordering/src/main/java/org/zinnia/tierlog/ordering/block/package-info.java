/** Tier 2: all replicas agree on a chain of cuts, and sequence the batches that each cut adds. */
package org.zinnia.tierlog.ordering.block;
