package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.HashMap;
import java.util.Map;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.lab.liar.Liar;
import org.zinnia.tierlog.lab.simulation.cluster.Cluster;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * The log has each stream's instructions once, in sequence and as submitted, at consecutive
 * indexes. It reads the first commit of each height; {@link LogsAgree} covers the others.
 */
public final class ExactlyOnceInOrder implements Invariant {
  private final Cluster cluster;
  private final Map<StreamId, Long> nextSequences = new HashMap<>();
  private long checkedHeight;
  private long nextIndex;

  public ExactlyOnceInOrder(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    if (contents.block().getHeight() > checkedHeight) {
      checkedHeight = contents.block().getHeight();
      contents.forEachInstruction(this::checkInstruction);
    }
  }

  private void checkInstruction(long index, StreamId stream, long sequence, Bytes instruction) {
    long expectedSequence = nextSequences.merge(stream, 1L, Long::sum) - 1;
    if (index != nextIndex || sequence != expectedSequence) {
      throw createViolation(
          "index %d has sequence %d of %s, expected index %d and sequence %d",
          index, sequence, stream, nextIndex, expectedSequence);
    }
    nextIndex++;
    boolean isLiarsOwnStream =
        stream.stream() >= Liar.FIRST_OWN_STREAM
            && !cluster.getMachines().get(stream.member()).isHonest();
    if (!isLiarsOwnStream
        && cluster.getClients().stream()
            .noneMatch(
                client ->
                    client.getStream().equals(stream)
                        && sequence < client.getCreatedCount()
                        && client.getInstruction(sequence).equals(instruction))) {
      throw createViolation("index %d has an instruction that no client submitted", index);
    }
  }
}
