package org.zinnia.tierlog.runtime.state;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Allocates runs of cache lines outside the heap. An address is a slab's index and a line in it,
 * and is never 0. A bitmap marks the used lines, so adjacent free runs join by themselves, and a
 * sweep fills the holes of one slab in order. The slabs are freed with this object.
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
    final BitSet usedLines;
    int freedSinceSweep;

    Slab(int index, int lineCount) {
      this.index = index;
      this.lineCount = lineCount;
      this.usedLines = new BitSet(lineCount);
      // The first line keeps address 0 unused. The last ends every hole, and pads reads of a word.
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

    /** Returns the address of {@code lineCount} lines with any content. */
    int allocateLines(int lineCount) {
      Slab slab = current;
      while (slab == null || holeEnd - holeStart < lineCount) {
        holeStart = slab == null ? 0 : slab.usedLines.nextClearBit(holeEnd);
        if (slab == null || holeStart >= slab.lineCount) {
          slab = selectSlab();
          current = slab;
          holeStart = slab.usedLines.nextClearBit(0);
        }
        holeEnd = holeStart >= slab.lineCount ? holeStart : slab.usedLines.nextSetBit(holeStart);
      }
      int address = (slab.index << LINE_BITS) | holeStart;
      slab.usedLines.set(holeStart, holeStart + lineCount);
      holeStart += lineCount;
      usedLineCount += lineCount;
      return address;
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
  private final MemorySegment[] segments = new MemorySegment[MAX_SLABS];
  private final List<Slab> slabs = new ArrayList<>();
  private long usedLineCount;

  Pool createPool() {
    return new Pool();
  }

  private Slab addSlab(int lineCount) {
    if (slabs.size() == MAX_SLABS) {
      throw new OutOfMemoryError("the state has reached its limit of " + MAX_SLABS + " slabs");
    }
    segments[slabs.size()] = arena.allocate((long) lineCount * LINE_BYTES, LINE_BYTES);
    slabs.add(new Slab(slabs.size(), lineCount));
    return slabs.getLast();
  }

  /** This and the following methods ignore the sign bit of {@code address}. */
  void freeLines(int address, int lineCount) {
    Slab slab = slabs.get((address >>> LINE_BITS) & (MAX_SLABS - 1));
    int line = address & (MAX_SLAB_LINES - 1);
    slab.usedLines.clear(line, line + lineCount);
    slab.freedSinceSweep += lineCount;
    usedLineCount -= lineCount;
  }

  MemorySegment getSegment(int address) {
    return segments[(address >>> LINE_BITS) & (MAX_SLABS - 1)];
  }

  static long getOffset(int address) {
    return (long) (address & (MAX_SLAB_LINES - 1)) * LINE_BYTES;
  }

  long getUsedBytes() {
    return usedLineCount * LINE_BYTES;
  }

  long computeReservedBytes() {
    return slabs.stream().mapToLong(slab -> slab.lineCount).sum() * LINE_BYTES;
  }
}
