package org.zinnia.tierlog.gateway.iso20022;

import static javax.xml.stream.XMLStreamConstants.START_ELEMENT;

import com.google.common.base.Ascii;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.util.Currency;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Whether an attachment is its transfer's pacs.008. A payer can attach, and encrypt, anything. */
public enum MessageCheck {
  /** The attachment is no pacs.008. */
  NO_MESSAGE,
  /** It is a valid pacs.008.001.08 with the transfer's amount, currency, payer and payee. */
  AGREES,
  /** Its amount agrees, but it is not valid, or the participants file does not confirm an agent. */
  AMOUNT_ONLY,
  /** It has another amount, currency or member, or is ambiguous or malformed. */
  DISAGREES,
  /** It is encrypted, and no key at hand decrypts it. */
  UNREADABLE;

  /**
   * With {@link #MAX_CHECKED_CHARS}, this bounds the work that a payer can cause. A group header
   * and inherited namespaces count once for each transaction.
   */
  private static final int MAX_EXPANSION = 4;

  private static final int MAX_CHECKED_CHARS = 4 << 20;

  /**
   * Compares {@code transfer} with its decrypted {@code attachment}. {@code currency} is null for a
   * plain transfer while the default currency has no name.
   */
  public static MessageCheck checkAttachment(
      Transfer transfer,
      @Nullable CurrencyCode currency,
      Bytes attachment,
      @Nullable Participants participants) {
    if (!hasPacs008Element(attachment)) {
      return NO_MESSAGE;
    }
    try {
      if (currency == null) {
        return compareMessage(
            transfer,
            participants == null ? null : participants.currency(),
            attachment,
            participants);
      }
      return compareMessage(transfer, currency.toString(), attachment, participants);
    } catch (IllegalArgumentException | XMLStreamException _) {
      return DISAGREES;
    }
  }

  private static boolean hasPacs008Element(Bytes attachment) {
    if (attachment.isEmpty()) {
      return false;
    }
    try {
      XMLStreamReader reader = IsoXml.createReader(new ByteArrayInputStream(attachment.toArray()));
      while (reader.hasNext()) {
        if (reader.next() == START_ELEMENT
            && (Pacs008Reader.isPacs008Namespace(reader.getNamespaceURI())
                || reader.getLocalName().equals("FIToFICstmrCdtTrf"))) {
          return true;
        }
      }
      return false;
    } catch (XMLStreamException _) {
      return false;
    }
  }

  private static MessageCheck compareMessage(
      Transfer transfer,
      @Nullable String expectedCurrency,
      Bytes attachment,
      @Nullable Participants participants)
      throws XMLStreamException {
    Pacs008Reader reader = StoredMessage.createReader(attachment);
    String headerXml = reader.readGroupHeader(true);
    long remainingChars =
        Math.min(MAX_CHECKED_CHARS, (long) MAX_EXPANSION * attachment.getLength());
    ParsedElement header = ParsedElement.parseXml(headerXml);
    GroupTotals totals = new GroupTotals(header);
    String currency = expectedCurrency;
    boolean isConfirmed = reader.hasSupportedVersion() && header.error() == null;
    for (String xml = reader.readTransaction(); xml != null; xml = reader.readTransaction()) {
      remainingChars -= headerXml.length() + xml.length();
      if (remainingChars < 0) {
        return DISAGREES;
      }
      ParsedTransaction parsed = new ParsedTransaction(header, ParsedElement.parseXml(xml));
      String ownCurrency = Ascii.toUpperCase(parsed.getAmount().getCurrency());
      currency = currency == null ? ownCurrency : currency;
      BigDecimal amount = parsed.getAmount().parseDecimal();
      if (parsed.isAmbiguous()
          || amount == null
          || amount.signum() <= 0
          || !currency.equals(ownCurrency)
          || (participants != null
              && (parsed.getPayer().namesOtherMember(participants, transfer.payer().member())
                  || parsed
                      .getPayee()
                      .namesOtherMember(participants, transfer.payee().member())))) {
        return DISAGREES;
      }
      totals.addAmount(parsed.getAmount());
      isConfirmed &=
          parsed.transaction().error() == null
              && hasAccount(parsed.getPayer(), transfer.payer(), currency, participants)
              && hasAccount(parsed.getPayee(), transfer.payee(), currency, participants);
    }
    totals.checkCount();
    totals.checkSums();
    int fractionDigits = Currency.getInstance(String.valueOf(currency)).getDefaultFractionDigits();
    BigDecimal sum = totals.getSum();
    if (sum == null
        || reader.hasPaymentInEnvelope()
        || sum.compareTo(BigDecimal.valueOf(transfer.amount(), Math.max(0, fractionDigits))) != 0) {
      return DISAGREES;
    }
    return isConfirmed
            && reader.getSupplementaryData().stream()
                .allMatch(xml -> ParsedElement.parseXml(xml).error() == null)
        ? AGREES
        : AMOUNT_ONLY;
  }

  private static boolean hasAccount(
      Agent agent, AccountId account, String currency, @Nullable Participants participants) {
    try {
      return participants != null
          && participants.listCurrencies().contains(currency)
          && agent.resolveAccount(participants, currency).equals(account);
    } catch (Rejection _) {
      return false;
    }
  }
}
