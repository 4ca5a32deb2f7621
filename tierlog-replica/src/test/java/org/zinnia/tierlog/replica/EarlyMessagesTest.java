package org.zinnia.tierlog.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.EngineMessage.RecoveryQuery;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.InvalidBatchDelivery;
import org.zinnia.tierlog.core.message.PeerMessage.Agreement;
import org.zinnia.tierlog.core.service.Envelope;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

class EarlyMessagesTest {
  private final EarlyMessages messages = new EarlyMessages();
  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final Proposal batch =
      cluster.createBatch(0, cluster.getLaneGenesis(0), BatchBody.EMPTY.getBatch());

  @Test
  void aFloodingSenderIsCappedAndDisplacesNobodysEarlyMessages() {
    messages.add(createEnvelope(1, 0));
    IntStream.range(0, 1_000_000).forEach(index -> messages.add(createEnvelope(2, index)));
    messages.add(createEnvelope(3, 0));

    assertThat(messages.takeAll())
        .hasSize(34)
        .startsWith(createEnvelope(1, 0))
        .endsWith(createEnvelope(3, 0));
    assertThat(messages.takeAll()).isEmpty();
  }

  @Test
  void sendersOfLargeMessagesLeaveRoomForOthers() {
    IntStream.range(0, 64).forEach(index -> messages.add(createBatch(index % 2, 1 << 20)));
    IntStream.range(0, 4).forEach(_ -> messages.add(createBatch(2, 2 << 20)));

    List<Integer> senders = messages.takeAll().stream().map(Envelope::sender).toList();

    assertThat(Collections.frequency(senders, 2)).isEqualTo(4);
    assertThat(senders).hasSize(4 + 23);
  }

  /** Its summaries can take megabytes, and have no encoding to measure. */
  @Test
  void anInvalidBatchIsNotKept() {

    messages.add(new Envelope(1, new InvalidBatchDelivery(batch, List.of()), List.of()));

    assertThat(messages.takeAll()).isEmpty();
  }

  private Envelope createBatch(int sender, int byteCount) {
    Bytes body = Bytes.wrap(new byte[byteCount]);
    return new Envelope(sender, new BatchDelivery(batch, null, false, body), List.of());
  }

  private static Envelope createEnvelope(int sender, int index) {
    return new Envelope(
        sender,
        new Agreement(new RecoveryQuery(new EngineId(1, 0), new Nonce(index, 0), false)),
        List.of());
  }
}
