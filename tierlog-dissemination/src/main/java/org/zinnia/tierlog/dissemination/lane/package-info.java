/**
 * Every replica follows every lane: it stores the batches and matches them with their certificates.
 */
package org.zinnia.tierlog.dissemination.lane;
