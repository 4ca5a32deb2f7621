package org.zinnia.tierlog.runtime.state;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.state.StateProof;

/**
 * Verifies the chunks of {@link StateSnapshot#listChunks} as they arrive, in constant memory. It
 * accepts each row once, so no source can make a receiver hold more than the real state.
 */
public final class ChunkVerifier {
  private final Hash expectedDigest;
  private @Nullable StateProof previous;

  public ChunkVerifier(Hash expectedDigest) {
    this.expectedDigest = expectedDigest;
  }

  /**
   * Decodes the next chunk. After an exception the verifier is unchanged, and the chunk may come
   * from another source.
   *
   * @throws IllegalArgumentException if the chunk is of another state, or out of order
   * @throws DecodeException if it is malformed
   */
  public StateProof verifyChunk(Bytes chunk) {
    StateProof proof = decodeChunk(chunk, expectedDigest);
    Checks.checkArgument(proof.followsChunk(previous), "a chunk is missing or out of order");
    // Each chunk repeats a path to the root, so small ones would inflate the state.
    Checks.checkArgument(
        proof.isFullChunk() || proof.isLastChunk(), "a short chunk is out of order");
    previous = proof;
    return proof;
  }

  static StateProof decodeChunk(Bytes chunk, Hash expectedDigest) {
    StateProof proof = Decoder.decodeAll(chunk, StateProof::decode);
    Checks.checkArgument(
        proof.getRoot().equals(expectedDigest),
        "a chunk leads to digest %s, expected %s",
        proof.getRoot(),
        expectedDigest);
    return proof;
  }

  /** Throws {@link IllegalArgumentException} unless the chunks so far hold the whole state. */
  public void checkComplete() {
    Checks.checkArgument(
        previous == null ? expectedDigest.equals(Hash.ZERO) : previous.isLastChunk(),
        "a chunk is missing at the end");
  }
}
