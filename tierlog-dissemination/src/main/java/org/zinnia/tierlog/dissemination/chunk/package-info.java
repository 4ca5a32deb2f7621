/** Moves a large bundle in chunks, ahead of the rest of its batch. */
package org.zinnia.tierlog.dissemination.chunk;
