package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;

/**
 * Besides its replica's messages, sends well-formed ones of every type with extreme sizes, counts,
 * roles and rates. The epoch's seed and the member id determine its draws.
 */
final class Flooder extends Behavior {
  private static final int INTERVAL_MS = 20;
  private static final int MAX_ATTEMPTS = 128;

  /** Few draws of a type with many constraints are well-formed, and each type must be sent. */
  private static final int MAX_REDRAWS = 3;

  /** A large draw counts as several attempts, which bounds the liar's own CPU time. */
  private static final int BYTES_PER_ATTEMPT = 32 << 10;

  private static final int MAX_BURST_LENGTH = 1024;

  /** The weight of a small message in a rate. */
  private static final int MIN_MESSAGE_BYTES = 1024;

  /** Each concrete type, whichever message wraps it. */
  private static final List<Class<?>> MESSAGE_TYPES =
      Stream.of(PeerMessage.class, EngineMessage.class, SyncMessage.class)
          .flatMap(Flooder::streamConcreteTypes)
          .distinct()
          .sorted(Comparator.comparing(Class::getName))
          .toList();

  private final RandomGenerator random;
  private final ValuePool pool = new ValuePool();
  private final ValueGenerator generator;

  /** Checks the form of a message, but not its bundles. */
  private final MessageReader reader;

  private final List<Flow> flows;

  /** Messages of a range of sizes, in bursts that average {@code bytesPerMs}. */
  private record Flow(
      int minBytes,
      int maxBytes,
      int bytesPerMs,
      int maxBurstBytes,
      Deadline nextBurst,
      List<Class<?>> pendingTypes) {}

  Flooder(LiarContext context, Network next) {
    super(context, next);
    this.random = new SplittableRandom(context.getEpoch().getSeed().word0() + context.getSelf());
    this.generator = new ValueGenerator(random, pool, context);
    this.reader = new MessageReader(context.getEpochs(), (_, _) -> false);
    this.flows =
        List.of(
            new Flow(0, 4096, 512, 1 << 20, new Deadline(context.getClock()), new ArrayList<>()),
            new Flow(
                32 << 10,
                Limits.MAX_BATCH_BYTES,
                2048,
                20 << 20,
                new Deadline(context.getClock()),
                new ArrayList<>()));
    pool.addValue(context.getEpoch().getGenesis());
  }

  private static Stream<Class<?>> streamConcreteTypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Flooder::streamConcreteTypes)
        : Stream.of(type);
  }

  @Override
  public void multicast(Collection<Integer> members, PeerMessage message) {
    pool.addValue(message);
    next.multicast(members, message);
  }

  @Override
  boolean acceptMessage(int sender, InboundMessage message) {
    if (context.isHonest(sender)) {
      pool.addValue(message.getMessage());
    }
    return true;
  }

  @Override
  void poll() {
    for (Flow flow : flows) {
      if (flow.nextBurst().hasExpired()) {
        long byteCount = 0;
        while (byteCount < (long) INTERVAL_MS * flow.bytesPerMs()) {
          byteCount += sendBurst(flow);
        }
        flow.nextBurst().restart(byteCount / flow.bytesPerMs());
      }
    }
  }

  /** Sends one message, its copies or a chain of proposals, and returns their weight in bytes. */
  private long sendBurst(Flow flow) {
    if (flow.pendingTypes().isEmpty()) {
      flow.pendingTypes().addAll(MESSAGE_TYPES);
      Collections.shuffle(flow.pendingTypes(), random);
    }
    Class<?> type = flow.pendingTypes().removeLast();
    Bytes encoding = generateEncoding(type, flow);
    for (int count = 0; encoding == null && flow.minBytes() == 0 && count < MAX_REDRAWS; count++) {
      encoding = generateEncoding(type, flow);
    }
    if (encoding == null) {
      return MIN_MESSAGE_BYTES;
    }
    PeerMessage message = Decoder.decodeAll(encoding, PeerMessageCodec::decode);
    List<Integer> receivers = chooseReceivers(message);
    long weight = (long) Math.max(MIN_MESSAGE_BYTES, encoding.getLength()) * receivers.size();
    boolean isBurst = random.nextInt(flow.minBytes() > 0 ? 2 : 256) == 0;
    int count =
        isBurst
            ? Math.clamp(flow.maxBurstBytes() / weight, 1, MAX_BURST_LENGTH / receivers.size())
            : 1;
    try {
      for (int index = 0; index < count; index++) {
        message = index == 0 ? message : (PeerMessage) generator.extendChain(message);
        next.multicast(receivers, message);
      }
    } catch (IllegalArgumentException _) {
      // The chain has reached the greatest height.
    }
    if (isBurst || random.nextInt(8) == 0) {
      // Later requests then name what the receivers may have kept.
      pool.addValue(message);
    }
    context.reportDeviation(Deviation.EXTREME_MESSAGE);
    return count * weight;
  }

  private @Nullable Bytes generateEncoding(Class<?> type, Flow flow) {
    Object value = null;
    Bytes largest = Bytes.EMPTY;
    int targetBytes = flow.minBytes() == 0 ? 1 : flow.maxBytes() >> random.nextInt(2, 6);
    int attemptCount = ValueGenerator.hasList(type) ? MAX_ATTEMPTS : MAX_ATTEMPTS / 8;
    while (attemptCount-- > 0 && largest.getLength() < targetBytes) {
      try {
        Object candidate =
            value != null && ValueGenerator.hasList(type)
                ? generator.resizeList(value)
                : generator.generateValue(type, flow.maxBytes());
        Bytes encoding = wrapMessage(candidate).toBytes();
        attemptCount -= encoding.getLength() / BYTES_PER_ATTEMPT;
        if (encoding.getLength() >= largest.getLength()
            && encoding.getLength() <= Math.min(2 * flow.maxBytes(), Limits.MAX_MESSAGE_BYTES)) {
          if (reader.readMessage(encoding).getMessage()
              instanceof DisseminationMessage.BatchDelivery batch) {
            var _ =
                MessageReader.hashBatch(
                    new SyncMessage.OrderedBatch(batch.proposal(), batch.body()));
          }
          value = candidate;
          largest = encoding;
        }
      } catch (IllegalArgumentException | DecodeException _) {
        // The draw is not well-formed, and would only close the connection.
      }
    }
    return largest.getLength() > flow.minBytes() ? largest : null;
  }

  static PeerMessage wrapMessage(Object message) {
    return switch (message) {
      case EngineMessage agreement -> new PeerMessage.Agreement(agreement);
      case SyncMessage sync -> new PeerMessage.Sync(sync);
      default -> (PeerMessage) message;
    };
  }

  /** Returns all honest members, the message's leader, or any one of them. */
  private List<Integer> chooseReceivers(PeerMessage message) {
    List<Integer> honest = context.listHonestMembers(context.getEpoch().getValidators());
    int choice = random.nextInt(8);
    if (choice == 0) {
      return honest;
    }
    int leader =
        message instanceof PeerMessage.Scoped scoped ? context.getLeader(scoped.engine()) : -1;
    return List.of(
        choice < 4 && honest.contains(leader) ? leader : honest.get(random.nextInt(honest.size())));
  }
}
