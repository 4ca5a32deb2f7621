package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Strings;
import com.prowidesoftware.swift.model.mx.dic.ActiveCurrencyAndAmount;
import com.prowidesoftware.swift.model.mx.dic.BranchAndFinancialInstitutionIdentification6;
import com.prowidesoftware.swift.model.mx.dic.ClearingSystemMemberIdentification2;
import com.prowidesoftware.swift.model.mx.dic.CreditTransferTransaction39;
import com.prowidesoftware.swift.model.mx.dic.FinancialInstitutionIdentification18;
import com.prowidesoftware.swift.model.mx.dic.GroupHeader93;
import com.prowidesoftware.swift.model.mx.dic.PaymentIdentification7;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.Rejection.Reason;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Turns the transactions of one pacs.008 into payments. Thread-safe. */
final class TransactionMapper {
  private static final Pattern GROUP_TOTALS =
      Pattern.compile("<(CtrlSum|TtlIntrBkSttlmAmt)\\b[^>]*>[^<]*</\\1>");

  /** The model would read a time without an offset in the host's time zone. */
  private static final Pattern REJECT_TIME_WITH_OFFSET = Pattern.compile("<RjctTm>[0-9:.]+[Z+-]");

  /** A date that has begun in no time zone is in the future. */
  private static final ZoneOffset EARLIEST_ZONE = ZoneOffset.ofHours(14);

  /** The model keeps the last of repeated elements, which must not decide a payment. */
  private static final List<String> SINGLE_ELEMENTS =
      List.of(
          "PmtId",
          "TxId",
          "UETR",
          "IntrBkSttlmAmt",
          "IntrBkSttlmDt",
          "SttlmTmReq",
          "RjctTm",
          "InstgAgt",
          "InstdAgt",
          "IntrmyAgt1",
          "DbtrAgt",
          "CdtrAgt");

  private static final int MAX_AMOUNT_DIGITS = 18;

  private final Participants participants;
  private final int member;
  private final MessageCipher cipher;
  private final long fileExpiresAtMs;
  private final GroupHeader93 header;
  private final String messagePrefix;
  private final LocalDate latestDate = LocalDate.now(EARLIEST_ZONE);

  /** Throws {@link IllegalArgumentException} if {@code headerXml} is invalid. */
  TransactionMapper(
      Participants participants,
      int member,
      MessageCipher cipher,
      long fileExpiresAtMs,
      String headerXml) {
    this.participants = participants;
    this.member = member;
    this.cipher = cipher;
    this.fileExpiresAtMs = fileExpiresAtMs;
    IsoXml.Parsed<GroupHeader93> parsed = IsoXml.parseElement(headerXml, GroupHeader93.class);
    header = parsed.value();
    Checks.checkArgument(parsed.error().isEmpty(), "GrpHdr: %s", parsed.error().orElse(""));
    Checks.checkArgument(
        !Strings.isNullOrEmpty(header.getMsgId()), "GrpHdr: element MsgId is missing");
    messagePrefix =
        "<Document xmlns=\""
            + Pacs008Reader.NAMESPACE
            + "\"><FIToFICstmrCdtTrf>"
            + GROUP_TOTALS
                .matcher(headerXml)
                .replaceAll("")
                .replaceFirst("<NbOfTxs>[^<]*", "<NbOfTxs>1");
  }

  GroupHeader93 getHeader() {
    return header;
  }

  /** The payment's message is a pacs.008 with the file's group header and this one transaction. */
  FileTransaction mapTransaction(int position, String xml) {
    IsoXml.Parsed<CreditTransferTransaction39> parsed =
        IsoXml.parseElement(xml, CreditTransferTransaction39.class);
    CreditTransferTransaction39 transaction = parsed.value();
    PaymentIdentification7 identification =
        Objects.requireNonNullElseGet(transaction.getPmtId(), PaymentIdentification7::new);
    String key = null;
    try {
      key = selectKey(identification, position);
      checkStructure(xml, parsed);
      checkDate(transaction);
      Bytes message = Bytes.encodeUtf8(messagePrefix + xml + "</FIToFICstmrCdtTrf></Document>");
      Transfer transfer =
          new Transfer(
              findPayer(transaction),
              findPayee(transaction),
              convertAmount(transaction.getIntrBkSttlmAmt()),
              message,
              computeExpiryMs(xml, transaction));
      return new FileTransaction(
          position, identification, key, cipher.encryptPayment(key, transfer), null);
    } catch (Rejection e) {
      return new FileTransaction(position, identification, key, null, e);
    } catch (IllegalArgumentException e) {
      return new FileTransaction(
          position,
          identification,
          key,
          null,
          new Rejection(Reason.INVALID_FORMAT, String.valueOf(e.getMessage())));
    }
  }

  private String selectKey(PaymentIdentification7 identification, int position) {
    String key;
    if (!Strings.isNullOrEmpty(identification.getUETR())) {
      key = identification.getUETR().toLowerCase(Locale.ROOT);
    } else if (!Strings.isNullOrEmpty(identification.getTxId())) {
      key = identification.getTxId();
    } else {
      key = header.getMsgId() + "#" + position;
    }
    Payment.checkKey(key);
    return key;
  }

  private static void checkStructure(String xml, IsoXml.Parsed<CreditTransferTransaction39> parsed)
      throws Rejection {
    if (parsed.error().isPresent()) {
      throw new Rejection(Reason.INVALID_FORMAT, parsed.error().get());
    }
    CreditTransferTransaction39 transaction = parsed.value();
    checkPresent("PmtId", transaction.getPmtId());
    checkPresent("IntrBkSttlmAmt", transaction.getIntrBkSttlmAmt());
    checkPresent("Dbtr", transaction.getDbtr());
    checkPresent("DbtrAgt", transaction.getDbtrAgt());
    checkPresent("CdtrAgt", transaction.getCdtrAgt());
    checkPresent("Cdtr", transaction.getCdtr());
    for (String name : SINGLE_ELEMENTS) {
      String endTag = "</" + name + ">";
      int offset = xml.indexOf(endTag);
      if (offset >= 0 && xml.indexOf(endTag, offset + 1) >= 0) {
        throw new Rejection(Reason.INVALID_FORMAT, "element " + name + " is repeated");
      }
    }
  }

  private static void checkPresent(String name, @Nullable Object element) throws Rejection {
    if (element == null) {
      throw new Rejection(Reason.INVALID_FORMAT, "element " + name + " is missing");
    }
  }

  private void checkDate(CreditTransferTransaction39 transaction) throws Rejection {
    LocalDate date =
        selectFirst(transaction.getIntrBkSttlmDt(), header.getIntrBkSttlmDt(), latestDate);
    if (date.isAfter(latestDate)) {
      throw new Rejection(
          Reason.INVALID_DATE,
          "IntrBkSttlmDt " + date + " is in the future, and the ledger settles at once");
    }
  }

  private long computeExpiryMs(String xml, CreditTransferTransaction39 transaction)
      throws Rejection {
    if (transaction.getSttlmTmReq() == null || transaction.getSttlmTmReq().getRjctTm() == null) {
      return fileExpiresAtMs;
    }
    LocalDate date =
        transaction.getIntrBkSttlmDt() != null
            ? transaction.getIntrBkSttlmDt()
            : header.getIntrBkSttlmDt();
    if (date == null || !REJECT_TIME_WITH_OFFSET.matcher(xml).find()) {
      throw new Rejection(
          Reason.INVALID_DATE, "RjctTm needs its offset from UTC, and an IntrBkSttlmDt");
    }
    return Math.min(
        fileExpiresAtMs,
        date.atTime(transaction.getSttlmTmReq().getRjctTm()).toInstant().toEpochMilli());
  }

  private AccountId findPayer(CreditTransferTransaction39 transaction) throws Rejection {
    AccountId payer =
        findAccount(
            selectFirst(transaction.getInstgAgt(), header.getInstgAgt(), transaction.getDbtrAgt()));
    if (payer.member() != member) {
      throw new Rejection(
          Reason.FORBIDDEN,
          "the paying agent has account " + payer + ", expected one of member " + member);
    }
    return payer;
  }

  private AccountId findPayee(CreditTransferTransaction39 transaction) throws Rejection {
    return findAccount(
        selectFirst(
            transaction.getInstdAgt(),
            header.getInstdAgt(),
            Objects.requireNonNullElse(transaction.getIntrmyAgt1(), transaction.getCdtrAgt())));
  }

  private AccountId findAccount(BranchAndFinancialInstitutionIdentification6 agent)
      throws Rejection {
    Optional<FinancialInstitutionIdentification18> institution =
        Optional.ofNullable(agent.getFinInstnId());
    String name =
        institution
            .map(FinancialInstitutionIdentification18::getBICFI)
            .or(
                () ->
                    institution
                        .map(FinancialInstitutionIdentification18::getClrSysMmbId)
                        .map(ClearingSystemMemberIdentification2::getMmbId))
            .orElseThrow(
                () -> new Rejection(Reason.UNKNOWN_BANK, "an agent has neither BICFI nor MmbId"));
    return participants
        .findAccount(name)
        .orElseThrow(
            () ->
                new Rejection(
                    Reason.UNKNOWN_BANK, "agent " + name + " is not in the participants file"));
  }

  private long convertAmount(ActiveCurrencyAndAmount amount) throws Rejection {
    if (!participants.currency().equalsIgnoreCase(amount.getCcy())) {
      throw new Rejection(
          Reason.WRONG_CURRENCY,
          "Ccy is " + amount.getCcy() + ", expected " + participants.currency());
    }
    BigDecimal value = Objects.requireNonNullElse(amount.getValue(), BigDecimal.ZERO);
    int fractionDigits = participants.getFractionDigits();
    if (value.signum() <= 0
        || value.precision() > MAX_AMOUNT_DIGITS
        || value.scale() < 0
        || value.precision() - value.scale() + fractionDigits > MAX_AMOUNT_DIGITS
        || value.stripTrailingZeros().scale() > fractionDigits) {
      throw new Rejection(
          Reason.INVALID_AMOUNT,
          "IntrBkSttlmAmt is %s, expected above 0, with up to %d digits and %d decimals"
              .formatted(value, MAX_AMOUNT_DIGITS, fractionDigits));
    }
    return value.movePointRight(fractionDigits).longValueExact();
  }

  private static <T> T selectFirst(@Nullable T ofTransaction, @Nullable T ofGroup, T otherwise) {
    return ofTransaction != null ? ofTransaction : Objects.requireNonNullElse(ofGroup, otherwise);
  }
}
