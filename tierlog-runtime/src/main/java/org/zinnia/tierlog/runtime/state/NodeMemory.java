package org.zinnia.tierlog.runtime.state;

import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.KeyDigits;
import org.zinnia.tierlog.protocol.state.ProofNode;
import org.zinnia.tierlog.protocol.state.RowLeaf;

/**
 * The nodes of a {@link TreeState} and of its snapshots. A node is the handle of its lines:
 * positive for a branch, negative for a leaf, and {@link #NONE} for no node.
 *
 * <pre>
 * hash (32) | version that created it (4) | size in a proof (3) and a branch's depth (1) |
 * a branch's children (4 x 4) and prefix, or a {@link RowLeaf}
 * </pre>
 *
 * <p>A branch of a table with keys of up to 8 bytes is one cache line. One thread creates nodes,
 * and changes only those of the open version. {@link TreeHasher} then adds the hashes and the
 * branches' sizes, and a node is immutable from there on.
 */
final class NodeMemory {
  static final int NONE = 0;
  static final int VERSION_OFFSET = Hash.BYTES;
  static final int SIZE_OFFSET = VERSION_OFFSET + Integer.BYTES;
  static final int CONTENT_OFFSET = SIZE_OFFSET + Integer.BYTES;
  static final int PREFIX_OFFSET = CONTENT_OFFSET + KeyDigits.RADIX * Integer.BYTES;

  /** The size of a larger subtree is recorded as this. */
  static final int MAX_ENCODED_BYTES = (1 << 23) - 1;

  /** A leaf's tag and length in a proof. */
  private static final int LEAF_HEADER_BYTES = 1 + Integer.BYTES;

  private final LineAllocator allocator = new LineAllocator();
  private final LineAllocator.Pool branchPool = allocator.createPool();
  private final LineAllocator.Pool leafPool = allocator.createPool();
  private final RetainedVersions versions = new RetainedVersions(allocator);
  private int openVersion;
  private long changedLineCount;
  private long generation;

  LineAllocator getAllocator() {
    return allocator;
  }

  int getOpenVersion() {
    return openVersion;
  }

  /** Returns a number that changes whenever a mutable node is freed or becomes immutable. */
  long getGeneration() {
    return generation;
  }

  /** Returns the size of the nodes that the open version has created. */
  long getChangedBytes() {
    return changedLineCount * LineAllocator.LINE_BYTES;
  }

  /** Keeps the current nodes for {@code snapshot}, and opens the next version. */
  void sealVersion(TreeSnapshot snapshot) {
    versions.addVersion(openVersion++, snapshot);
    changedLineCount = 0;
    generation++;
  }

  long getAddress(int node) {
    return allocator.getAddress(node);
  }

  static boolean isBranch(int node) {
    return node > 0;
  }

  static boolean isLeaf(int node) {
    return node < 0;
  }

  private int readInt(int node, int fieldOffset) {
    return NativeMemory.readInt(allocator.getAddress(node) + fieldOffset);
  }

  private void writeInt(int node, int fieldOffset, int value) {
    NativeMemory.writeInt(allocator.getAddress(node) + fieldOffset, value);
  }

  void readBytes(int node, int fieldOffset, byte[] target, int targetOffset, int length) {
    NativeMemory.readBytes(getAddress(node) + fieldOffset, target, targetOffset, length);
  }

  void writeBytes(int node, int fieldOffset, byte[] source, int sourceOffset, int length) {
    NativeMemory.writeBytes(getAddress(node) + fieldOffset, source, sourceOffset, length);
  }

  int getVersion(int node) {
    return readInt(node, VERSION_OFFSET);
  }

  boolean isMutable(int node) {
    return getVersion(node) == openVersion;
  }

  Hash readHash(int node) {
    byte[] hash = new byte[Hash.BYTES];
    readBytes(node, 0, hash, 0, Hash.BYTES);
    return Hash.read(hash, 0);
  }

  void writeHash(int node, Hash hash) {
    byte[] bytes = new byte[Hash.BYTES];
    hash.write(bytes, 0);
    writeBytes(node, 0, bytes, 0, Hash.BYTES);
  }

  /** Returns the size of the subtree in a proof, or {@link #MAX_ENCODED_BYTES} if that is less. */
  int getEncodedBytes(int node) {
    return readInt(node, SIZE_OFFSET) >>> Byte.SIZE;
  }

  /** The writing thread may read the depth meanwhile, which stays as it is. */
  void updateEncodedBytes(int branch) {
    int depth = getDepth(branch);
    int byteCount = ProofNode.Branch.countHeaderBytes(depth);
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      int child = getChild(branch, digit);
      byteCount += child == NONE ? 0 : getEncodedBytes(child);
    }
    writeInt(branch, SIZE_OFFSET, (Math.min(byteCount, MAX_ENCODED_BYTES) << Byte.SIZE) | depth);
  }

  int getDepth(int branch) {
    return readInt(branch, SIZE_OFFSET) & 0xFF;
  }

  int getChild(int branch, int digit) {
    return readInt(branch, CONTENT_OFFSET + digit * Integer.BYTES);
  }

  void setChild(int branch, int digit, int child) {
    writeInt(branch, CONTENT_OFFSET + digit * Integer.BYTES, child);
  }

  byte[] readPrefix(int branch) {
    byte[] prefix = new byte[KeyDigits.countBytes(getDepth(branch))];
    readBytes(branch, PREFIX_OFFSET, prefix, 0, prefix.length);
    return prefix;
  }

  /** Writes the header of {@link ProofNode.Branch} after a first byte, and returns its end. */
  int writeBranchHeader(int branch, byte[] target) {
    int depth = getDepth(branch);
    int prefixLength = KeyDigits.countBytes(depth);
    int mask = 0;
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      mask |= getChild(branch, digit) == NONE ? 0 : 1 << digit;
    }
    target[1] = (byte) depth;
    NativeMemory.readWords(getAddress(branch) + PREFIX_OFFSET, target, 2, (prefixLength + 7) >> 3);
    target[2 + prefixLength] = (byte) mask;
    return 3 + prefixLength;
  }

  int getLeafLength(int leaf) {
    return getEncodedBytes(leaf) - LEAF_HEADER_BYTES;
  }

  /** Requires that the leaf keeps its {@link #countLeafLines}. */
  void setLeafLength(int leaf, int length) {
    writeInt(leaf, SIZE_OFFSET, (length + LEAF_HEADER_BYTES) << Byte.SIZE);
  }

  /** Reads a byte of each further line of {@code leaf}. The caller must store the result. */
  int loadLeaf(int leaf) {
    long address = getAddress(leaf);
    long endAddress = address + CONTENT_OFFSET + getLeafLength(leaf);
    int sum = 0;
    while ((address += LineAllocator.LINE_BYTES) < endAddress) {
      sum += NativeMemory.readByte(address);
    }
    return sum;
  }

  Bytes readLeaf(int leaf) {
    byte[] encoding = new byte[getLeafLength(leaf)];
    readBytes(leaf, CONTENT_OFFSET, encoding, 0, encoding.length);
    return Bytes.wrap(encoding);
  }

  static int countLeafLines(int length) {
    return (CONTENT_OFFSET + length + LineAllocator.LINE_BYTES - 1) / LineAllocator.LINE_BYTES;
  }

  private static int countBranchLines(int depth) {
    return (PREFIX_OFFSET + KeyDigits.countBytes(depth) + LineAllocator.LINE_BYTES - 1)
        / LineAllocator.LINE_BYTES;
  }

  int countLines(int node) {
    return isLeaf(node) ? countLeafLines(getLeafLength(node)) : countBranchLines(getDepth(node));
  }

  /**
   * Returns a branch without children, for the keys that share {@code depth} digits with {@code
   * key}.
   */
  int createBranch(int depth, byte[] key) {
    int branch = allocateNode(/* isLeaf= */ false, countBranchLines(depth));
    writeInt(branch, VERSION_OFFSET, openVersion);
    writeInt(branch, SIZE_OFFSET, depth);
    for (int digit = 0; digit < KeyDigits.RADIX; digit++) {
      setChild(branch, digit, NONE);
    }
    byte[] prefix = KeyDigits.createPrefix(key, depth);
    writeBytes(branch, PREFIX_OFFSET, prefix, 0, prefix.length);
    return branch;
  }

  /** Returns a leaf whose encoding of {@code length} bytes is yet to be written. */
  int allocateLeaf(int length) {
    int leaf = allocateNode(/* isLeaf= */ true, countLeafLines(length));
    writeInt(leaf, VERSION_OFFSET, openVersion);
    setLeafLength(leaf, length);
    return leaf;
  }

  int createLeaf(byte[] encoding) {
    int leaf = allocateLeaf(encoding.length);
    writeBytes(leaf, CONTENT_OFFSET, encoding, 0, encoding.length);
    return leaf;
  }

  /** Returns a mutable copy of a node of {@code source}, which may be this memory. */
  int copyNode(NodeMemory source, int node) {
    int lineCount = source.countLines(node);
    int copy = allocateNode(isLeaf(node), lineCount);
    if (lineCount == 1) {
      NativeMemory.copyWords(
          source.getAddress(node), getAddress(copy), LineAllocator.LINE_BYTES / Long.BYTES);
    } else {
      NativeMemory.copyBytes(
          source.getAddress(node), getAddress(copy), lineCount * LineAllocator.LINE_BYTES);
    }
    writeInt(copy, VERSION_OFFSET, openVersion);
    return copy;
  }

  private int allocateNode(boolean isLeaf, int lineCount) {
    changedLineCount += lineCount;
    return isLeaf
        ? leafPool.allocateLines(lineCount) | Integer.MIN_VALUE
        : branchPool.allocateLines(lineCount);
  }

  /** Frees a node that the open version no longer has, once no snapshot has it either. */
  void discardNode(int node) {
    int version = getVersion(node);
    int lineCount = countLines(node);
    if (version == openVersion) {
      changedLineCount -= lineCount;
      generation++;
    }
    versions.discardNode(node, version, lineCount);
  }
}
