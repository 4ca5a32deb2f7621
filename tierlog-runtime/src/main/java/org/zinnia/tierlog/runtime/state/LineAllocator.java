package org.zinnia.tierlog.runtime.state;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates runs of cache lines outside the heap. A handle is a slab's index and a line in it, and
 * is never 0. A bitmap marks the used lines, so adjacent free runs join by themselves, and a sweep
 * fills the holes of one slab in order. The slabs are freed with this object.
 *
 * <p>One thread allocates and frees. Any thread may read the lines that it has published.
 */
final class LineAllocator {
  static final int LINE_BYTES = 64;

  private static final int LINE_BITS = 19;
  private static final int MIN_SLAB_LINES = 128;
  private static final int MAX_SLAB_LINES = 1 << LINE_BITS;
  private static final int MAX_SLABS = 1 << (Integer.SIZE - 1 - LINE_BITS);

  /** A slab is swept again once this fraction of it has been freed. */
  private static final int SWEEP_DIVISOR = 8;

  private static final class Slab {
    final int index;
    final int lineCount;
    final MemorySegment segment;
    final BitSet usedLines;
    int freedSinceSweep;

    Slab(int index, int lineCount, Arena arena) {
      this.segment = arena.allocate((long) lineCount * LINE_BYTES, LINE_BYTES);
      this.index = index;
      this.lineCount = lineCount;
      this.usedLines = new BitSet(lineCount);
      // The first line keeps handle 0 unused. The last ends every hole, and pads reads of a word.
      usedLines.set(0);
      usedLines.set(lineCount - 1);
    }
  }

  /** The slabs for runs of similar lengths. Short runs would otherwise split the long holes. */
  final class Pool {
    private final List<Slab> poolSlabs = new ArrayList<>();
    private long poolLineCount;
    private @Nullable Slab current;
    private int holeStart;
    private int holeEnd;

    /** The free lines of the current slab are in the CPU's cache up to here. */
    private int loadedEnd;

    /** Returns the handle of {@code lineCount} lines with any content. */
    int allocateLines(int lineCount) {
      Slab slab = current;
      while (slab == null || holeEnd - holeStart < lineCount) {
        holeStart = slab == null ? 0 : slab.usedLines.nextClearBit(holeEnd);
        if (slab == null || holeStart >= slab.lineCount) {
          slab = selectSlab();
          current = slab;
          loadedEnd = 0;
          holeStart = slab.usedLines.nextClearBit(0);
        }
        holeEnd = holeStart >= slab.lineCount ? holeStart : slab.usedLines.nextSetBit(holeStart);
      }
      int handle = (slab.index << LINE_BITS) | holeStart;
      if (holeStart + lineCount > loadedEnd) {
        loadFreeLines(slab);
      }
      slab.usedLines.set(holeStart, holeStart + lineCount);
      holeStart += lineCount;
      usedLineCount += lineCount;
      return handle;
    }

    /** Stores wait for their lines almost one by one, whereas these loads overlap. */
    private void loadFreeLines(Slab slab) {
      int count = 0;
      loadedEnd = holeStart;
      while (count < loadQueue.length
          && (loadedEnd = slab.usedLines.nextClearBit(loadedEnd)) < slab.lineCount) {
        int end =
            Math.min(slab.usedLines.nextSetBit(loadedEnd), loadedEnd + loadQueue.length - count);
        while (loadedEnd < end) {
          loadQueue[count++] = loadedEnd++;
        }
      }
      long address = slabAddresses[slab.index];
      int sum = 0;
      for (int index = 0; index < count; index++) {
        sum += NativeMemory.readByte(address + (long) loadQueue[index] * LINE_BYTES);
      }
      loadQueue[0] = sum;
    }

    private Slab selectSlab() {
      Slab best = null;
      double bestFraction = 1.0 / SWEEP_DIVISOR;
      for (Slab slab : poolSlabs) {
        double fraction = (double) slab.freedSinceSweep / slab.lineCount;
        if (fraction >= bestFraction) {
          best = slab;
          bestFraction = fraction;
        }
      }
      if (best == null) {
        best = addSlab(Math.clamp(poolLineCount / 2, MIN_SLAB_LINES, MAX_SLAB_LINES));
        poolSlabs.add(best);
        poolLineCount += best.lineCount;
      }
      best.freedSinceSweep = 0;
      return best;
    }
  }

  private final Arena arena = Arena.ofAuto();
  private final long[] slabAddresses = new long[MAX_SLABS];
  private final List<Slab> slabs = new ArrayList<>();
  private final int[] loadQueue = new int[128];
  private long usedLineCount;

  Pool createPool() {
    return new Pool();
  }

  private Slab addSlab(int lineCount) {
    if (slabs.size() == MAX_SLABS) {
      throw new OutOfMemoryError("the state has reached its limit of " + MAX_SLABS + " slabs");
    }
    slabs.add(new Slab(slabs.size(), lineCount, arena));
    slabAddresses[slabs.size() - 1] = slabs.getLast().segment.address();
    return slabs.getLast();
  }

  /** This and the following methods ignore the sign bit of {@code handle}. */
  void freeLines(int handle, int lineCount) {
    Slab slab = slabs.get((handle >>> LINE_BITS) & (MAX_SLABS - 1));
    int line = handle & (MAX_SLAB_LINES - 1);
    slab.usedLines.clear(line, line + lineCount);
    slab.freedSinceSweep += lineCount;
    usedLineCount -= lineCount;
  }

  /** The result is valid while this allocator is reachable. */
  long getAddress(int handle) {
    return slabAddresses[(handle >>> LINE_BITS) & (MAX_SLABS - 1)]
        + (long) (handle & (MAX_SLAB_LINES - 1)) * LINE_BYTES;
  }

  ByteBuffer viewBytes(int handle, int offset, int length) {
    MemorySegment segment = slabs.get((handle >>> LINE_BITS) & (MAX_SLABS - 1)).segment;
    return segment
        .asSlice(getAddress(handle) - segment.address() + offset, length)
        .asReadOnly()
        .asByteBuffer();
  }

  long getUsedBytes() {
    return usedLineCount * LINE_BYTES;
  }

  long computeReservedBytes() {
    return slabs.stream().mapToLong(slab -> slab.lineCount).sum() * LINE_BYTES;
  }
}
