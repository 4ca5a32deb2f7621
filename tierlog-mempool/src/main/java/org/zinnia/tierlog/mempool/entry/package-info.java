/** The entry replica's job: getting its clients' bundles ordered. */
package org.zinnia.tierlog.mempool.entry;
