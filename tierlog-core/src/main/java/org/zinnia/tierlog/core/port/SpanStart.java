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
 * Starts a {@link Span} above blocks whose commit records no peer has. It has no executed state.
 * Only release 0.2.0 wrote {@code previousBlock}, {@code missingLeaves} and {@code nextSequences}.
 *
 * @param previousAccumulator with {@code missingLeaves}, the log accumulator after {@code block}
 * @param block the span's base
 * @param nextSequences lower bounds on the streams' next sequences after {@code block}
 */
public record SpanStart(
    @Nullable ProposalRef previousBlock,
    MerkleAccumulator previousAccumulator,
    List<Hash> missingLeaves,
    Proposal block,
    Map<StreamId, Long> nextSequences)
    implements Encodable {
  /** Returns the start at {@code block}, whose log root is that of {@code accumulator}. */
  public static SpanStart create(Proposal block, MerkleAccumulator accumulator) {
    return new SpanStart(null, accumulator, List.of(), block, Map.of());
  }

  public static SpanStart decode(Decoder in) {
    return new SpanStart(
        in.readOptional(ProposalRef::decode),
        MerkleAccumulator.decode(in),
        in.readList(Integer.MAX_VALUE, Hash::decode),
        Proposal.decodeBlock(in),
        LogTip.decodeSequences(in));
  }

  @Override
  public void encode(Encoder out) {
    out.writeOptional(previousBlock)
        .write(previousAccumulator)
        .writeList(missingLeaves)
        .write(block);
    LogTip.encodeSequences(out, new TreeMap<>(nextSequences));
  }
}
