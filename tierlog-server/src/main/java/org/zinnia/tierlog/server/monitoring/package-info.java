/** Metrics and health checks over HTTP. Every value is read when a request asks for it. */
package org.zinnia.tierlog.server.monitoring;
