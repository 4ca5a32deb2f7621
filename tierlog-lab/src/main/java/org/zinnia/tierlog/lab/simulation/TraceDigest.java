package org.zinnia.tierlog.lab.simulation;

import java.util.Collection;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.lab.simulation.cluster.Observer;
import org.zinnia.tierlog.lab.simulation.cluster.Scheduler;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** Summarises who sent which bytes to whom and when. Two runs of one seed must agree on it. */
final class TraceDigest implements Observer {
  private final Scheduler scheduler;
  private final CRC32C checksum = new CRC32C();

  TraceDigest(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void onMessageSent(Machine machine, Collection<Integer> members, PeerMessage message) {
    Encoder encoder = new Encoder().writeLong(scheduler.getNowMs()).writeInt(machine.getMember());
    encoder.writeList(members, Encoder::writeInt);
    // A batch's hash covers its body.
    encoder.write(
        message instanceof DisseminationMessage.BatchDelivery batch
            ? batch.proposal().getRef()
            : message);
    checksum.update(encoder.toBytes().asByteBuffer());
  }

  String formatDigest() {
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
