/** Flow control: the lanes' windows, the load signal, and the budget for redundant traffic. */
package org.zinnia.tierlog.mempool.flow;
