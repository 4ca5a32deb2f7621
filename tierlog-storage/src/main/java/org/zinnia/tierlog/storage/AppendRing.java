package org.zinnia.tierlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * The latest appended bytes, in aligned native memory. Direct writes go to the disk from here, and
 * reads of recent records are answered from here, since the page cache does not have them.
 *
 * <p>An <em>address</em> counts all bytes that have passed through the ring. One thread at a time
 * appends; any thread reads.
 */
final class AppendRing {
  /** A multiple of the logical block size of common disks and file systems. */
  static final int BLOCK_BYTES = 4096;

  private static final int MAX_CHUNK_BYTES = 4 << 20;
  private static final int MIN_CHUNK_COUNT = 8;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** The written range of one file, whose offset 0 has the address {@code baseAddress}. */
  private record Extent(String name, long baseAddress, long startOffset, long endOffset) {}

  /** Receives whole aligned blocks. */
  @FunctionalInterface
  interface BlockWriter {
    void writeBlocks(ByteBuffer blocks, long offset) throws IOException;
  }

  private final int chunkBytes;

  /** Allocated on first use, so that a replica with little traffic takes little memory. */
  private final @Nullable ByteBuffer[] chunks;

  /**
   * The first write to 4 MiB of new pages can take 30 ms in a VM, which no vote should wait for.
   */
  private @Nullable CompletableFuture<ByteBuffer> nextChunk;

  /** Readers share it while they copy. The appender takes it to give up the oldest chunk. */
  private final ReadWriteLock reuseLock = new ReentrantReadWriteLock();

  private long oldestAddress;
  private long endAddress;

  /** The file that is being appended to, and then the one before it. */
  private volatile List<Extent> extents = List.of();

  private volatile @Nullable Extent truncatedExtent;

  AppendRing(long capacityBytes) {
    chunkBytes =
        (int) alignDown(Math.clamp(capacityBytes / MIN_CHUNK_COUNT, BLOCK_BYTES, MAX_CHUNK_BYTES));
    chunks = new ByteBuffer[(int) Math.max(MIN_CHUNK_COUNT, capacityBytes / chunkBytes)];
  }

  static long alignDown(long offset) {
    return offset & -BLOCK_BYTES;
  }

  /**
   * Starts on a file that ends at {@code size}, with {@code lastBlock} after its last whole block.
   */
  void startFile(String name, long size, Bytes lastBlock) {
    long startOffset = alignDown(size);
    endAddress = alignDown(endAddress + BLOCK_BYTES - 1);
    Extent extent = new Extent(name, endAddress - startOffset, startOffset, size);
    copyIntoChunk(lastBlock);
    extents = extents.isEmpty() ? List.of(extent) : List.of(extent, extents.getFirst());
  }

  /** Appends to the current file. Its last block is written with zeros after the end. */
  void appendParts(List<Bytes> parts, BlockWriter writer) throws IOException {
    Extent extent = extents.getFirst();
    long unwrittenAddress = endAddress;
    for (Bytes part : parts) {
      for (int start = 0; start < part.getLength(); ) {
        start += copyIntoChunk(part.slice(start, part.getLength() - start));
        if (endAddress % chunkBytes == 0) {
          writeBlocks(unwrittenAddress, extent, writer);
          unwrittenAddress = endAddress;
        }
      }
    }
    if (unwrittenAddress < endAddress) {
      writeBlocks(unwrittenAddress, extent, writer);
    }
    Extent extended =
        new Extent(
            extent.name(),
            extent.baseAddress(),
            extent.startOffset(),
            endAddress - extent.baseAddress());
    extents = extents.size() == 1 ? List.of(extended) : List.of(extended, extents.getLast());
  }

  /** Returns null unless the ring has the whole range. */
  @Nullable Bytes findRange(String name, long offset, int length, IntFunction<byte[]> allocator) {
    for (Extent extent : extents) {
      if (extent.name().equals(name)
          && !extent.equals(truncatedExtent)
          && offset >= extent.startOffset()
          && offset + length <= extent.endOffset()) {
        return copyRange(extent.baseAddress() + offset, length, allocator);
      }
    }
    return null;
  }

  /**
   * Stops answering for the previous file if that is {@code name}, and is longer than {@code size}.
   */
  void forgetIfTruncated(String name, long size) {
    List<Extent> current = extents;
    if (current.size() > 1
        && current.getLast().name().equals(name)
        && size < current.getLast().endOffset()) {
      truncatedExtent = current.getLast();
    }
  }

  /** Forgets all content. No file may be open for appending. */
  void clear() {
    extents = List.of();
  }

  private @Nullable Bytes copyRange(long address, int length, IntFunction<byte[]> allocator) {
    reuseLock.readLock().lock();
    try {
      if (address < oldestAddress) {
        return null;
      }
      byte[] array = allocator.apply(length);
      for (int start = 0; start < length; ) {
        int index = (int) ((address + start) % chunkBytes);
        int count = Math.min(length - start, chunkBytes - index);
        getChunk(address + start).get(index, array, start, count);
        start += count;
      }
      return Bytes.wrap(array, 0, length);
    } finally {
      reuseLock.readLock().unlock();
    }
  }

  /** Copies as much as fits into the last chunk, and returns how many bytes that is. */
  private int copyIntoChunk(Bytes bytes) {
    int index = (int) (endAddress % chunkBytes);
    if (index == 0) {
      claimChunk();
    }
    int count = Math.min(bytes.getLength(), chunkBytes - index);
    getChunk(endAddress).put(index, bytes.asByteBuffer(), 0, count);
    endAddress += count;
    return count;
  }

  private void claimChunk() {
    int slot = getSlot(endAddress);
    if (chunks[slot] == null) {
      chunks[slot] = nextChunk == null ? allocateChunk() : nextChunk.join();
      nextChunk =
          slot == 0 || slot == chunks.length - 1
              ? null
              : CompletableFuture.supplyAsync(
                  this::allocateChunk, Thread.ofPlatform().name("ring-allocator").daemon()::start);
    }
    reuseLock.writeLock().lock();
    try {
      oldestAddress = endAddress - (long) (chunks.length - 1) * chunkBytes;
    } finally {
      reuseLock.writeLock().unlock();
    }
  }

  private ByteBuffer allocateChunk() {
    return ByteBuffer.allocateDirect(chunkBytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
  }

  /** Writes the blocks that overlap the range from {@code address} to the end, within one chunk. */
  private void writeBlocks(long address, Extent extent, BlockWriter writer) throws IOException {
    long startAddress = alignDown(address);
    int index = (int) (startAddress % chunkBytes);
    int length = (int) (endAddress - startAddress);
    int paddingBytes = -length & (BLOCK_BYTES - 1);
    ByteBuffer chunk = getChunk(startAddress).put(index + length, ZEROS, 0, paddingBytes);
    writer.writeBlocks(
        chunk.slice(index, length + paddingBytes), startAddress - extent.baseAddress());
  }

  private ByteBuffer getChunk(long address) {
    return Objects.requireNonNull(chunks[getSlot(address)]);
  }

  private int getSlot(long address) {
    return (int) (address / chunkBytes % chunks.length);
  }
}
