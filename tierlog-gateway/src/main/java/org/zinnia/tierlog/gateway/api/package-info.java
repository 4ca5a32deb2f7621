/**
 * The gateway's operations, independent of HTTP and gRPC. They block, so each request runs on a
 * virtual thread. Result records are serialised as they are: their fields are the JSON fields.
 */
package org.zinnia.tierlog.gateway.api;
