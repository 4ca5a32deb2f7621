package org.zinnia.tierlog.protocol.proof;

import java.util.List;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.StateSummary;

/**
 * Proves where each of one member's streams ends in a certified state, and thus which identifiers
 * are not in the log up to that state.
 *
 * @param memberHashes for each member, the SHA-256 of its encoded {@code nextSequences}
 * @param nextSequences the member's, by stream, up to its highest used stream
 */
public record StreamCountersProof(List<Hash> memberHashes, List<Long> nextSequences)
    implements Encodable {
  public static final StreamCountersProof EMPTY_LOG = new StreamCountersProof(List.of(), List.of());

  public static StreamCountersProof decode(Decoder decoder) {
    return new StreamCountersProof(
        decoder.readList(Limits.MAX_MEMBERS, Hash::decode), decodeSequences(decoder));
  }

  public static List<Long> decodeSequences(Decoder decoder) {
    return decoder.readList(Limits.MAX_STREAMS_PER_MEMBER, Decoder::readLong);
  }

  public static Bytes encodeSequences(List<Long> nextSequences) {
    return new Encoder(Integer.BYTES + Long.BYTES * nextSequences.size())
        .writeList(nextSequences, Encoder::writeLong)
        .toBytes();
  }

  /** Returns the value of {@link StateSummary#streamsDigest}. */
  public static Hash computeStreamsDigest(List<Hash> memberHashes) {
    return Domain.STREAM_COUNTERS.computeHash(encoder -> encoder.writeList(memberHashes));
  }

  /**
   * Checks that these are the counters of {@code member} in a certified {@code summary}.
   *
   * @throws InvalidProofException if they are not
   */
  public void verify(StateSummary summary, int member) {
    InvalidProofException.checkProof(
        computeStreamsDigest(memberHashes).equals(summary.streamsDigest()),
        "the stream counters do not lead to the certified streams digest");
    // A member that has joined after the state has no hash in it, and no instruction.
    InvalidProofException.checkProof(
        member < memberHashes.size()
            ? memberHashes.get(member).equals(Hash.compute(encodeSequences(nextSequences)))
            : nextSequences.isEmpty(),
        "the stream counters are not those of member %d",
        member);
  }

  public long getNextSequence(int stream) {
    return stream < nextSequences.size() ? nextSequences.get(stream) : 0;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeList(memberHashes).writeFixedBytes(encodeSequences(nextSequences));
  }
}
