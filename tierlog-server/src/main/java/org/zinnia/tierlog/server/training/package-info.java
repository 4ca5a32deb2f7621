/** The run from which the JVM builds a replica's ahead-of-time cache. */
package org.zinnia.tierlog.server.training;
