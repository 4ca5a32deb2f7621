package org.zinnia.tierlog.lab.network;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.json.Json;

/**
 * The content of a network file: where the members are, and the links between those regions.
 *
 * @param memberRegions member {@code m} is in the region at index {@code m % length}
 * @param rttMs round-trip times, indexed like {@code regions}
 * @param jitterPercent the largest uniform extra delay between different regions
 * @param lossPercent the share of packets that is lost between different regions
 * @param bandwidthMbitS caps each replica each way; null for no cap
 */
public record NetworkProfile(
    List<String> regions,
    List<String> memberRegions,
    List<List<Double>> rttMs,
    double jitterPercent,
    double lossPercent,
    @Nullable Double bandwidthMbitS) {
  /** One region without delay: the network of a lab that has no network file. */
  public static final NetworkProfile LOCAL =
      new NetworkProfile(List.of("local"), List.of("local"), List.of(List.of(0.0)), 0, 0, null);

  private static final int MAX_REGIONS = 1000;
  private static final double MAX_RTT_MS = 10_000;

  public NetworkProfile {
    Checks.checkRange("number of regions", regions.size(), 1, MAX_REGIONS);
    for (String region : regions) {
      Checks.checkArgument(
          regions.indexOf(region) == regions.lastIndexOf(region), "regions repeats \"%s\"", region);
    }
    Checks.checkArgument(!memberRegions.isEmpty(), "member_regions is empty");
    for (String region : memberRegions) {
      Checks.checkArgument(
          regions.contains(region),
          "member_regions has \"%s\", expected one of %s",
          region,
          regions);
    }
    checkMatrix(rttMs, regions.size());
    checkNumber("jitter_percent", jitterPercent, 0, 100);
    checkNumber("loss_percent", lossPercent, 0, 50);
    if (bandwidthMbitS != null) {
      checkNumber("bandwidth_mbit_s", bandwidthMbitS, 1, 1_000_000);
    }
    regions = List.copyOf(regions);
    memberRegions = List.copyOf(memberRegions);
    rttMs = rttMs.stream().<List<Double>>map(List::copyOf).toList();
  }

  @JsonCreator
  static NetworkProfile createFromFields(
      @JsonProperty(value = "regions", required = true)
          @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
          List<String> regions,
      @JsonProperty(value = "member_regions", required = true)
          @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
          List<String> memberRegions,
      @JsonProperty(value = "rtt_ms", required = true)
          @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
          List<List<Double>> rttMs,
      @JsonProperty("jitter_percent") @Nullable Double jitterPercent,
      @JsonProperty("loss_percent") @Nullable Double lossPercent,
      @JsonProperty("bandwidth_mbit_s") @Nullable Double bandwidthMbitS) {
    return new NetworkProfile(
        normalizeNames(regions),
        normalizeNames(memberRegions),
        rttMs,
        Objects.requireNonNullElse(jitterPercent, 0.0),
        Objects.requireNonNullElse(lossPercent, 0.0),
        bandwidthMbitS);
  }

  public static NetworkProfile readFile(Path file) throws IOException {
    return Json.readFile(file, NetworkProfile.class);
  }

  public NetworkProfile withBandwidthMbitS(double mbitS) {
    return new NetworkProfile(regions, memberRegions, rttMs, jitterPercent, lossPercent, mbitS);
  }

  public String getRegion(int member) {
    return memberRegions.get(NodeIds.getOwner(member) % memberRegions.size());
  }

  /** Returns the round-trip time between two members, without jitter. */
  public double getRoundTripMs(int fromMember, int toMember) {
    return rttMs
        .get(regions.indexOf(getRegion(fromMember)))
        .get(regions.indexOf(getRegion(toMember)));
  }

  /** Returns whether jitter and loss apply between two members. */
  public boolean isCrossRegion(int fromMember, int toMember) {
    return !getRegion(fromMember).equals(getRegion(toMember));
  }

  /** Returns the longest round trip among the first {@code memberCount} members, with jitter. */
  public int computeMaxRoundTripMs(int memberCount) {
    int[] occupied =
        IntStream.range(0, memberCount)
            .map(member -> regions.indexOf(getRegion(member)))
            .distinct()
            .toArray();
    double maxMs = 0;
    for (int from : occupied) {
      for (int to : occupied) {
        maxMs =
            Math.max(
                maxMs, rttMs.get(from).get(to) * (100 + (from == to ? 0 : jitterPercent)) / 100);
      }
    }
    return (int) Math.ceil(maxMs);
  }

  /**
   * Returns the region with the shortest round trip to a quorum of the first {@code memberCount}
   * members.
   */
  public String findLeaderRegion(int memberCount) {
    return getRegion(
        IntStream.range(0, Math.min(memberCount, memberRegions.size()))
            .boxed()
            .min(
                Comparator.comparingDouble(member -> computeQuorumRoundTripMs(member, memberCount)))
            .orElseThrow());
  }

  private double computeQuorumRoundTripMs(int leader, int memberCount) {
    return IntStream.range(0, memberCount)
        .mapToDouble(member -> getRoundTripMs(leader, member))
        .sorted()
        .toArray()[Quorums.getQuorum(memberCount) - 1];
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.stream().map(name -> name.strip().toLowerCase(Locale.ROOT)).toList();
  }

  private static void checkMatrix(List<List<Double>> rttMs, int regionCount) {
    Checks.checkArgument(
        rttMs.size() == regionCount,
        "rtt_ms has %d rows, expected %d, one per region",
        rttMs.size(),
        regionCount);
    for (int row = 0; row < regionCount; row++) {
      List<Double> values = rttMs.get(row);
      Checks.checkArgument(
          values.size() == regionCount,
          "rtt_ms[%d] has %d values, expected %d, one per region",
          row,
          values.size(),
          regionCount);
      for (int column = 0; column < regionCount; column++) {
        checkNumber("rtt_ms[" + row + "][" + column + "]", values.get(column), 0, MAX_RTT_MS);
      }
    }
  }

  private static void checkNumber(
      String name, @Nullable Double value, double minimum, double maximum) {
    Checks.checkArgument(
        value != null && value >= minimum && value <= maximum,
        "%s is %s, expected %.0f to %.0f",
        name,
        String.valueOf(value),
        minimum,
        maximum);
  }
}
