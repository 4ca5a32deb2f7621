package org.zinnia.tierlog.core.port;

import java.util.List;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * A committed block as an audit receives it. Nothing in it is trusted.
 *
 * @param block its batches and runs are empty unless the source is a disk
 * @param batches in the order of sequencing, each as its proposal and its length-prefixed body.
 *     They are undecoded, so that the audit can locate damage within one.
 */
public record OrderedBlock(CommittedBlock block, List<Bytes> batches) {
  /** Encodes the parts of {@code block} that an audit of a running replica uses. */
  public static Bytes encodeBlock(CommittedBlock block) {
    return new Encoder()
        .write(block.proposal())
        .writeOptional(block.certificate())
        .writeList(block.descendants())
        .toBytes();
  }

  public static CommittedBlock decodeBlock(Decoder in) {
    return new CommittedBlock(
        Proposal.decodeBlock(in),
        in.readOptional(QuorumCertificate::decode),
        in.readList(Integer.MAX_VALUE, Proposal::decodeBlock),
        List.of(),
        List.of());
  }

  public static Bytes encodeBatch(BatchRecord batch) {
    return new Encoder().write(batch.proposal()).writeBytes(batch.body()).toBytes();
  }
}
