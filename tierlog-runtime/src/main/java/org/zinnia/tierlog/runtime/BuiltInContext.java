package org.zinnia.tierlog.runtime;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.BlockContext;
import org.zinnia.tierlog.application.Table;

/**
 * What the built-in ledger sees of an instruction's environment. A jar cannot see this interface.
 */
public interface BuiltInContext extends BlockContext {
  int getProtocolVersion();

  /** Returns the term of the instruction's bundle, which is the one in which it got its index. */
  long getTerm();

  /** Returns the term that an instruction means if it names none. */
  long getUnnamedTerm();

  /** Sets {@code count} consecutive keys to one number, in a call that is never rolled back. */
  void fillLongs(Table table, long firstKey, int count, long value);

  /** Returns a row's value without a copy. It is valid until the next write. */
  @Nullable ByteBuffer viewValue(Table table, byte[] key);
}
