/**
 * The gateway process: a member's client key behind HTTP and gRPC. See {@code
 * docs/reference/gateway.md}.
 */
package org.zinnia.tierlog.gateway;
