package org.zinnia.tierlog.gateway.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.GovernedAgents;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Reads and answers a sample pacs.008 without submitting it. A standby's first file would otherwise
 * wait for the ISO 20022 model to load and compile, during a takeover.
 */
public final class WarmUpFile {
  private static final int TRANSACTION_COUNT = 3000;
  private static final AtomicBoolean HAS_STARTED = new AtomicBoolean();

  private static final String TRANSACTION =
      """
      <CdtTrfTxInf>
        <PmtId><EndToEndId>sample</EndToEndId><TxId>NUMBER</TxId></PmtId>
        <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><IntrBkSttlmDt>2020-01-31</IntrBkSttlmDt>
        <ChrgBr>SLEV</ChrgBr>
        <Dbtr><Nm>Payer</Nm><PstlAdr><TwnNm>Town</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>
        <DbtrAcct><Id><IBAN>DE00000000000000000000</IBAN></Id></DbtrAcct>
        <DbtrAgt><FinInstnId><BICFI>BANKDEFFXXX</BICFI></FinInstnId></DbtrAgt>
        <CdtrAgt><FinInstnId><BICFI>BANKDEFF</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Payee</Nm></Cdtr><RmtInf><Ustrd>Invoice</Ustrd></RmtInf>
      </CdtTrfTxInf>
      """;

  private WarmUpFile() {}

  /** Processes the file in the background, once in the life of the JVM. */
  public static void startProcessing(int member, MessageCipher cipher) {
    if (!HAS_STARTED.getAndSet(true)) {
      Thread.startVirtualThread(() -> processFile(member, cipher));
    }
  }

  private static void processFile(int member, MessageCipher cipher) {
    String xml =
        """
      <Document xmlns="%s"><FIToFICstmrCdtTrf>
        <GrpHdr>
          <MsgId>sample</MsgId><CreDtTm>2020-01-31T09:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs>
          <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
        </GrpHdr>%s
      </FIToFICstmrCdtTrf></Document>
      """
            .formatted(
                Pacs008Version.V08.namespace,
                TRANSACTION_COUNT,
                IntStream.range(0, TRANSACTION_COUNT)
                    .mapToObj(i -> TRANSACTION.replace("NUMBER", Integer.toString(i)))
                    .collect(Collectors.joining()));
    PaymentFile file =
        PaymentFile.read(
            new ByteArrayInputStream(xml.getBytes(UTF_8)),
            null,
            new PaymentFile.Context(
                new AgentDirectory(
                    new GovernedAgents(
                        Map.of(
                            ApplicationSpec.DEFAULT_CURRENCY,
                            "EUR",
                            GovernedAgents.SETTING_PREFIX + member,
                            "BANKDEFF"))),
                /* namesAgents= */ true,
                member,
                cipher,
                System.currentTimeMillis(),
                Transfer.NO_EXPIRY),
            _ -> {});
    Map<Integer, StatusReport.LogResult> results = new HashMap<>();
    for (FileTransaction transaction : file.transactions()) {
      results.put(transaction.position(), new StatusReport.Ordered(0));
    }
    try {
      new StatusReport(file, results, Map.of(0L, Outcome.SETTLED))
          .writeXml(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
