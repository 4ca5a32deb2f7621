package org.zinnia.tierlog.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Runs on a mock clock. Member 0 is local, and member 1 is 50 ms away. */
@Isolated
class LinkEmulatorTest {
  private static final int CHUNK_BYTES = 16 << 10;
  private static final LinkFaults ISOLATED =
      new LinkFaults(List.of(Set.of(1)), List.of(), Set.of(), Set.of(), Set.of());

  private final MockTicker ticker = Ticker.newMockTicker();
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void releaseChannels() {
    channels.forEach(channel -> channel.pipeline().removeFirst());
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void delaysEachDirectionByHalfTheRoundTrip() {
    EmbeddedChannel channel = dialReplica(createEmulator(0, 0, null));
    channel.writeOutbound(Unpooled.copyInt(1));
    channel.writeInbound(Unpooled.copyInt(2));

    advanceTime(49);
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.inboundMessages()).isEmpty();
    advanceTime(1);
    assertThat(readIntegers(channel::readOutbound)).containsExactly(1);
    assertThat(readIntegers(channel::readInbound)).containsExactly(2);
  }

  @Test
  void triplesTheDelayOfAnOpenConnection() {
    LinkEmulator emulator = createEmulator(0, 0, null);
    EmbeddedChannel channel = dialReplica(emulator);
    emulator.setFaults(new LinkFaults(List.of(), List.of(), Set.of(), Set.of(), Set.of(1)));
    advanceTime(1);
    channel.writeOutbound(Unpooled.copyInt(1));
    channel.writeInbound(Unpooled.copyInt(2));

    advanceTime(149);
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.inboundMessages()).isEmpty();
    advanceTime(1);
    assertThat(readIntegers(channel::readOutbound)).containsExactly(1);
    assertThat(readIntegers(channel::readInbound)).containsExactly(2);
  }

  @Test
  void keepsOrderUnderJitterAndLoss() {
    EmbeddedChannel channel = dialReplica(createEmulator(100, 20, null));
    for (int value = 0; value < 500; value++) {
      channel.writeOutbound(Unpooled.copyInt(value));
      advanceTime(1);
    }
    advanceTime(10_000);

    assertThat(readIntegers(channel::readOutbound))
        .isEqualTo(IntStream.range(0, 500).boxed().toList());
  }

  @Test
  void turnsLossIntoRetransmissionDelay() {
    EmbeddedChannel channel = dialReplica(createEmulator(0, 50, null));
    channel.writeOutbound(Unpooled.wrappedBuffer(new byte[100_000]));

    advanceTime(199);
    assertThat(channel.outboundMessages()).isEmpty();
    advanceTime(10_000);
    assertThat(channel.outboundMessages()).hasSize(1);
  }

  @Test
  void sharesTheBandwidthCapAmongConnections() {
    LinkEmulator emulator = createEmulator(0, 0, 8.0);
    EmbeddedChannel dialled = dialReplica(emulator);
    EmbeddedChannel accepted = createChannel();
    emulator.attachAcceptedChannel(accepted);
    writeChunks(dialled, 100);
    writeChunks(accepted, 100);

    advanceTime(1000);

    // 8 Mbit/s is 61 chunks a second.
    assertThat(dialled.outboundMessages().size()).isBetween(27, 32);
    assertThat(accepted.outboundMessages().size()).isBetween(27, 32);
  }

  @Test
  void aSmallWriteDoesNotWaitForAnotherConnectionsLargeOne() {
    LinkEmulator emulator = createEmulator(0, 0, 8.0);
    EmbeddedChannel dialled = dialReplica(emulator);
    EmbeddedChannel accepted = createChannel();
    emulator.attachAcceptedChannel(accepted);
    dialled.writeOutbound(Unpooled.wrappedBuffer(new byte[1 << 20]));
    accepted.writeOutbound(Unpooled.wrappedBuffer(new byte[100]));

    advanceTime(100);

    assertThat(dialled.outboundMessages()).isEmpty();
    assertThat(accepted.outboundMessages()).hasSize(1);
  }

  @Test
  void throttlesUploadToATenthOfItsMeanUntilTheFaultEnds() {
    LinkEmulator emulator = createEmulator(0, 0, null);
    EmbeddedChannel channel = dialReplica(emulator);
    writeChunks(channel, 100);
    advanceTime(1000);
    emulator.setFaults(new LinkFaults(List.of(), List.of(), Set.of(), Set.of(0), Set.of()));
    writeChunks(channel, 100);

    advanceTime(1000);
    assertThat(channel.outboundMessages().size()).isBetween(108, 110);
    emulator.setFaults(LinkFaults.NONE);
    advanceTime(60);
    assertThat(channel.outboundMessages()).hasSize(200);
  }

  @Test
  void isSilentWhileIsolatedAndDeliversEverythingAfterHealing() {
    LinkEmulator emulator = createEmulator(0, 0, null);
    EmbeddedChannel channel = dialReplica(emulator);
    emulator.setFaults(ISOLATED);
    channel.runPendingTasks();
    channel.writeOutbound(Unpooled.copyInt(1), Unpooled.copyInt(2));
    channel.writeInbound(Unpooled.copyInt(3));

    advanceTime(1000);
    assertThat(channel.isActive()).isTrue();
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.inboundMessages()).isEmpty();
    emulator.setFaults(LinkFaults.NONE);
    advanceTime(60);
    assertThat(readIntegers(channel::readOutbound)).containsExactly(1, 2);
    assertThat(readIntegers(channel::readInbound)).containsExactly(3);
  }

  @Test
  void timesOutAConnectIntoAPartition() {
    LinkEmulator emulator = createEmulator(0, 0, null);
    emulator.setFaults(ISOLATED);
    EmbeddedChannel channel = EmbeddedChannel.builder().ticker(ticker).build();
    emulator.attachDialledChannel(channel, 1);
    channel.config().setConnectTimeoutMillis(500);
    ChannelFuture connect = channel.connect(InetSocketAddress.createUnresolved("localhost", 1));

    while (!connect.isDone()) {
      ticker.advanceMillis(1);
      channel.runPendingTasks();
    }

    assertThat(connect.cause()).isInstanceOf(ConnectTimeoutException.class);
    assertThat(ticker.nanoTime()).isGreaterThanOrEqualTo(500_000_000);
  }

  @Test
  void appliesBackpressureWhileAWindowIsFull() {
    LinkEmulator emulator = createEmulator(0, 0, null);
    emulator.setFaults(ISOLATED);
    EmbeddedChannel channel = dialReplica(emulator);
    writeChunks(channel, LinkHandler.WINDOW_BYTES / CHUNK_BYTES);
    ChannelFuture excessWrite = channel.writeAndFlush(Unpooled.copyInt(1));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[LinkHandler.WINDOW_BYTES]));

    assertThat(excessWrite.isDone()).isFalse();
    assertThat(channel.isWritable()).isFalse();
    assertThat(channel.config().isAutoRead()).isFalse();
    emulator.setFaults(LinkFaults.NONE);
    advanceTime(60);
    assertThat(excessWrite.isSuccess()).isTrue();
    assertThat(channel.isWritable()).isTrue();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void closesBehindTheBytesInFlight() {
    EmbeddedChannel channel = EmbeddedChannel.builder().ticker(ticker).build();
    createEmulator(0, 0, null).attachDialledChannel(channel, 1);
    channel.writeOutbound(Unpooled.copyInt(1));
    ChannelFuture close = channel.pipeline().close();

    assertThat(close.isDone()).isFalse();
    ticker.advanceMillis(50);
    channel.runPendingTasks();
    assertThat(close.isSuccess()).isTrue();
    assertThat(readIntegers(channel::readOutbound)).containsExactly(1);
  }

  @Test
  void keepsClientsOnTheSideOfTheirMember() {
    LinkFaults outboundBlocked =
        new LinkFaults(List.of(), List.of(Set.of(1)), Set.of(), Set.of(), Set.of());

    assertThat(ISOLATED.isBlocked(Endpoint.createClient(1), Endpoint.createReplica(1))).isFalse();
    assertThat(ISOLATED.isBlocked(Endpoint.createClient(1), Endpoint.createReplica(0))).isTrue();
    assertThat(outboundBlocked.isBlocked(Endpoint.createReplica(1), Endpoint.createReplica(0)))
        .isTrue();
    assertThat(outboundBlocked.isBlocked(Endpoint.createReplica(0), Endpoint.createReplica(1)))
        .isFalse();
    assertThat(outboundBlocked.isBlocked(Endpoint.createClient(1), Endpoint.createReplica(0)))
        .isFalse();
  }

  private LinkEmulator createEmulator(
      double jitterPercent, double lossPercent, Double bandwidthMbitS) {
    List<String> regions = List.of("near", "far");
    List<List<Double>> rttMs = List.of(List.of(2.0, 100.0), List.of(100.0, 2.0));
    return new LinkEmulator(
        new NetworkProfile(regions, regions, rttMs, jitterPercent, lossPercent, bandwidthMbitS),
        Endpoint.createReplica(0),
        ticker);
  }

  private EmbeddedChannel createChannel() {
    channels.add(EmbeddedChannel.builder().ticker(ticker).build());
    return channels.getLast();
  }

  private EmbeddedChannel dialReplica(LinkEmulator emulator) {
    EmbeddedChannel channel = createChannel();
    emulator.attachDialledChannel(channel, 1);
    return channel;
  }

  private void advanceTime(int durationMs) {
    for (int step = 0; step < durationMs; step++) {
      ticker.advanceMillis(1);
      channels.forEach(EmbeddedChannel::runPendingTasks);
    }
  }

  private static void writeChunks(EmbeddedChannel channel, int chunkCount) {
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      channel.writeOutbound(Unpooled.wrappedBuffer(new byte[CHUNK_BYTES]));
    }
  }

  private static List<Integer> readIntegers(Supplier<ByteBuf> source) {
    List<Integer> values = new ArrayList<>();
    for (ByteBuf bytes = source.get(); bytes != null; bytes = source.get()) {
      values.add(bytes.readInt());
    }
    return values;
  }
}
