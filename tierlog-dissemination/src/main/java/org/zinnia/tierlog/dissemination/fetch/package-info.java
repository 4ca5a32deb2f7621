/** Requests for missing batches and blocks, and the choice of the peer that is asked. */
package org.zinnia.tierlog.dissemination.fetch;
