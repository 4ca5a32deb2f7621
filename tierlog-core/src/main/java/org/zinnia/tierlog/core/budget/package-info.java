/** The unit of every window and quota, and the token bucket that limits a rate. */
package org.zinnia.tierlog.core.budget;
