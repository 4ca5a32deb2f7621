package org.zinnia.tierlog.client;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.crypto.PinnedTrustManager;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Extends an {@link EpochChain} from a replica whose TLS certificate is not known yet, as after a
 * key rotation that the caller has missed. It accepts any certificate: it sends no token, and each
 * boundary proves itself. Every method blocks.
 */
public final class BoundaryFetcher {
  private static final System.Logger LOGGER = System.getLogger(BoundaryFetcher.class.getName());

  /** How many members one call asks in turn, or at once, at most. */
  private static final int MAX_SOURCES = 16;

  private static final int DRAWN_PEER_COUNT = 3;
  private static final int MAX_CONCURRENT_CALLS = 128;

  private enum Goal {
    ONE_CORRECT_MEMBER,
    QUORUM,
    ALL_MEMBERS
  }

  private BoundaryFetcher() {}

  /**
   * Asks random members, one at a time, until the latest configuration meets {@code condition}.
   * Returns whether it does.
   */
  public static boolean fetchUntil(EpochChain epochs, Predicate<Configuration> condition) {
    askMembers(
        epochs, MAX_SOURCES, () -> condition.test(epochs.getLatestEpoch().getConfiguration()));
    return condition.test(epochs.getLatestEpoch().getConfiguration());
  }

  /** Asks one random member, which may lag or lie. Prefer {@link #fetchFromQuorum}. */
  public static void fetchOnce(EpochChain epochs) {
    askMembers(epochs, 1, () -> false);
  }

  /**
   * Like {@link #fetchFromQuorum}, but returns true if more than f have answered, so that one of
   * them is correct.
   */
  public static boolean fetchLatest(EpochChain epochs) {
    return fetchFromMembers(epochs, Set.of(), Goal.ONE_CORRECT_MEMBER);
  }

  /**
   * Like {@link #fetchLatest}, but asks all except {@code ignoredMembers}. After a loss of disks,
   * only one may have the last boundary, so it asks standbys, observers and learners too, and the
   * replicas of any {@link BoundaryOffers#fetchKnownConfigurations later configuration}.
   */
  public static boolean fetchFromAll(EpochChain epochs, Set<Integer> ignoredMembers) {
    Set<Address> askedFollowers = new HashSet<>();
    while (true) {
      boolean hasAnswers = fetchFromMembers(epochs, ignoredMembers, Goal.ALL_MEMBERS);
      Epoch latest = epochs.getLatestEpoch();
      var _ =
          BoundaryOffers.fetchKnownConfigurations(epochs).stream()
              .flatMap(
                  configuration -> {
                    boolean isLater = !configuration.equals(latest.getConfiguration());
                    return configuration.listNodes().stream()
                        .filter(
                            id ->
                                (isLater || !configuration.isVoter(id))
                                    && !ignoredMembers.contains(id))
                        .map(id -> configuration.getMember(id).clientAddress());
                  })
              .filter(askedFollowers::add)
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_CALLS, address -> fetchBoundaries(epochs, address)))
              .toList();
      if (epochs.getLatestEpoch().getStartCheckpoint().equals(latest.getStartCheckpoint())) {
        return hasAnswers;
      }
    }
  }

  /**
   * Asks random members until a quorum has answered, and returns false if fewer do. They may all
   * have missed a recovery plan, which only {@link FreshEpochFetcher} rules out. An answer counts
   * only with its member's current TLS certificate.
   */
  public static boolean fetchFromQuorum(EpochChain epochs) {
    return fetchFromMembers(epochs, Set.of(), Goal.QUORUM);
  }

  private static boolean fetchFromMembers(
      EpochChain epochs, Set<Integer> ignoredMembers, Goal goal) {
    boolean needsQuorum = goal == Goal.QUORUM;
    Set<Address> asked = new HashSet<>();
    Map<Address, Bytes> certificatesByAddress = new ConcurrentHashMap<>();
    Set<Address> answered = ConcurrentHashMap.newKeySet();
    while (true) {
      // Each group of answers may change the membership, and only its current members count.
      Configuration configuration = epochs.getLatestEpoch().getConfiguration();
      List<Address> addresses = shuffleAddresses(configuration, ignoredMembers);
      if (needsQuorum) {
        for (int id : configuration.listActiveMembers()) {
          Member member = configuration.getMember(id);
          if (!member.tlsCertificate().equals(certificatesByAddress.get(member.clientAddress()))) {
            answered.remove(member.clientAddress());
          }
        }
      }
      long answerCount = addresses.stream().filter(answered::contains).count();
      int memberCount = configuration.listVoters().size();
      long missingCount =
          (goal == Goal.ALL_MEMBERS ? memberCount : Quorums.getQuorum(memberCount)) - answerCount;
      addresses.removeAll(asked);
      if (addresses.isEmpty()) {
        // A standby's answer does not count, but may show that it has become the voting site.
        configuration.listNodes().stream()
            .filter(
                id ->
                    NodeIds.isStandby(id)
                        && !ignoredMembers.contains(id)
                        && !ignoredMembers.contains(NodeIds.getOwner(id)))
            .map(id -> configuration.getMember(id).clientAddress())
            .filter(address -> !asked.contains(address))
            .forEach(addresses::add);
      }
      if (missingCount <= 0 || addresses.isEmpty()) {
        return needsQuorum
            ? missingCount <= 0
            : answerCount > Quorums.getFaultTolerance(memberCount);
      }
      // The first member supplies most boundaries alone. Later groups grow with the failures, so
      // that silent members cost few timeouts in all.
      long groupSize = asked.isEmpty() ? 1 : missingCount + asked.size() - answered.size();
      try (ExecutorService threads = Executors.newFixedThreadPool(MAX_SOURCES)) {
        for (Address address : addresses.stream().limit(groupSize).toList()) {
          asked.add(address);
          threads.execute(
              () -> {
                if (fetchBoundaries(
                    epochs,
                    address,
                    certificate -> certificatesByAddress.put(address, certificate))) {
                  answered.add(address);
                }
              });
        }
      }
    }
  }

  /**
   * Asks the peers that {@link #drawPeers} returns, all at once. It asks their standbys too, since
   * the sites that voted in the latest known epoch may all be gone.
   */
  public static void fetchFromPeers(EpochChain epochs, int self) {
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int peer : drawPeers(configuration, self, ThreadLocalRandom.current())) {
        for (int node : List.of(peer, NodeIds.getStandbyId(peer))) {
          if (configuration.hasNode(node)) {
            threads.execute(
                () -> fetchBoundaries(epochs, configuration.getMember(node).clientAddress()));
          }
        }
      }
    }
  }

  /** Draws several members other than {@code self}, since a third may be down, lag or lie. */
  public static List<Integer> drawPeers(
      Configuration configuration, int self, RandomGenerator random) {
    List<Integer> peers = new ArrayList<>(configuration.listVoters());
    peers.removeIf(member -> member == self);
    Collections.shuffle(peers, random);
    return peers.stream().limit(DRAWN_PEER_COUNT).toList();
  }

  /**
   * Returns how many current members report that they have committed the latest boundary of {@code
   * epochs}, or have shown that by a vote in the next one. That one may have replaced their TLS
   * certificates, in a format that this build cannot decode.
   */
  public static long countBoundaryHolders(EpochChain epochs) {
    Epoch latest = epochs.getLatestEpoch();
    Epoch ended = epochs.getEpoch(latest.getNumber() - 1);
    long answerCount =
        latest.getConfiguration().listVoters().stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_CALLS, id -> hasBoundary(latest.getMember(id), ended)))
            .filter(Boolean::booleanValue)
            .count();
    int quorum = latest.getValidators().getQuorum();
    if (answerCount >= quorum) {
      return answerCount;
    }
    return shuffleAddresses(latest.getConfiguration(), Set.of()).stream()
            .limit(MAX_SOURCES)
            .gather(
                Gatherers.mapConcurrent(
                    MAX_SOURCES, address -> hasQuorumCertificate(address, latest)))
            .toList()
            .contains(true)
        ? quorum
        : answerCount;
  }

  private static boolean hasQuorumCertificate(Address address, Epoch epoch) {
    if (!address.hasUriHost()) {
      return false;
    }
    ManagedChannel channel = openChannel(address, _ -> true);
    try {
      QuorumCertificate certificate =
          WireBytes.decodeField(
              requestBoundaries(channel, epoch).getFirstQuorumCertificate(),
              QuorumCertificate::decode);
      // An epoch's genesis certificate is valid without any signature.
      return certificate.isCommit() && epoch.getValidators().verifyCertificate(certificate);
    } catch (StatusRuntimeException | DecodeException _) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }

  private static boolean hasBoundary(Member member, Epoch ended) {
    if (!member.clientAddress().hasUriHost()) {
      return false;
    }
    ManagedChannel channel = openChannel(member.clientAddress(), member.tlsCertificate()::equals);
    try {
      return requestBoundaries(channel, ended).getOrderCertificatesCount() > 0;
    } catch (StatusRuntimeException _) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }

  private static void askMembers(EpochChain epochs, int maxSourceCount, BooleanSupplier isDone) {
    Set<Address> asked = new HashSet<>();
    while (asked.size() < maxSourceCount && !isDone.getAsBoolean()) {
      List<Address> unasked =
          shuffleAddresses(epochs.getLatestEpoch().getConfiguration(), Set.of());
      unasked.removeAll(asked);
      if (unasked.isEmpty()) {
        return;
      }
      asked.add(unasked.getFirst());
      fetchBoundaries(epochs, unasked.getFirst());
    }
  }

  /** Returns the client addresses of the current members, as a mutable list. */
  static List<Address> shuffleAddresses(Configuration configuration, Set<Integer> ignoredMembers) {
    List<Address> addresses =
        configuration.listVoters().stream()
            .filter(id -> !ignoredMembers.contains(id))
            .map(id -> configuration.getMember(id).clientAddress())
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(addresses);
    return addresses;
  }

  /**
   * Adds the boundaries that the replica at {@code clientAddress} has. Returns false if the replica
   * fails or lies.
   */
  public static boolean fetchBoundaries(EpochChain epochs, Address clientAddress) {
    return fetchBoundaries(epochs, clientAddress, _ -> {});
  }

  private static boolean fetchBoundaries(
      EpochChain epochs, Address clientAddress, Consumer<Bytes> certificateListener) {
    if (!clientAddress.hasUriHost()) {
      return false;
    }
    ManagedChannel channel =
        openChannel(
            clientAddress,
            certificate -> {
              certificateListener.accept(certificate);
              return true;
            });
    try {
      if (epochs.isReplaceable()) {
        BoundaryDownload download = new BoundaryDownload(epochs);
        GetBoundariesResponse response;
        do {
          response =
              createStub(channel, epochs.getLatestEpoch()).getBoundaries(download.createRequest());
        } while (download.addResponse(response));
      } else {
        Epoch known;
        do {
          known = epochs.getLatestEpoch();
          epochs.addBoundaries(requestBoundaries(channel, known));
        } while (epochs.getLatestEpoch().getNumber() > known.getNumber());
      }
      return true;
    } catch (StatusRuntimeException | DecodeException | InvalidProofException e) {
      LOGGER.log(System.Logger.Level.DEBUG, "no boundaries from " + clientAddress + ": " + e);
      return false;
    } finally {
      channel.shutdownNow();
    }
  }

  /** Opens a channel to a replica whose TLS certificate passes {@code isTrusted}. */
  public static ManagedChannel openChannel(Address address, Predicate<Bytes> isTrusted) {
    ChannelCredentials credentials =
        TlsChannelCredentials.newBuilder().trustManager(new PinnedTrustManager(isTrusted)).build();
    return Grpc.newChannelBuilder(address.toGrpcTarget(), credentials)
        .maxInboundMessageSize(WireBytes.MAX_MESSAGE_BYTES)
        .disableServiceConfigLookUp()
        .build();
  }

  private static GetBoundariesResponse requestBoundaries(ManagedChannel channel, Epoch first) {
    return createStub(channel, first)
        .getBoundaries(GetBoundariesRequest.newBuilder().setFirstEpoch(first.getNumber()).build());
  }

  static LogGrpc.LogBlockingStub createStub(ManagedChannel channel, Epoch epoch) {
    return LogGrpc.newBlockingStub(channel)
        .withDeadlineAfter(Duration.ofMillis(4L * epoch.getParameters().blockTimeoutMs()));
  }
}
