/**
 * The single-replica benchmark: one real replica process, fed by a scripted rest of the cluster.
 */
package org.zinnia.tierlog.lab.ingest;
