/** Shares a replica's upload between live traffic and background transfers. */
package org.zinnia.tierlog.server.egress;
