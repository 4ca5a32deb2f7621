/** The records by which a quorum of members changes the membership, keys and parameters. */
package org.zinnia.tierlog.protocol.governance;
