package org.zinnia.tierlog.lab.stage;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.StreamId;

/**
 * The events of one process, in the lab's {@code stages} directory. The identifier alone decides
 * whether an instruction is sampled, so all processes trace the same ones. Thread-safe.
 */
public final class TraceFile {
  /** A stream has one sampled instruction in this many. */
  static final int SAMPLE_INTERVAL = 128;

  private static final String DIRECTORY = "stages";
  private static final String BENCH_PREFIX = "bench-";

  private final Path file;
  private final Queue<TraceEvent> unwritten = new ConcurrentLinkedQueue<>();

  private TraceFile(Path labRoot, String name) {
    this.file = getDirectory(labRoot).resolve(name);
  }

  /** Opens a replica's file, which keeps the events of earlier runs. */
  public static TraceFile openForReplica(Path labRoot, int member) {
    return new TraceFile(labRoot, "replica-" + member);
  }

  /** Opens a shard's file, and deletes the load generators' files of the previous run. */
  public static TraceFile createForBench(Path labRoot, int shardIndex) throws IOException {
    for (Path file : FileTrees.listEntries(getDirectory(labRoot))) {
      if (isBenchFile(file)) {
        Files.deleteIfExists(file);
      }
    }
    return new TraceFile(labRoot, BENCH_PREFIX + shardIndex);
  }

  static Path getDirectory(Path labRoot) {
    return labRoot.resolve(DIRECTORY);
  }

  static boolean isBenchFile(Path file) {
    return file.getFileName().toString().startsWith(BENCH_PREFIX);
  }

  /** Ignores a last event that is still being written. */
  static void readEvents(Path file, Consumer<TraceEvent> visitor) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      for (byte[] bytes = input.readNBytes(TraceEvent.BYTES);
          bytes.length == TraceEvent.BYTES;
          bytes = input.readNBytes(TraceEvent.BYTES)) {
        visitor.accept(Decoder.decodeAll(Bytes.wrap(bytes), TraceEvent::decode));
      }
    } catch (DecodeException e) {
      throw new IllegalArgumentException(file + " is not a stage trace: " + e.getMessage(), e);
    }
  }

  /** Returns the sampled instructions among {@code count} consecutive ones of a stream. */
  static List<InstructionId> listSampled(StreamId stream, long firstSequence, int count) {
    List<InstructionId> sampled = new ArrayList<>();
    for (long offset = getSampleDistance(stream.member(), stream.stream(), firstSequence);
        offset < count;
        offset += SAMPLE_INTERVAL) {
      sampled.add(new InstructionId(stream.member(), stream.stream(), firstSequence + offset));
    }
    return sampled;
  }

  /** Each stream has its own phase, so that short streams are sampled in proportion too. */
  private static int getSampleDistance(int member, int stream, long sequence) {
    return Math.floorMod(37 * member + 53 * stream - sequence, SAMPLE_INTERVAL);
  }

  /** Queues an event, unless the instruction is not sampled. It does no I/O. */
  public void recordEvent(InstructionId id, TracePoint point, long timeMs) {
    if (getSampleDistance(id.member(), id.stream(), id.sequence()) == 0) {
      unwritten.add(new TraceEvent(id, point, timeMs));
    }
  }

  /** Appends the queued events to the file. */
  public synchronized void flushEvents() {
    if (unwritten.isEmpty()) {
      return;
    }
    Encoder encoder = new Encoder();
    for (TraceEvent event = unwritten.poll(); event != null; event = unwritten.poll()) {
      encoder.write(event);
    }
    try {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      Files.write(
          file, encoder.toBytes().toArray(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
