/** Who a caller is, what it may do, and the TLS and roles files that decide it. */
package org.zinnia.tierlog.gateway.access;
