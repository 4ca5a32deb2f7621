/**
 * Catching up: pulling missing batches and blocks, loading a certified snapshot, backfilling the
 * history below it, and answering peers that do any of these.
 */
package org.zinnia.tierlog.replica.sync;
