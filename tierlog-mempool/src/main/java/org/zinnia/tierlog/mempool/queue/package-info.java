/** A committee's queue of bundles: admission, the choice of each batch, and inclusion deadlines. */
package org.zinnia.tierlog.mempool.queue;
