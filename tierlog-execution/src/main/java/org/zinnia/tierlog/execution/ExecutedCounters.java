package org.zinnia.tierlog.execution;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;

/**
 * Every stream's next sequence, as of the executed height. They are part of the certified state, so
 * a replica that starts from a snapshot still rejects every instruction that was ordered before it.
 *
 * <p>The digest covers one hash for each member, of the list of its counters up to its highest used
 * stream. Only members that had new instructions are rehashed.
 */
final class ExecutedCounters {
  /** One member's counters. Immutable. */
  record MemberCounters(Bytes encoding, Hash hash) {
    private static MemberCounters create(long[] nextSequences) {
      Bytes encoding =
          StreamCountersProof.encodeSequences(Arrays.stream(nextSequences).boxed().toList());
      return new MemberCounters(encoding, Hash.compute(encoding));
    }
  }

  /** All counters at one height. Immutable. */
  record Snapshot(List<MemberCounters> members) implements Encodable {
    Hash computeDigest() {
      return StreamCountersProof.computeStreamsDigest(listHashes());
    }

    StreamCountersProof proveCounters(int member) {
      return new StreamCountersProof(
          listHashes(),
          member < members.size()
              ? Decoder.decodeAll(
                  members.get(member).encoding(), StreamCountersProof::decodeSequences)
              : List.of());
    }

    private List<Hash> listHashes() {
      return members.stream().map(MemberCounters::hash).toList();
    }

    @Override
    public void encode(Encoder encoder) {
      encoder.writeList(members, (out, member) -> out.writeFixedBytes(member.encoding()));
    }
  }

  private final long[][] nextSequences;
  private final MemberCounters[] hashedCounters;
  private final BitSet changedMembers = new BitSet();

  ExecutedCounters(int memberCount) {
    this(new long[memberCount][0]);
  }

  private ExecutedCounters(long[][] nextSequences) {
    this.nextSequences = nextSequences;
    this.hashedCounters = new MemberCounters[nextSequences.length];
    changedMembers.set(0, nextSequences.length);
  }

  /** Reads the encoding of a {@link Snapshot}. */
  static ExecutedCounters decode(Decoder decoder) {
    return new ExecutedCounters(
        decoder
            .readList(Limits.MAX_MEMBERS, ExecutedCounters::decodeMember)
            .toArray(long[][]::new));
  }

  private static long[] decodeMember(Decoder decoder) {
    return StreamCountersProof.decodeSequences(decoder).stream()
        .mapToLong(Long::longValue)
        .toArray();
  }

  /** Returns these counters followed by empty ones for new members. It takes over their state. */
  ExecutedCounters extendTo(int memberCount) {
    long[][] extended = new long[memberCount][0];
    System.arraycopy(nextSequences, 0, extended, 0, nextSequences.length);
    return new ExecutedCounters(extended);
  }

  /** Advances a stream past a run, which must start at the stream's next sequence. */
  void recordRun(Run run) {
    StreamId id = run.bundle().stream();
    if (id.stream() >= nextSequences[id.member()].length) {
      nextSequences[id.member()] = Arrays.copyOf(nextSequences[id.member()], id.stream() + 1);
    }
    long[] counters = nextSequences[id.member()];
    Checks.checkState(
        run.getFirstSequence() == counters[id.stream()],
        "the run at index %d starts at sequence %d of %s, expected %d",
        run.firstIndex(),
        run.getFirstSequence(),
        id,
        counters[id.stream()]);
    counters[id.stream()] = run.bundle().getEndSequence();
    changedMembers.set(id.member());
  }

  /** Returns the next sequence of each stream that has any instruction. */
  Map<StreamId, Long> getNextSequences() {
    Map<StreamId, Long> sequences = new TreeMap<>();
    for (int member = 0; member < nextSequences.length; member++) {
      for (int stream = 0; stream < nextSequences[member].length; stream++) {
        if (nextSequences[member][stream] > 0) {
          sequences.put(new StreamId(member, stream), nextSequences[member][stream]);
        }
      }
    }
    return sequences;
  }

  Snapshot createSnapshot() {
    changedMembers.stream()
        .forEach(member -> hashedCounters[member] = MemberCounters.create(nextSequences[member]));
    changedMembers.clear();
    return new Snapshot(List.of(hashedCounters));
  }
}
