package org.zinnia.tierlog.protocol.merkle;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The prefix byte of a leaf's hash. Inner nodes use the prefix 1. */
public enum LeafKind {
  INSTRUCTION(0),
  RUN(2),
  OUTCOMES(3),
  STATE_PAGE(4),
  CLIENT_NONCE(5),
  ROW_PAGE(16),
  FEED_BATCH(17),
  ROW_LEAF(18),
  ROW_BRANCH(19),
  ROW_TABLES(20);

  private final byte prefix;

  LeafKind(int prefix) {
    this.prefix = (byte) prefix;
  }

  public byte getPrefix() {
    return prefix;
  }

  public Hash hashLeaf(Bytes content) {
    return new MerkleHasher().addLeaf(this, content, 0, content.getLength()).computeRoot();
  }
}
