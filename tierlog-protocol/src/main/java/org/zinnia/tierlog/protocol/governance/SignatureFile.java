package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.codec.Bytes;

/**
 * One member's approval of a proposal.
 *
 * @param signature by the member's governance key, or by its vote key if it has none
 */
public record SignatureFile(int member, Bytes signature) {
  public static final JsonFormat<SignatureFile> FORMAT =
      new JsonFormat<>("signature file", SignatureFile.class, 1, 4096);
}
