package org.zinnia.tierlog.lab.bench;

import java.util.List;
import java.util.SplittableRandom;
import org.zinnia.tierlog.client.attachment.AttachmentCipher;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Gives each transfer a new pacs.008, compressed and encrypted as a gateway does it. */
final class Pacs008Payloads implements PayloadSource {
  private final AttachmentCipher cipher = new AttachmentCipher(List.of());
  private final PayloadFactory transfers;
  private final Configuration configuration;

  Pacs008Payloads(PayloadFactory transfers, Configuration configuration) {
    this.transfers = transfers;
    this.configuration = configuration;
  }

  @Override
  public Bytes createPayload(TraceRow row) {
    Transfer transfer = Transfer.parse(transfers.createPayload(row));
    long seed = transfer.attachment().asByteBuffer().getLong();
    String message =
        new Pacs008Generator(new SplittableRandom(seed))
            .createMessage(row.member(), transfer.payee().member(), transfer.amount());
    Transfer plaintext = transfer.withAttachment(Bytes.encodeUtf8(message));
    return transfer.withAttachment(cipher.encryptAttachment(plaintext, configuration)).toBytes();
  }

  @Override
  public boolean isDeterministic() {
    return false;
  }
}
