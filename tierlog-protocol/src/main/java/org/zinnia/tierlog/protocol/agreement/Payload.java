package org.zinnia.tierlog.protocol.agreement;

import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** What a proposal asks its validators to agree on: a batch in a lane, a block in tier 2. */
public interface Payload extends Encodable {
  /**
   * Returns the digest that can be proved against the proposal's hash without the rest of the
   * header.
   */
  Hash computeSummary();

  /** Returns whether the payload has content that should be committed without waiting for more. */
  boolean hasContent();
}
