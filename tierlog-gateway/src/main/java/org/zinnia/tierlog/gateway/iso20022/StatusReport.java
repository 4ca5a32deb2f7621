package org.zinnia.tierlog.gateway.iso20022;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.prowidesoftware.swift.model.mx.dic.FIToFIPaymentStatusReportV10;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader91;
import com.prowidesoftware.swift.model.mx.dic.NumberOfTransactionsPerStatus5;
import com.prowidesoftware.swift.model.mx.dic.OriginalGroupHeader17;
import com.prowidesoftware.swift.model.mx.dic.PaymentIdentification7;
import com.prowidesoftware.swift.model.mx.dic.PaymentTransaction110;
import com.prowidesoftware.swift.model.mx.dic.StatusReason6Choice;
import com.prowidesoftware.swift.model.mx.dic.StatusReasonInformation12;
import java.io.IOException;
import java.io.OutputStream;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.Rejection.Reason;
import org.zinnia.tierlog.protocol.ledger.Outcome;

/**
 * The pacs.002 that answers a {@link PaymentFile}, with each transaction's final status if that is
 * known.
 */
public final class StatusReport {
  private static final String MESSAGE_NAME = "pacs.002.001.10";
  private static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final String DOCUMENT_START =
      "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:" + MESSAGE_NAME + "\">";
  private static final String SETTLED = "ACSC";
  private static final String REJECTED = "RJCT";
  private static final String UNKNOWN = "PDNG";
  private static final String PARTLY_SETTLED = "PART";
  private static final int MAX_INFORMATION_LENGTH = 105;
  private static final int MAX_IDENTIFIER_LENGTH = 35;

  private final FIToFIPaymentStatusReportV10 report = new FIToFIPaymentStatusReportV10();
  private final @Nullable BusinessHeader requestHeader;

  /** What the log holds for one transaction. */
  public sealed interface LogResult {}

  /** The transaction itself is at {@code index}. */
  public record Ordered(long index) implements LogResult {}

  /** Another payment with the transaction's key is at {@code index}. */
  public record Conflict(long index) implements LogResult {}

  /** An earlier attempt was rejected for {@code reasonCode}, by the record at {@code index}. */
  public record Rejected(long index, String reasonCode) implements LogResult {}

  /** The transaction may have settled, and this request has not submitted it. */
  public record Unknown(String cause) implements LogResult {}

  /**
   * Creates the report.
   *
   * @param results by position; absent only for a rejected transaction whose key is unused
   * @param outcomes by index, of every {@link Ordered} result that is not pruned
   */
  public StatusReport(
      PaymentFile file, Map<Integer, LogResult> results, Map<Long, Outcome> outcomes) {
    requestHeader = file.businessHeader();
    Map<Long, Integer> positionsByIndex = new HashMap<>();
    for (FileTransaction transaction : file.transactions()) {
      report.addTxInfAndSts(
          createStatus(
              transaction, results.get(transaction.position()), outcomes, positionsByIndex));
    }
    int totalCount = file.transactions().size();
    long settledCount = countStatus(SETTLED);
    long unknownCount = countStatus(UNKNOWN);
    report.setGrpHdr(
        new GroupHeader91()
            .setMsgId(UUID.randomUUID().toString().replace("-", ""))
            .setCreDtTm(OffsetDateTime.now(ZoneOffset.UTC).withNano(0)));
    report.addOrgnlGrpInfAndSts(
        new OriginalGroupHeader17()
            .setOrgnlMsgId(splitText(file.messageId(), MAX_IDENTIFIER_LENGTH).getFirst())
            .setOrgnlMsgNmId(file.version().messageName)
            .setOrgnlNbOfTxs(Integer.toString(totalCount))
            .setGrpSts(
                unknownCount > 0
                    ? UNKNOWN
                    : settledCount == totalCount
                        ? SETTLED
                        : settledCount == 0 ? REJECTED : PARTLY_SETTLED)
            .addNbOfTxsPerSts(createCount(SETTLED, settledCount))
            .addNbOfTxsPerSts(createCount(REJECTED, countStatus(REJECTED))));
    if (unknownCount > 0) {
      report.getOrgnlGrpInfAndSts().getFirst().addNbOfTxsPerSts(createCount(UNKNOWN, unknownCount));
    }
  }

  private long countStatus(String code) {
    return report.getTxInfAndSts().stream()
        .filter(status -> status.getTxSts().equals(code))
        .count();
  }

  /** The report has a business header, and so an envelope, only if the request had one. */
  public void writeXml(OutputStream output) throws IOException {
    GroupHeader91 group = report.getGrpHdr();
    String header =
        requestHeader == null
            ? ""
            : BusinessHeader.ENVELOPE_START
                + requestHeader.createAnswer(group.getMsgId(), MESSAGE_NAME, group.getCreDtTm());
    output.write((DECLARATION + header + DOCUMENT_START).getBytes(UTF_8));
    IsoXml.writeElement("FIToFIPmtStsRpt", FIToFIPaymentStatusReportV10.class, report, output);
    output.write(
        ("</Document>" + (header.isEmpty() ? "" : BusinessHeader.ENVELOPE_END) + "\n")
            .getBytes(UTF_8));
  }

  /** Returns the reason that reports an outcome other than {@link Outcome#SETTLED}. */
  public static String getReasonCode(Outcome outcome) {
    Reason reason =
        switch (outcome) {
          case INSUFFICIENT_FUNDS -> Reason.INSUFFICIENT_FUNDS;
          case UNKNOWN_ACCOUNT -> Reason.UNKNOWN_ACCOUNT;
          case ACCOUNT_CLOSED -> Reason.CLOSED_ACCOUNT;
          case CURRENCY_MISMATCH, UNKNOWN_CURRENCY -> Reason.WRONG_CURRENCY;
          case WRONG_APPLICATION -> Reason.FORBIDDEN;
          case EXPIRED -> Reason.EXPIRED;
          case AGENT_MISMATCH -> Reason.UNKNOWN_BANK;
          default -> Reason.NARRATIVE;
        };
    return reason.code;
  }

  static boolean isValidIdentifier(String text) {
    return !text.isEmpty() && text.codePointCount(0, text.length()) <= MAX_IDENTIFIER_LENGTH;
  }

  /** {@code positionsByIndex} collects the transactions that have reported an outcome. */
  private static PaymentTransaction110 createStatus(
      FileTransaction transaction,
      @Nullable LogResult result,
      Map<Long, Outcome> outcomes,
      Map<Long, Integer> positionsByIndex) {
    PaymentIdentification7 original = transaction.identification();
    PaymentTransaction110 status =
        new PaymentTransaction110()
            .setStsId(Integer.toString(transaction.position()))
            .setOrgnlInstrId(original.getInstrId())
            .setOrgnlEndToEndId(original.getEndToEndId())
            .setOrgnlTxId(original.getTxId())
            .setOrgnlUETR(original.getUETR());
    if (result instanceof Ordered(long index)) {
      Integer firstPosition = positionsByIndex.putIfAbsent(index, transaction.position());
      if (firstPosition == null) {
        status.setClrSysRef(Long.toString(index));
        Outcome outcome = outcomes.get(index);
        if (outcome == null) {
          setUnknown(status, "it is in the log, but its outcome is pruned");
        } else {
          addOutcome(status, outcome);
        }
      } else {
        addReason(
            status,
            Reason.DUPLICATE.code,
            "it repeats transaction " + firstPosition + ", the payment at index " + index);
      }
      return status;
    }
    if (result instanceof Unknown(String cause)) {
      setUnknown(status, cause);
      return status;
    }
    if (result instanceof Conflict(long index)) {
      addReason(status, Reason.DUPLICATE.code, "the key belongs to the payment at index " + index);
    }
    if (result instanceof Rejected(long index, String reasonCode)) {
      addReason(
          status,
          reasonCode,
          "an earlier rejection at index "
              + index
              + " is final; send the payment with a new UETR or TxId");
    }
    Rejection rejection = transaction.rejection();
    if (rejection != null) {
      addReason(status, rejection.getReason().code, String.valueOf(rejection.getMessage()));
    }
    return status;
  }

  private static void setUnknown(PaymentTransaction110 status, String cause) {
    addReason(status, Reason.NARRATIVE.code, Rejection.truncateText(cause));
    status
        .setTxSts(UNKNOWN)
        .getStsRsnInf()
        .getFirst()
        .addAddtlInf("it may have settled, so do not send it with another UETR or TxId");
  }

  private static void addOutcome(PaymentTransaction110 status, Outcome outcome) {
    if (outcome == Outcome.SETTLED) {
      status.setTxSts(SETTLED);
      return;
    }
    String advice =
        switch (outcome) {
          case UNREADABLE_MESSAGE ->
              ": the payee has replaced its keys; send it with a new UETR or TxId";
          case AGENT_MISMATCH ->
              ": the directory has changed meanwhile; send it with a new UETR or TxId";
          default -> "";
        };
    addReason(status, getReasonCode(outcome), "the outcome is " + outcome.formatName() + advice);
  }

  private static void addReason(PaymentTransaction110 status, String reasonCode, String message) {
    StatusReasonInformation12 information =
        new StatusReasonInformation12().setRsn(new StatusReason6Choice().setCd(reasonCode));
    splitText(message, MAX_INFORMATION_LENGTH).forEach(information::addAddtlInf);
    status.setTxSts(REJECTED).addStsRsnInf(information);
  }

  /** The schema counts a length in code points. */
  private static List<String> splitText(String text, int maxLength) {
    int[] codePoints = text.codePoints().toArray();
    return IntStream.iterate(0, offset -> offset < codePoints.length, offset -> offset + maxLength)
        .mapToObj(
            offset ->
                new String(codePoints, offset, Math.min(maxLength, codePoints.length - offset)))
        .toList();
  }

  private static NumberOfTransactionsPerStatus5 createCount(String status, long count) {
    return new NumberOfTransactionsPerStatus5()
        .setDtldNbOfTxs(Long.toString(count))
        .setDtldSts(status);
  }
}
