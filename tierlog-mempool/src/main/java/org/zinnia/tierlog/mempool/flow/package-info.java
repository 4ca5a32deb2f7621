/** The measured load, and the windows that pace a lane's leader. */
package org.zinnia.tierlog.mempool.flow;
