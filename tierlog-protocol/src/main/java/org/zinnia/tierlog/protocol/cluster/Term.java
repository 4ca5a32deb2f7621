package org.zinnia.tierlog.protocol.cluster;

import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The part of the log between two recovery plans. Each term has its own range of rounds, so every
 * certificate names its term. A boundary states the next epoch's term in the seed, which verifiers
 * of all releases treat as opaque. See docs/reference/recovery.md.
 *
 * @param number 0 before the first plan, and then the Unix time in seconds of the plan's draft
 * @param baseView in a term's first epoch, the view of the last block that it has kept of the
 *     previous term; later, its own first view
 */
public record Term(long number, View baseView) {
  public static final Term FIRST = new Term(0, View.FIRST);
  public static final long MAX_NUMBER = (1L << Integer.SIZE) - 1;

  /** The first 48 bits of a seed that states a term. */
  private static final long SEED_PREFIX = 0x7265_7375_6d65L;

  /** Returns the term that a boundary's {@code seed} states. */
  static Term readSeed(Hash seed) {
    return seed.word0() >>> Short.SIZE == SEED_PREFIX
        ? new Term(
            seed.word2() >>> Integer.SIZE,
            new View(seed.word1(), Short.toUnsignedInt((short) seed.word0())))
        : FIRST;
  }

  /** Returns a seed that states this term, and has at least the last 96 bits of {@code hash}. */
  public Hash createSeed(Hash hash) {
    return number == 0
        ? hash
        : new Hash(
            (SEED_PREFIX << Short.SIZE) | baseView.candidate(),
            baseView.round(),
            (number << Integer.SIZE) | Integer.toUnsignedLong((int) hash.word2()),
            hash.word3());
  }

  /** Returns the view in which every engine of this term starts. */
  public View getFirstView() {
    return View.createFirst(number);
  }

  /** Returns the term after a boundary of {@code view} whose parent is of {@code parentView}. */
  public Term createNext(View parentView, View view) {
    return view.getTerm() > number
        ? new Term(view.getTerm(), parentView)
        : new Term(number, getFirstView());
  }
}
