package org.zinnia.tierlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.gateway.iso20022.PaymentFile;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;

class IsoUploadTest {
  /** Bug 124: a transaction was charged only once all of its chunk had arrived. */
  @Test
  void chargesATransactionThatHasNotArrivedCompletely() {
    String remittance =
        "<RmtInf>" + ("<Ustrd>" + "a".repeat(140) + "</Ustrd>").repeat(3000) + "</RmtInf>";
    byte[] file =
        IsoFiles.createFile("run", IsoFiles.createKeyedTransaction("key", remittance))
            .getBytes(UTF_8);
    var context =
        new PaymentFile.Context(
            new AgentDirectory(new GovernedAgents(GatewayFixture.AGENTS.settings())),
            /* namesAgents= */ true,
            0,
            new MessageCipher(List.of(), () -> null),
            0,
            Transfer.NO_EXPIRY);
    AtomicInteger chargedBytes = new AtomicInteger();

    assertThatThrownBy(
            () ->
                PaymentFile.read(
                    new ByteArrayInputStream(file, 0, file.length - 200),
                    null,
                    context,
                    chargedBytes::addAndGet))
        .hasMessageContaining("invalid pacs.008");

    assertThat(chargedBytes).hasValueGreaterThan(Character.BYTES * file.length);
  }
}
