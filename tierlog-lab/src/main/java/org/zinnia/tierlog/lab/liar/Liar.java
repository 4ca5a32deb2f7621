package org.zinnia.tierlog.lab.liar;

import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.InboundMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Network;
import org.zinnia.tierlog.mempool.entry.Admission;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.replica.Replica;
import org.zinnia.tierlog.server.ServerHooks;

/**
 * The hooks that make one replica lie. While the replica has no lie they change nothing and take no
 * lock. They serve one incarnation at a time. Thread-safe.
 */
public class Liar implements ServerHooks {
  /** A liar signs bundles on the streams from this one on, and leaves the others to its clients. */
  public static final int FIRST_OWN_STREAM = Limits.MAX_STREAMS_PER_MEMBER / 2;

  private final int self;
  private final LiarEnvironment environment;
  private final Object lock = new Object();
  private volatile Plan plan = Plan.HONEST;
  private volatile @Nullable Network network;

  /** Replaced on the protocol thread. Its state is guarded by {@code lock}. */
  private volatile @Nullable Pipeline pipeline;

  private record Plan(Set<Lie> lies, Set<Integer> coalition) {
    static final Plan HONEST = new Plan(Set.of(), Set.of());
  }

  /** The behaviours of a plan, starting with the one nearest to the replica. */
  private record Pipeline(Plan plan, LiarContext context, List<Behavior> behaviors) {}

  public Liar(int self, LiarEnvironment environment) {
    this.self = self;
    this.environment = environment;
  }

  /**
   * Takes effect at the replica's next poll.
   *
   * @param coalition every member that lies in any way; they share their keys
   */
  public final void setLies(Set<Lie> lies, Set<Integer> coalition) {
    plan = lies.isEmpty() ? Plan.HONEST : new Plan(Set.copyOf(lies), Set.copyOf(coalition));
  }

  @Override
  public Network decorateNetwork(Network realNetwork) {
    closePipeline();
    network = realNetwork;
    return (members, message) -> {
      Pipeline current = pipeline;
      if (current == null) {
        realNetwork.multicast(members, message);
      } else {
        synchronized (lock) {
          sendWithoutHubs(self, current.behaviors().getFirst(), members, message);
        }
      }
    };
  }

  /** A lying leader uses no hubs, so that it can treat each member differently. */
  static void sendWithoutHubs(
      int self, Network network, Collection<Integer> members, PeerMessage message) {
    if (message instanceof GroupBroadcast broadcast && broadcast.leader() == self) {
      network.multicast(
          Stream.concat(members.stream(), broadcast.members().stream()).toList(),
          new PeerMessage.Agreement(broadcast.message()));
    } else {
      network.multicast(members, message);
    }
  }

  @Override
  public boolean acceptMessage(int sender, InboundMessage message) {
    return isAcceptedByAll(behavior -> behavior.acceptMessage(sender, message));
  }

  /** A censored client is told that its bundle has been accepted. */
  @Override
  public Admission submitBundle(Replica replica, VerifiedBundle bundle) {
    return isAcceptedByAll(behavior -> behavior.acceptBundle(bundle))
        ? replica.submit(bundle)
        : new Admission.Accepted();
  }

  @Override
  public final ServerServiceDefinition decorateService(ServerServiceDefinition service) {
    return ServerInterceptors.intercept(
        service,
        new ResponseFalsifier(() -> plan.lies().contains(Lie.FALSIFY_REPLIES), environment));
  }

  @Override
  public long pollReplica(Replica replica, long nowMs, long wallClockMs) {
    Pipeline current = updatePipeline(replica, nowMs, wallClockMs);
    if (current == null) {
      return replica.poll();
    }
    LiarContext context = current.context();
    synchronized (lock) {
      context.getClock().setTime(nowMs, wallClockMs);
      context.getClock().beginPoll();
      context
          .takeInjections()
          .forEach(injection -> replica.onMessage(injection.sender(), injection.message()));
      long nextPollMs = replica.poll();
      context.updateState(replica);
      current.behaviors().forEach(Behavior::poll);
      return Math.min(nextPollMs, context.getClock().getNextPollMs());
    }
  }

  private boolean isAcceptedByAll(Predicate<Behavior> filter) {
    Pipeline current = pipeline;
    if (current == null) {
      return true;
    }
    synchronized (lock) {
      return current.behaviors().reversed().stream().allMatch(filter);
    }
  }

  private @Nullable Pipeline updatePipeline(Replica replica, long nowMs, long wallClockMs) {
    Plan expected = plan;
    Pipeline current = pipeline;
    if (!expected.equals(current == null ? Plan.HONEST : current.plan())) {
      closePipeline();
      if (!expected.lies().isEmpty()) {
        // The coalition, or a twin, signs what this replica has not.
        replica.ignoreRivalProcesses();
        StepClock clock = new StepClock(nowMs, wallClockMs);
        clock.setTime(nowMs, wallClockMs);
        pipeline =
            createPipeline(
                expected, new LiarContext(self, expected.coalition(), environment, replica, clock));
      }
    }
    return pipeline;
  }

  private Pipeline createPipeline(Plan expected, LiarContext context) {
    Network realNetwork = Objects.requireNonNull(network);
    Network next =
        (members, message) -> {
          if (!members.isEmpty()) {
            realNetwork.multicast(members, context.signPush(message));
          }
        };
    boolean protectsLeaders = !expected.lies().contains(Lie.DEMAND_LEADER_CHANGE);
    List<Behavior> behaviors = new ArrayList<>();
    behaviors.add(new Collusion(context, next, protectsLeaders));
    for (Lie lie : expected.lies().stream().sorted(Comparator.reverseOrder()).toList()) {
      // A flood has messages of every type, including those that the coalition suppresses.
      behaviors.addFirst(
          lie.createBehavior(context, lie == Lie.FLOOD ? next : behaviors.getFirst()));
    }
    return new Pipeline(expected, context, List.copyOf(behaviors));
  }

  private void closePipeline() {
    synchronized (lock) {
      Pipeline current = pipeline;
      pipeline = null;
      if (current != null) {
        current.behaviors().forEach(Behavior::close);
      }
    }
  }
}
