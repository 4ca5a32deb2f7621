package org.zinnia.tierlog.lab.liar;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.MempoolMessage;
import org.zinnia.tierlog.core.message.MessageReader;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * A coalition of simulated replicas that send mutants to the honest ones: of their own messages,
 * which a receiver may be waiting for, of earlier traffic, and of generated messages of every type.
 * Its members need {@link SimulatedKeys#runWithCompromisedKeys compromised keys}, so that a mutant
 * keeps their signatures valid.
 */
public final class MessageFuzzer implements Observer {
  private static final int INTERVAL_MS = 20;
  private static final int MUTANTS_PER_INTERVAL = 8;
  private static final int MAX_ATTEMPTS = 8;
  private static final int MAX_SAMPLES_PER_TYPE = 32;

  private final Set<Integer> coalition;
  private final LiarEnvironment environment;
  private final RandomGenerator random;
  private final ValuePool pool = new ValuePool();
  private final Map<Class<?>, List<Object>> samplesByType = new HashMap<>();
  private final Set<String> coveredTargets = new HashSet<>();
  private final Map<Class<?>, Set<Class<?>>> classesByType = new HashMap<>();

  /** Each had a part that no earlier message of its type had, such as a block with evidence. */
  private final List<Object> novelSamples = new ArrayList<>();

  /** One in this many of a replica's own messages is preceded by a mutant. */
  private final int mutationPeriod;

  private Network observerNetwork = (_, _) -> {};
  private boolean isEnabled = true;
  private int sweptSampleCount;

  /** The bundles of a batch, in a form that {@link ValueMutator} can change. */
  public record BatchBundles(List<Bundle> bundles) {}

  public MessageFuzzer(Set<Integer> coalition, LiarEnvironment environment, long seed) {
    this.coalition = coalition;
    this.environment = environment;
    this.random = new SplittableRandom(seed);
    this.mutationPeriod = 2 << random.nextInt(5);
  }

  /** Returns the hooks of the machine of {@code member}, which is in the coalition. */
  public ServerHooks createHooks(int member) {
    return new MemberHooks(member);
  }

  /** Returns the hooks of an observer that sends each of the coalition's mutants as its own. */
  public ServerHooks createObserverHooks() {
    List<Consumer<Network>> pendingSends = new ArrayList<>();
    observerNetwork =
        (receivers, mutant) -> pendingSends.add(network -> network.multicast(receivers, mutant));
    return new ServerHooks() {
      private Network network;

      @Override
      public Network decorateNetwork(Network realNetwork) {
        network = realNetwork;
        pendingSends.clear();
        return realNetwork;
      }

      @Override
      public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
        pendingSends.forEach(send -> send.accept(network));
        pendingSends.clear();
        return Math.min(replica.poll(), nowMs + INTERVAL_MS);
      }
    };
  }

  public void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Returns those of {@link MessageSchema#listCoverageTargets} that a sent mutant has changed. */
  public Set<String> getCoveredTargets() {
    return coveredTargets;
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    addSample(unwrapMessage(message));
  }

  /** Keeps the latest message of each type first, and random earlier ones after it. */
  private void addSample(Object message) {
    List<Object> samples =
        samplesByType.computeIfAbsent(message.getClass(), _ -> new ArrayList<>());

    if (recordIfNovel(message) || samples.size() < MAX_SAMPLES_PER_TYPE || random.nextInt(4) == 0) {
      pool.addValue(message);
      if (message instanceof MempoolMessage.BundleForward forward) {
        // Only evidence has summaries, and few runs produce any.
        pool.addValue(BundleSummary.compute(forward.bundle()));
      }
    }
    samples.addFirst(message);
    if (samples.size() > MAX_SAMPLES_PER_TYPE) {
      samples.remove(random.nextInt(16) == 0 ? random.nextInt(1, samples.size()) : 1);
    }
  }

  private boolean recordIfNovel(Object message) {
    Set<Class<?>> classes = new HashSet<>();
    ValueMutator.collectClasses(message, classes);
    return classesByType.computeIfAbsent(message.getClass(), _ -> new HashSet<>()).addAll(classes)
        && novelSamples.add(message);
  }

  private static Object unwrapMessage(PeerMessage message) {
    return switch (message) {
      case PeerMessage.Agreement agreement -> agreement.message();
      case PeerMessage.Sync sync -> sync.message();
      default -> message;
    };
  }

  private <T> T chooseOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private final class MemberHooks implements ServerHooks {
    private final int self;
    private Network network;
    private LiarContext context;
    private ValueMutator mutator;
    private long nextIntervalMs;

    MemberHooks(int self) {
      this.self = self;
    }

    @Override
    public Network decorateNetwork(Network realNetwork) {
      network = realNetwork;
      context = null;
      return (members, message) ->
          Liar.sendWithoutHubs(self, this::sendOwnMessage, members, message);
    }

    @Override
    public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
      // The coalition forges this replica's own signatures.
      replica.ignoreRivalProcesses();
      long nextPollMs = replica.poll();
      if (context == null) {
        context =
            new LiarContext(
                self, coalition, environment, replica, new StepClock(nowMs, wallClockMs));
        mutator = new ValueMutator(random, pool, context);
        nextIntervalMs = nowMs;
      }
      if (isEnabled && nowMs >= nextIntervalMs) {
        context.updateState(replica);
        nextIntervalMs = nowMs + (long) INTERVAL_MS * coalition.size();
        if (sweptSampleCount < novelSamples.size()) {
          sweepFields(novelSamples.get(sweptSampleCount++));
        }
        for (int count = 0; count < MUTANTS_PER_INTERVAL; count++) {
          if (novelSamples.isEmpty() || random.nextInt(3) > 0) {
            sendUnsolicitedMutant(chooseOne(MessageSchema.MESSAGE_TYPES));
          } else {
            Object sample = chooseOne(novelSamples);
            sendMutant(chooseReceivers(), () -> sample);
          }
        }
      }
      return isEnabled ? Math.min(nextPollMs, nextIntervalMs) : nextPollMs;
    }

    /** Sends a mutant for each field of {@code sample} that has had none. */
    private void sweepFields(Object sample) {
      for (String field : mutator.listFieldNames(sample)) {
        for (int attempt = 0;
            attempt < MAX_ATTEMPTS && !coveredTargets.contains(field);
            attempt++) {
          sendMutant(listHonestMembers(), () -> sample, field::equals);
        }
      }
    }

    private void sendOwnMessage(Collection<Integer> members, PeerMessage message) {
      addSample(unwrapMessage(message));
      int period = message instanceof PeerMessage.Scoped ? mutationPeriod : 2;
      if (isEnabled && context != null && random.nextInt(period) == 0) {
        sendMutant(
            members.stream().filter(context::isHonest).toList(),
            () -> random.nextBoolean() ? message : unwrapMessage(message));
      }
      network.multicast(members, message);
    }

    private void sendUnsolicitedMutant(Class<?> type) {
      List<Object> samples = samplesByType.getOrDefault(type, List.of());
      sendMutant(
          chooseReceivers(),
          () ->
              switch (samples.isEmpty() ? 0 : random.nextInt(4)) {
                case 0 -> mutator.generateValue(type);
                case 1 -> chooseOne(samples);
                default -> samples.getFirst();
              });
    }

    private List<Integer> chooseReceivers() {
      List<Integer> honest = listHonestMembers();
      return random.nextInt(3) == 0 ? honest : List.of(chooseOne(honest));
    }

    private List<Integer> listHonestMembers() {
      return context.getEpoch().getConfiguration().listActiveMembers().stream()
          .filter(context::isHonest)
          .toList();
    }

    private void sendMutant(List<Integer> receivers, Supplier<Object> source) {
      sendMutant(receivers, source, _ -> true);
    }

    private void sendMutant(
        List<Integer> receivers, Supplier<Object> source, Predicate<String> fieldFilter) {
      for (int attempt = 0; attempt < MAX_ATTEMPTS && !receivers.isEmpty(); attempt++) {
        Set<String> changedFields = new HashSet<>();
        PeerMessage mutant = drawMutant(source, fieldFilter, changedFields);
        if (mutant != null) {
          AccessorCheck.checkValue(mutant);
          network.multicast(receivers, mutant);
          observerNetwork.multicast(receivers, mutant);
          coveredTargets.addAll(changedFields);
          coveredTargets.add(MessageSchema.formatType(mutant.getClass()));
          coveredTargets.add(MessageSchema.formatType(unwrapMessage(mutant).getClass()));
          if (recordIfNovel(unwrapMessage(mutant)) || random.nextInt(8) == 0) {
            addSample(unwrapMessage(mutant));
          }
          if (mutant instanceof DisseminationMessage.BatchDelivery batch
              && random.nextInt(mutationPeriod) == 0) {
            sendCommit(batch.proposal());
          }
          return;
        }
      }
    }

    /** Returns a mutant as its receiver decodes it, or null if that would refuse the frame. */
    private @Nullable PeerMessage drawMutant(
        Supplier<Object> source, Predicate<String> fieldFilter, Set<String> changedFields) {
      Bytes frame;
      try {
        Object value = source.get();
        for (int count = (2 + random.nextInt(9)) / 3; count > 0; count--) {
          value =
              random.nextInt(3) == 0
                      && (value instanceof DisseminationMessage.BatchDelivery
                          || value instanceof SyncMessage.OrderedBatch)
                  ? mutateBundles(value, changedFields)
                  : mutator.mutateValue(value, fieldFilter, changedFields);
        }
        frame = Flooder.wrapMessage(value).toBytes();
      } catch (IllegalArgumentException | DecodeException _) {
        return null;
      }
      try {
        var _ = new MessageReader(context.getEpochs()).readMessage(frame);
        return Decoder.decodeAll(frame, PeerMessageCodec::decode);
      } catch (DecodeException _) {
        return null;
      }
    }

    /**
     * Changes the body of the batch in {@code message}, and gives its proposal the matching digest.
     */
    private Object mutateBundles(Object message, Set<String> changedFields) {
      SyncMessage.OrderedBatch batch =
          message instanceof DisseminationMessage.BatchDelivery delivery
              ? new SyncMessage.OrderedBatch(delivery.proposal(), delivery.body())
              : (SyncMessage.OrderedBatch) message;
      BatchBundles contents = new BatchBundles(BatchBody.parseBundles(batch.body()));
      Variant variant =
          Variant.createBatch(
              ((BatchBundles) mutator.mutateValue(contents, _ -> true, new HashSet<>())).bundles());
      Proposal original = batch.proposal();
      Proposal proposal =
          new Proposal(
              original.getView(),
              original.getParent(),
              original.getJustify(),
              original.getNonces(),
              variant.payload());
      if (!variant.body().equals(batch.body())) {
        changedFields.add(MessageSchema.formatType(message.getClass()) + ".body");
      }
      return message instanceof DisseminationMessage.BatchDelivery delivery
          ? new DisseminationMessage.BatchDelivery(
              proposal, delivery.viewCertificate(), delivery.pulled(), variant.body())
          : new SyncMessage.OrderedBatch(proposal, variant.body());
    }

    /** Commits {@code batch}, if the coalition is a quorum of its committee. */
    private void sendCommit(Proposal batch) {
      ValidatorSet committee = context.findValidators(batch.getEngine());
      VoteStatement statement = batch.createVoteStatement().toCommitVote();
      AggregateSignature signature =
          committee == null ? null : context.completeQuorum(committee, statement, Map.of());
      if (signature != null) {
        PeerMessage commit =
            new DisseminationMessage.LaneCommit(new QuorumCertificate(statement, signature));
        addSample(commit);
        network.multicast(listHonestMembers(), commit);
      }
    }
  }
}
