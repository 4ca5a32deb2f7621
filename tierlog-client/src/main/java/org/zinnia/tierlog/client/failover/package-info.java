/**
 * The client's choice of replicas, as state machines without I/O or a clock. The SDK and the
 * simulator both drive them. This package is not part of the SDK's API.
 */
package org.zinnia.tierlog.client.failover;
