package org.zinnia.tierlog.protocol.log;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.merkle.LeafKind;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;

/**
 * A parsed bundle, whose signature has not been checked. It is a view of its encoding:
 *
 * <pre>
 * {@link BundlePrefix} (8 or 16) | first sequence (8) | writer id (8) | key index (1) | signature (64) |
 * instruction count (4) | for each instruction: length (4), bytes
 * </pre>
 *
 * <p>The Merkle root is not transmitted. Each receiver computes it from the instructions.
 */
public final class Bundle implements Encodable {
  /**
   * Encoded size without the instructions and their length prefixes. A jar's bundle has 8 bytes
   * more.
   */
  public static final int OVERHEAD_BYTES = 29 + Ed25519Scheme.SIGNATURE_BYTES;

  private final Bytes encoding;
  private final StreamId stream;
  private final long term;
  private final long applicationId;
  private final long firstSequence;
  private final long writerId;
  private final int keyIndex;
  private final Bytes signature;

  /** Offset in the encoding of each instruction's length prefix, and then of the end. */
  private final int[] offsets;

  private Bundle(Decoder decoder) {
    int start = decoder.getOffset();
    BundlePrefix prefix = BundlePrefix.decode(decoder);
    stream = prefix.stream();
    term = prefix.term();
    applicationId = prefix.applicationId();
    firstSequence = decoder.readLong();
    writerId = decoder.readLong();
    keyIndex = decoder.readByte();
    signature = decoder.readFixedBytes(Ed25519Scheme.SIGNATURE_BYTES);
    int count = decoder.readInt();
    Checks.checkRange("firstSequence", firstSequence, 0, Limits.MAX_COUNTER);
    Checks.checkRange("instructionCount", count, 1, Limits.MAX_BUNDLE_INSTRUCTIONS);
    offsets = new int[count + 1];
    for (int i = 0; i < count; i++) {
      offsets[i] = decoder.getOffset() - start;
      decoder.skipBytes(
          decoder.readLength("instruction size in bytes", Limits.MAX_INSTRUCTION_BYTES));
    }
    encoding = decoder.sliceFrom(start);
    offsets[count] = encoding.getLength();
    Checks.checkRange("bundle size in bytes", encoding.getLength(), 0, Limits.MAX_BUNDLE_BYTES);
  }

  public static Bundle decode(Decoder decoder) {
    return new Bundle(decoder);
  }

  /** Computes a header for {@code epoch} with writer id 0, for a stream that has one writer. */
  public static BundleHeader createHeader(
      Epoch epoch, StreamId stream, long firstSequence, List<Bytes> instructions) {
    return createHeader(stream, BundleHeader.getRequiredTerm(epoch), firstSequence, 0, instructions)
        .withApplication(epoch.getConfiguration().computeApplicationId(), epoch.getConfiguration());
  }

  /** Computes the header that {@link #assemble} needs a signature of, for the built-in ledger. */
  public static BundleHeader createHeader(
      StreamId stream, long term, long firstSequence, long writerId, List<Bytes> instructions) {
    MerkleHasher hasher = new MerkleHasher();
    for (Bytes instruction : instructions) {
      hasher.addLeaf(LeafKind.INSTRUCTION, instruction, 0, instruction.getLength());
    }
    return new BundleHeader(
        stream, term, firstSequence, writerId, instructions.size(), hasher.computeRoot());
  }

  /** Encodes a bundle that was signed with the member's client key number {@code keyIndex}. */
  public static Bundle assemble(
      BundleHeader header, int keyIndex, Bytes signature, List<Bytes> instructions) {
    int size =
        OVERHEAD_BYTES + (header.applicationId() == ApplicationSpec.UNNAMED_ID ? 0 : Long.BYTES);
    for (Bytes instruction : instructions) {
      size += Integer.BYTES + instruction.getLength();
    }
    Encoder encoder = new Encoder(size);
    encoder
        .write(new BundlePrefix(header.stream(), header.term(), header.applicationId()))
        .writeLong(header.firstSequence());
    encoder.writeLong(header.writerId()).writeByte(keyIndex);
    encoder.writeFixedBytes(signature).writeList(instructions, Encoder::writeBytes);
    return Decoder.decodeAll(encoder.toBytes(), Bundle::decode);
  }

  public StreamId getStream() {
    return stream;
  }

  /**
   * Returns whether the bundle's term or format can only be that of a successor of {@code epoch}.
   */
  public boolean isAheadOf(Epoch epoch) {
    return (term > BundleHeader.getRequiredTerm(epoch)
            || applicationId
                != BundleHeader.selectApplicationId(applicationId, epoch.getConfiguration()))
        && term >= epoch.getTerm().number();
  }

  public long getTerm() {
    return term;
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  public int getKeyIndex() {
    return keyIndex;
  }

  public Bytes getSignature() {
    return signature;
  }

  public int getInstructionCount() {
    return offsets.length - 1;
  }

  /** Returns the offset of an instruction's first byte in {@link #toBytes}. */
  public int getInstructionOffset(int index) {
    return offsets[index] + Integer.BYTES;
  }

  public int getInstructionLength(int index) {
    return offsets[index + 1] - getInstructionOffset(index);
  }

  public Bytes getInstruction(int index) {
    return encoding.slice(getInstructionOffset(index), getInstructionLength(index));
  }

  /** Returns the instructions from {@code firstIndex} on, without allocating for each. */
  public List<Bytes> viewInstructions(int firstIndex) {
    return new AbstractList<>() {
      @Override
      public Bytes get(int index) {
        return getInstruction(firstIndex + Objects.checkIndex(index, size()));
      }

      @Override
      public int size() {
        return getInstructionCount() - firstIndex;
      }
    };
  }

  /** Hashes every instruction. */
  public BundleHeader computeHeader() {
    MerkleHasher hasher = new MerkleHasher();
    for (int i = 0; i < getInstructionCount(); i++) {
      hasher.addLeaf(
          LeafKind.INSTRUCTION, encoding, getInstructionOffset(i), getInstructionLength(i));
    }
    return new BundleHeader(
        stream,
        term,
        firstSequence,
        writerId,
        getInstructionCount(),
        hasher.computeRoot(),
        applicationId);
  }

  @Override
  public Bytes toBytes() {
    return encoding;
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeFixedBytes(encoding);
  }
}
