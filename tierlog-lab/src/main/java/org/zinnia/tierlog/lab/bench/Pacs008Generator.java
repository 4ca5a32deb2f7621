package org.zinnia.tierlog.lab.bench;

import com.google.common.base.Strings;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Writes valid pacs.008.001.08 messages with random names, addresses, accounts and references, in
 * the gateway's canonical form. Not thread-safe.
 */
public final class Pacs008Generator {
  private static final String DOCUMENT_END = "</FIToFICstmrCdtTrf></Document>";

  private static final int MAX_MESSAGE_CHARS = 2304;
  private static final String DATE = "2026-03-02";
  private static final String CONSONANTS = "bdfghklmnprstvwz";
  private static final String VOWELS = "aeiou";
  private static final List<String> PURPOSES =
      List.of("SUPP", "SALA", "GDDS", "SCVE", "RENT", "TAXS");

  private final RandomGenerator random;
  private final StringBuilder xml = new StringBuilder(MAX_MESSAGE_CHARS);

  public Pacs008Generator(RandomGenerator random) {
    this.random = random;
  }

  private static String formatBic(int member) {
    return "B" + padNumber(member, 3) + "DEFFXXX";
  }

  public String createMessage(int payerMember, int payeeMember, long amount) {
    xml.setLength(0);
    appendDocumentStart(1);
    appendTransaction(payerMember, payeeMember, amount);
    return xml.append(DOCUMENT_END).toString();
  }

  /** Writes one message with {@code transactionCount} transactions, one on each line. */
  public void writeFile(
      Writer output, int transactionCount, int payerMember, int payeeMember, long maxAmount)
      throws IOException {
    xml.setLength(0);
    appendDocumentStart(transactionCount);
    for (int i = 0; i < transactionCount; i++) {
      appendTransaction(payerMember, payeeMember, random.nextLong(maxAmount) + 1);
      output.append(xml.append('\n'));
      xml.setLength(0);
    }
    output.append(DOCUMENT_END);
  }

  private void appendDocumentStart(int transactionCount) {
    xml.append("<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\">");
    xml.append("<FIToFICstmrCdtTrf><GrpHdr>");
    appendElement("MsgId", "MSG" + drawDigits(16));
    appendElement(
        "CreDtTm",
        DATE
            + "T"
            + padNumber(random.nextInt(24), 2)
            + ":"
            + padNumber(random.nextInt(60), 2)
            + ":"
            + padNumber(random.nextInt(60), 2)
            + "Z");
    appendElement("NbOfTxs", Integer.toString(transactionCount));
    xml.append("<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>");
  }

  /** {@code amount} is in euro cents. */
  private void appendTransaction(int payerMember, int payeeMember, long amount) {
    String payerBic = formatBic(payerMember);
    String payeeBic = formatBic(payeeMember);
    xml.append("<CdtTrfTxInf><PmtId>");
    appendElement("InstrId", "I" + drawDigits(14));
    appendElement("EndToEndId", drawWord() + "/" + drawDigits(10));
    appendElement("TxId", "T" + drawDigits(18));
    appendElement("UETR", drawUuid());
    xml.append("</PmtId>");
    xml.append("<PmtTpInf><InstrPrty>NORM</InstrPrty><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>");
    xml.append("<IntrBkSttlmAmt Ccy=\"EUR\">").append(BigDecimal.valueOf(amount, 2));
    xml.append("</IntrBkSttlmAmt>");
    appendElement("IntrBkSttlmDt", DATE);
    appendElement("ChrgBr", "SLEV");
    appendAgent("InstgAgt", payerBic);
    appendAgent("InstdAgt", payeeBic);
    appendParty("UltmtDbtr");
    appendParty("Dbtr");
    appendAccount("DbtrAcct");
    appendAgent("DbtrAgt", payerBic);
    appendAgent("CdtrAgt", payeeBic);
    appendParty("Cdtr");
    appendAccount("CdtrAcct");
    appendParty("UltmtCdtr");
    xml.append("<Purp>");
    appendElement("Cd", PURPOSES.get(random.nextInt(PURPOSES.size())));
    xml.append("</Purp><RmtInf>");
    appendElement("Ustrd", drawWord() + " " + drawWord() + " " + drawDigits(8) + " " + drawWord());
    appendInvoice();
    appendInvoice();
    xml.append("</RmtInf></CdtTrfTxInf>");
  }

  private void appendParty(String name) {
    appendStartTag(name);
    appendElement("Nm", drawWord() + " " + drawWord());
    xml.append("<PstlAdr>");
    appendElement("StrtNm", drawWord() + "strasse");
    appendElement("BldgNb", Integer.toString(random.nextInt(1, 200)));
    appendElement("PstCd", drawDigits(5));
    appendElement("TwnNm", drawWord());
    xml.append("<Ctry>DE</Ctry></PstlAdr>");
    appendEndTag(name);
  }

  /** A German IBAN. Its check digits are computed over the account number and "DE00" as 131400. */
  private void appendAccount(String name) {
    String number = drawDigits(18);
    long checkDigits = 98 - (Long.parseLong(number) % 97 * 1_000_000 + 131_400) % 97;
    appendElement(name, "<Id><IBAN>DE" + padNumber(checkDigits, 2) + number + "</IBAN></Id>");
  }

  private void appendInvoice() {
    xml.append("<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>CINV</Cd></CdOrPrtry></Tp>");
    appendElement("Nb", "INV-" + drawDigits(9));
    appendElement("RltdDt", "2026-02-" + padNumber(random.nextInt(1, 29), 2));
    xml.append("</RfrdDocInf></Strd>");
  }

  private void appendAgent(String name, String bic) {
    appendElement(name, "<FinInstnId><BICFI>" + bic + "</BICFI></FinInstnId>");
  }

  private void appendElement(String name, String content) {
    appendStartTag(name);
    xml.append(content);
    appendEndTag(name);
  }

  private void appendStartTag(String name) {
    xml.append('<').append(name).append('>');
  }

  private void appendEndTag(String name) {
    xml.append("</").append(name).append('>');
  }

  /** Sets the bits of version 4 and of the IETF variant. */
  private String drawUuid() {
    return new UUID(
            (random.nextLong() & ~0xf000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  private String drawWord() {
    char[] letters = new char[random.nextInt(5, 11)];
    for (int i = 0; i < letters.length; i++) {
      String alphabet = i % 2 == 0 ? CONSONANTS : VOWELS;
      letters[i] = alphabet.charAt(random.nextInt(alphabet.length()));
    }
    letters[0] = Character.toUpperCase(letters[0]);
    return new String(letters);
  }

  private String drawDigits(int count) {
    return padNumber(random.nextLong(Math.powExact(10L, count)), count);
  }

  private static String padNumber(long value, int digitCount) {
    return Strings.padStart(Long.toString(value), digitCount, '0');
  }
}
