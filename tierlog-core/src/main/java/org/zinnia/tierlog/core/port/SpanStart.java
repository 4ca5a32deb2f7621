package org.zinnia.tierlog.core.port;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;

/**
 * Starts a {@link Span} above blocks that no peer has. The span's entries, and those below the
 * missing blocks, can be proven. It has no executed state, and therefore no outcomes.
 *
 * @param previousBlock the last block below the missing ones, or null at the genesis
 * @param previousAccumulator the log accumulator after that block
 * @param missingLeaves what the blocks from there up to and including {@code block} add to it
 * @param block the span's base
 * @param nextSequences the next sequence of each stream that has any instruction up to {@code
 *     block}
 */
public record SpanStart(
    @Nullable ProposalRef previousBlock,
    MerkleAccumulator previousAccumulator,
    List<Hash> missingLeaves,
    Proposal block,
    Map<StreamId, Long> nextSequences)
    implements Encodable {
  public static SpanStart decode(Decoder in) {
    return new SpanStart(
        in.readOptional(ProposalRef::decode),
        MerkleAccumulator.decode(in),
        in.readList(Integer.MAX_VALUE, Hash::decode),
        Proposal.decode(in),
        LogTip.decodeSequences(in));
  }

  /** Equal values have equal encodings, so that peers' offers can be compared. */
  @Override
  public void encode(Encoder out) {
    out.writeOptional(previousBlock)
        .write(previousAccumulator)
        .writeList(missingLeaves)
        .write(block);
    LogTip.encodeSequences(out, new TreeMap<>(nextSequences));
  }
}
