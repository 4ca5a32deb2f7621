package org.zinnia.tierlog.runtime;

import org.zinnia.tierlog.application.BlockContext;

/**
 * What the built-in ledger sees of an instruction's environment. A jar cannot see this interface.
 */
public interface BuiltInContext extends BlockContext {
  int getProtocolVersion();

  /** Returns the term of the instruction's bundle, which is the one in which it got its index. */
  long getTerm();
}
