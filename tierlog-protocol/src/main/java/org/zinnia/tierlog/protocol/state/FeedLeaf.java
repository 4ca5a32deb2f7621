package org.zinnia.tierlog.protocol.state;

import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * A batch as execution has appended it to its member's accumulator.
 *
 * @param previous the accumulator before it, whose leaf count is the batch's number
 */
public record FeedLeaf(MerkleAccumulator previous, FeedBatch batch, Hash hash) {}
