package org.zinnia.tierlog.gateway.iso20022;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Utf8;
import com.prowidesoftware.swift.model.mx.dic.PaymentIdentification7;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.ParsedElement.Node;
import org.zinnia.tierlog.gateway.iso20022.Rejection.Reason;
import org.zinnia.tierlog.gateway.payment.DatedKeys;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Turns the transactions of one pacs.008 into payments. Thread-safe. */
final class TransactionMapper {
  private static final Pattern GROUP_TOTALS =
      Pattern.compile("<(CtrlSum|TtlIntrBkSttlmAmt)\\b[^>]*>[^<]*</\\1>");
  private static final Pattern UETR =
      Pattern.compile("[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}");

  private static final int MAX_AMOUNT_DIGITS = 18;
  private static final Map<String, Integer> FRACTION_DIGITS =
      Currency.availableCurrencies()
          .collect(
              Collectors.toUnmodifiableMap(
                  Currency::getCurrencyCode, Currency::getDefaultFractionDigits));

  /** Leaves room in an attachment for any business header, group header and supplementary data. */
  private static final int MAX_TRANSACTION_BYTES = 768 << 10;

  private final PaymentFile.Context context;
  private final Pacs008Version version;
  private final FileDefect defect;
  private final ParsedElement header;
  private final String messagePrefix;
  private final String messageSuffix;

  /** Throws {@link IllegalArgumentException} if {@code headerXml} has no {@code MsgId}. */
  TransactionMapper(
      PaymentFile.Context context,
      Pacs008Version version,
      @Nullable BusinessHeader businessHeader,
      String headerXml,
      FileDefect defect) {
    this.context = context;
    this.version = version;
    this.defect = defect;
    defect.runCheck(
        () ->
            Checks.checkRange(
                "characters of GrpHdr", headerXml.length(), 0, Pacs008Reader.MAX_SHARED_CHARS));
    header = ParsedElement.parseXml(headerXml, version);
    defect.runCheck(header::checkValid);
    defect.runCheck(
        () -> SettlementTimes.parseExpiryMs(header.root().getChild("XpryDtTm").getText()));
    Checks.checkArgument(!getMessageId().isEmpty(), "GrpHdr: element MsgId is empty");
    messageSuffix =
        "</FIToFICstmrCdtTrf></Document>"
            + (businessHeader == null ? "" : BusinessHeader.ENVELOPE_END);
    messagePrefix =
        (businessHeader == null ? "" : BusinessHeader.ENVELOPE_START + businessHeader.xml())
            + "<Document xmlns=\""
            + version.namespace
            + "\"><FIToFICstmrCdtTrf>"
            + GROUP_TOTALS
                .matcher(headerXml)
                .replaceAll("")
                .replaceFirst("<NbOfTxs>[^<]*", "<NbOfTxs>1");
  }

  Pacs008Version getVersion() {
    return version;
  }

  ParsedElement getHeader() {
    return header;
  }

  String getMessageId() {
    return header.root().getChild("MsgId").getText();
  }

  /** Returns how many characters each message has besides its transaction. */
  int countSharedChars() {
    return messagePrefix.length() + messageSuffix.length();
  }

  /** The payment's message is a pacs.008 with the file's headers and this one transaction. */
  FileTransaction mapTransaction(int position, String xml, ParsedTransaction parsed) {
    String uetr = parsed.getIdentifier("UETR").toLowerCase(Locale.ROOT);
    String identifier = uetr.isEmpty() ? parsed.getIdentifier("TxId") : uetr;
    String key = null;
    Bytes rejectionId = parsed.computeRejectionId(identifier);
    Payment payment = null;
    Rejection rejection = null;
    // The size depends on the layout, which a retry may change, so this is no rejection.
    defect.runCheck(
        () ->
            Checks.checkArgument(
                Utf8.encodedLength(xml) <= MAX_TRANSACTION_BYTES,
                "transaction %d exceeds %d bytes in UTF-8 with its escapes",
                position,
                MAX_TRANSACTION_BYTES));
    try {
      // The log may hold a payment of 0.2.0 under the position. That key is only looked up.
      key = checkKey(identifier.isEmpty() ? getMessageId() + "#" + position : identifier);
      String error =
          defect.getMessage() == null ? parsed.transaction().error() : "the file is invalid";
      if (error != null) {
        throw new Rejection(Reason.INVALID_FORMAT, error);
      }
      if (identifier.isEmpty()) {
        throw new Rejection(
            Reason.INVALID_FORMAT, "PmtId needs UETR or TxId, by which a retry is recognised");
      }
      if (DatedKeys.isInFuture(key, context.logTimeMs())) {
        // Unlike an invalid format, this reason is recorded, so it holds once the date has come.
        throw new Rejection(
            Reason.INVALID_DATE,
            "%s is a UUIDv7 that is dated over %d minutes ahead of the log"
                .formatted(key, DatedKeys.MAX_CLOCK_SKEW.toMinutes()));
      }
      payment = createPayment(key, xml, parsed, rejectionId);
    } catch (Rejection e) {
      rejection = e;
    }
    return new FileTransaction(
        position,
        new PaymentIdentification7()
            .setInstrId(findReportableId(parsed, "InstrId"))
            .setEndToEndId(findReportableId(parsed, "EndToEndId"))
            .setTxId(findReportableId(parsed, "TxId"))
            .setUETR(UETR.matcher(uetr).matches() ? uetr : null),
        key,
        parsed.transaction().digest(),
        parsed.digestAgentNames(),
        payment == null
            ? findAccounts(parsed)
            : List.of(payment.transfer().payer(), payment.transfer().payee()),
        rejectionId,
        payment,
        rejection);
  }

  /** Adds the elements that follow the file's last transaction to a payment's message. */
  FileTransaction addSupplementaryData(FileTransaction transaction, String xml) {
    Payment payment = transaction.payment();
    if (payment == null) {
      return transaction;
    }
    return transaction.withPayment(
        context
            .cipher()
            .encryptAgain(
                payment,
                message ->
                    new Encoder()
                        .writeFixedBytes(
                            message.slice(0, message.getLength() - messageSuffix.length()))
                        .writeFixedBytes(Bytes.encodeUtf8(xml + messageSuffix))
                        .toBytes()));
  }

  private List<AccountId> findAccounts(ParsedTransaction parsed) {
    try {
      CurrencyCode currency = selectCurrency(parsed);
      return List.of(
          parsed.getPayer().resolveAccount(getDirectory(), currency),
          parsed.getPayee().resolveAccount(getDirectory(), currency));
    } catch (Rejection _) {
      return List.of();
    }
  }

  private AgentDirectory getDirectory() throws Rejection {
    AgentDirectory directory = context.directory();
    if (directory == null) {
      throw Rejection.createForJar();
    }
    return directory;
  }

  /** Returns the amount's currency if the paying agent has an account in it. */
  private CurrencyCode selectCurrency(ParsedTransaction parsed) throws Rejection {
    String code = parsed.getAmount().getCurrency();
    List<CurrencyCode> currencies =
        parsed.getPayer().resolveHolder(getDirectory()).listCurrencies();
    for (CurrencyCode currency : currencies) {
      if (Ascii.equalsIgnoreCase(currency.toString(), code)) {
        return currency;
      }
    }
    throw new Rejection(
        Reason.WRONG_CURRENCY,
        "Ccy is " + code + ", expected " + Joiner.on(" or ").join(currencies));
  }

  private static String checkKey(String key) throws Rejection {
    try {
      Payment.checkKey(key);
      return key;
    } catch (IllegalArgumentException e) {
      throw new Rejection(Reason.INVALID_FORMAT, String.valueOf(e.getMessage()));
    }
  }

  private static @Nullable String findReportableId(ParsedTransaction parsed, String name) {
    String identifier = parsed.getIdentifier(name);
    return StatusReport.isValidIdentifier(identifier) ? identifier : null;
  }

  private Payment createPayment(String key, String xml, ParsedTransaction parsed, Bytes rejectionId)
      throws Rejection {
    SettlementTimes times = parsed.getTimes();
    times.checkStarted(Instant.ofEpochMilli(context.logTimeMs()));
    AgentDirectory directory = getDirectory();
    CurrencyCode currency = selectCurrency(parsed);
    AccountId payer = parsed.getPayer().resolveAccount(directory, currency);
    if (payer.member() != context.member()) {
      throw new Rejection(
          Reason.FORBIDDEN,
          "the paying agent has account " + payer + ", expected one of member " + context.member());
    }
    AccountId payee = parsed.getPayee().resolveAccount(directory, currency);
    Transfer transfer =
        new Transfer(
            payer,
            payee,
            convertAmount(parsed.getAmount(), currency),
            Bytes.encodeUtf8(messagePrefix + xml + messageSuffix),
            Math.clamp(
                Math.min(context.expiresAtMs(), parsed.computeStatedExpiryMs()),
                0,
                times.computeExpiryMs()));
    if (!context.cipher().canEncryptFor(transfer)) {
      throw new Rejection(
          Reason.UNKNOWN_ACCOUNT,
          "member " + payee.member() + " has not joined, or has no usable client key");
    }
    if (!context.namesAgents()) {
      boolean isDefault = currency.equals(directory.governed().getDefaultCurrency());
      return context
          .cipher()
          .encryptPayment(key, transfer, isDefault ? null : currency, rejectionId);
    }
    return context
        .cipher()
        .encryptPayment(key, transfer, currency, rejectionId)
        .withAgents(
            new PaymentAgents(
                requireNonNull(parsed.getPayer().findId()),
                requireNonNull(parsed.getPayee().findId())));
  }

  private static long convertAmount(Node amount, CurrencyCode currency) throws Rejection {
    int fractionDigits = FRACTION_DIGITS.getOrDefault(currency.toString(), -1);
    if (fractionDigits < 0) {
      throw new Rejection(
          Reason.WRONG_CURRENCY,
          "Ccy is " + currency + ", for which ISO 4217 defines no minor unit");
    }
    BigDecimal value = amount.parseDecimal();

    if (value == null
        || value.signum() <= 0
        || value.precision() - value.scale() + fractionDigits > MAX_AMOUNT_DIGITS
        || value.stripTrailingZeros().scale() > fractionDigits) {
      throw new Rejection(
          Reason.INVALID_AMOUNT,
          "IntrBkSttlmAmt is %s, expected above 0, with up to %d digits and %d decimals"
              .formatted(amount.getText(), MAX_AMOUNT_DIGITS, fractionDigits));
    }
    return value.movePointRight(fractionDigits).longValueExact();
  }
}
