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
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Whether an attachment is its transfer's pacs.008. A payer can attach, and encrypt, anything. */
public enum MessageCheck {
  /** The attachment is no pacs.008. */
  NO_MESSAGE,
  /**
   * It is a valid pacs.008 of a supported version, with the transfer's amount, currency, payer and
   * payee.
   */
  AGREES,
  /** Its amount agrees, but it is not valid, or nothing confirms an agent. */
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
   * Compares {@code payment} with its decrypted {@code attachment}. If it names its agents, the
   * outcome says whether replicas have confirmed them.
   *
   * @param outcome null if it is not proven
   * @param directory that of the payment's index, for a payment that names no agents
   */
  public static MessageCheck checkAttachment(
      SingleTransfer payment,
      @Nullable Outcome outcome,
      Bytes attachment,
      AgentDirectory directory,
      @Nullable CurrencyCode defaultCurrency) {
    if (!hasPacs008Element(attachment)) {
      return NO_MESSAGE;
    }
    if (outcome == Outcome.AGENT_MISMATCH) {
      return DISAGREES;
    }
    try {
      MessageCheck check =
          compareMessage(
              payment,
              payment.currency() == null ? defaultCurrency : payment.currency(),
              attachment,
              directory);
      return check == AGREES && payment.agents() != null && outcome != Outcome.SETTLED
          ? AMOUNT_ONLY
          : check;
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
      SingleTransfer payment,
      @Nullable CurrencyCode expectedCurrency,
      Bytes attachment,
      AgentDirectory directory)
      throws XMLStreamException {
    Pacs008Reader reader = StoredMessage.createReader(attachment);
    String headerXml = reader.readGroupHeader(true);
    long remainingChars =
        Math.min(MAX_CHECKED_CHARS, (long) MAX_EXPANSION * attachment.getLength());
    ParsedElement header = ParsedElement.parseXml(headerXml, reader.getVersion());
    GroupTotals totals = new GroupTotals(header);
    String currency = expectedCurrency == null ? null : expectedCurrency.toString();
    boolean isConfirmed = reader.hasSupportedVersion() && header.error() == null;
    for (String xml = reader.readTransaction(); xml != null; xml = reader.readTransaction()) {
      remainingChars -= headerXml.length() + xml.length();
      if (remainingChars < 0) {
        return DISAGREES;
      }
      ParsedTransaction parsed =
          new ParsedTransaction(header, ParsedElement.parseXml(xml, reader.getVersion()));
      String ownCurrency = Ascii.toUpperCase(parsed.getAmount().getCurrency());
      currency = currency == null ? ownCurrency : currency;
      BigDecimal amount = parsed.getAmount().parseDecimal();
      if (parsed.isAmbiguous()
          || amount == null
          || amount.signum() <= 0
          || !currency.equals(ownCurrency)
          || namesOtherAgents(parsed, payment, directory)) {
        return DISAGREES;
      }
      totals.addAmount(parsed.getAmount());
      isConfirmed &=
          parsed.transaction().error() == null
              && (payment.agents() != null
                  || hasAccounts(parsed, payment.transfer(), currency, directory));
    }
    totals.checkCount();
    totals.checkSums();
    int fractionDigits = Currency.getInstance(String.valueOf(currency)).getDefaultFractionDigits();
    BigDecimal sum = totals.getSum();
    if (sum == null
        || reader.hasPaymentInEnvelope()
        || sum.compareTo(
                BigDecimal.valueOf(payment.transfer().amount(), Math.max(0, fractionDigits)))
            != 0) {
      return DISAGREES;
    }
    return isConfirmed
            && reader.getSupplementaryData().stream()
                .allMatch(xml -> ParsedElement.parseXml(xml, reader.getVersion()).error() == null)
        ? AGREES
        : AMOUNT_ONLY;
  }

  private static boolean namesOtherAgents(
      ParsedTransaction parsed, SingleTransfer payment, AgentDirectory directory) {
    PaymentAgents agents = payment.agents();
    return agents == null
        ? parsed.getPayer().namesOtherMember(directory, payment.transfer().payer().member())
            || parsed.getPayee().namesOtherMember(directory, payment.transfer().payee().member())
        : !agents.payer().equals(parsed.getPayer().findId())
            || !agents.payee().equals(parsed.getPayee().findId());
  }

  private static boolean hasAccounts(
      ParsedTransaction parsed, Transfer transfer, String currencyText, AgentDirectory directory) {
    CurrencyCode currency = CurrencyCode.parse(currencyText);
    try {
      return parsed.getPayer().resolveAccount(directory, currency).equals(transfer.payer())
          && parsed.getPayee().resolveAccount(directory, currency).equals(transfer.payee());
    } catch (Rejection _) {
      return false;
    }
  }
}
