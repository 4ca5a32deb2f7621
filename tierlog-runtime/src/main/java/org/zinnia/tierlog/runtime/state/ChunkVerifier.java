package org.zinnia.tierlog.runtime.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * Verifies the chunks of {@link StateSnapshot#listChunks} as they arrive, in constant memory. It
 * accepts each page once, so no source can make a receiver hold more than the real state.
 */
public final class ChunkVerifier {
  private final Hash expectedDigest;
  private @Nullable StateProof previous;

  public ChunkVerifier(Hash expectedDigest) {
    this.expectedDigest = expectedDigest;
  }

  /**
   * Returns the pages of the next chunk. After an exception the verifier is unchanged, and the
   * chunk may come from another source.
   *
   * @throws IllegalArgumentException if the chunk is of another state, or out of order
   * @throws DecodeException if it is malformed
   */
  public List<RowPage> verifyChunk(Bytes chunk) {
    StateProof proof = Decoder.decodeAll(chunk, StateProof::decode);
    Checks.checkArgument(
        proof.getRoot().equals(expectedDigest),
        "a chunk leads to digest %s, expected %s",
        proof.getRoot(),
        expectedDigest);
    Checks.checkArgument(proof.followsProof(previous), "a chunk is missing or out of order");
    // Each chunk repeats a path to the root, so small ones would inflate the state.
    Checks.checkArgument(
        proof.hasLastPage()
            || proof.getPages().stream().mapToInt(RowPage::getByteCount).sum()
                >= StateSnapshot.TARGET_PROOF_BYTES,
        "a short chunk is out of order");
    previous = proof;
    return proof.getPages();
  }

  /** Throws {@link IllegalArgumentException} unless the chunks so far hold the whole state. */
  public void checkComplete() {
    Checks.checkArgument(
        previous == null ? expectedDigest.equals(Hash.ZERO) : previous.hasLastPage(),
        "a chunk is missing at the end");
  }
}
