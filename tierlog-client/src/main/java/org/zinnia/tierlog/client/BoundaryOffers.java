package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Lets a recovery plan find the replicas that no voter's disk lists any more. Such a replica offers
 * its boundaries to the voters, and the plan's commands read its address from them. Every method
 * blocks.
 */
public final class BoundaryOffers {
  private static final int MAX_PAGE_BOUNDARIES = 64;
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_CONCURRENT_CALLS = 128;

  private BoundaryOffers() {}

  /** Gives a few random voters the boundaries that they lack, unless they are active. */
  public static void offerToPeers(EpochChain epochs, int self) {
    EpochChain own = epochs.copy();
    Epoch latest = own.getLatestEpoch();
    if (latest.getNumber() == 0) {
      return;
    }
    Configuration configuration = latest.getConfiguration();
    callMembers(
        configuration,
        BoundaryFetcher.drawPeers(configuration, self, ThreadLocalRandom.current()),
        channel -> {
          GetBoundariesResponse answer = callReplica(channel, latest, List.of());
          for (long previous = -1;
              answer.hasOfferedEpoch()
                  && answer.getOfferedEpoch() > previous
                  && answer.getOfferedEpoch() < latest.getNumber(); ) {
            previous = answer.getOfferedEpoch();
            answer = callReplica(channel, latest, encodePage(own, previous));
          }
        });
  }

  /**
   * Returns the configurations that may list a holder of later blocks than {@code epochs} shows:
   * the latest of the offers, and that of the retained boundaries. An offer takes seconds to
   * arrive, and a voter that was down has not retained the latest boundaries.
   */
  public static List<Configuration> fetchKnownConfigurations(EpochChain epochs) {
    EpochChain offered = fetchOffers(epochs);
    return Stream.of(offered, fetchRetainedBoundaries(epochs, offered))
        .map(chain -> chain.getLatestEpoch().getConfiguration())
        .distinct()
        .toList();
  }

  /** Returns a copy of {@code epochs}, extended by the offers that its voters hold. */
  private static EpochChain fetchOffers(EpochChain epochs) {
    EpochChain offered = epochs.copy();
    Configuration configuration = offered.getLatestEpoch().getConfiguration();
    callMembers(
        configuration,
        configuration.listVoters(),
        channel -> {
          Epoch known;
          do {
            known = offered.getLatestEpoch();
            offered.addBoundaries(callReplica(channel, known, List.of()));
          } while (offered.getLatestEpoch().getNumber() > known.getNumber());
        });
    return offered;
  }

  /**
   * Returns a replaceable chain with the latest boundaries that any replica knows of, whether or
   * not a disk still has their blocks: those of {@code epochs}, of offers, and of the files that
   * replicas keep outside their data directories.
   */
  public static EpochChain fetchRetainedBoundaries(EpochChain epochs) {
    return fetchRetainedBoundaries(epochs, fetchOffers(epochs));
  }

  private static EpochChain fetchRetainedBoundaries(EpochChain epochs, EpochChain offered) {
    EpochChain known = EpochChain.createReplaceable(epochs.getEpoch(0));
    known.adoptIfLater(epochs);
    known.adoptIfLater(offered);
    Set<Address> asked = new HashSet<>();
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    while (true) {
      Configuration listing = configuration;
      callMembers(
          listing,
          listing.listNodes().stream()
              .filter(node -> asked.add(listing.getMember(node).clientAddress()))
              .toList(),
          channel -> {
            BoundaryDownload download = new BoundaryDownload(known);
            GetBoundariesResponse response;
            do {
              response =
                  BoundaryFetcher.createStub(channel, known.getLatestEpoch())
                      .getBoundaries(
                          download.createRequest().toBuilder().setIsAboutRetained(true).build());
            } while (download.addResponse(response));
          });
      configuration = known.getLatestEpoch().getConfiguration();
      if (configuration.equals(listing)) {
        return known;
      }
    }
  }

  /** Encodes the boundaries from that of {@code firstEpoch} on that fit in one message. */
  public static List<ByteString> encodePage(EpochChain epochs, long firstEpoch) {
    return encodePage(epochs.getBoundaries(epochs.getLatestEpoch().getNumber()), firstEpoch);
  }

  /** Does the same for {@code boundaries}, which start with that of epoch 0. */
  public static List<ByteString> encodePage(List<OrderCertificate> boundaries, long firstEpoch) {
    List<ByteString> page = new ArrayList<>();
    long byteCount = 0;
    for (long number = firstEpoch;
        number < boundaries.size() && page.size() < MAX_PAGE_BOUNDARIES;
        number++) {
      ByteString field = WireBytes.encodeField(boundaries.get((int) number));
      byteCount += field.size();
      if (byteCount > MAX_PAGE_BYTES && !page.isEmpty()) {
        break;
      }
      page.add(field);
    }
    return page;
  }

  private static GetBoundariesResponse callReplica(
      ManagedChannel channel, Epoch first, List<ByteString> offers) {
    return BoundaryFetcher.createStub(channel, first)
        .getBoundaries(
            GetBoundariesRequest.newBuilder()
                .setFirstEpoch(first.getNumber())
                .setIsAboutOffers(true)
                .addAllOfferedCertificates(offers)
                .build());
  }

  private static void callMembers(
      Configuration configuration, List<Integer> members, Consumer<ManagedChannel> calls) {
    var _ =
        members.stream()
            .map(member -> configuration.getMember(member).clientAddress())
            .filter(Address::hasUriHost)
            .gather(
                Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, address -> tryCall(address, calls)))
            .toList();
  }

  /** Accepts any TLS certificate, since each boundary proves itself. */
  private static boolean tryCall(Address address, Consumer<ManagedChannel> calls) {
    ManagedChannel channel = BoundaryFetcher.openChannel(address, _ -> true);
    try {
      calls.accept(channel);
      return true;
    } catch (StatusRuntimeException | DecodeException | InvalidProofException _) {
      return false;
    } finally {
      channel.shutdownNow();
    }
  }
}
