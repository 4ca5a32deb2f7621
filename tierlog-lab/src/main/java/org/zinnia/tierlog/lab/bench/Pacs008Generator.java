package org.zinnia.tierlog.lab.bench;

import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Writes valid pacs.008.001.08 messages with random names, addresses, accounts and references, in
 * the gateway's canonical form. Not thread-safe.
 */
public final class Pacs008Generator {
  public static final String DOCUMENT_END = "</FIToFICstmrCdtTrf></Document>";

  private static final String DATE = "2026-03-02";
  private static final String CONSONANTS = "bdfghklmnprstvwz";
  private static final String VOWELS = "aeiou";
  private static final List<String> PURPOSES =
      List.of("SUPP", "SALA", "GDDS", "SCVE", "RENT", "TAXS");

  private final RandomGenerator random;

  public Pacs008Generator(RandomGenerator random) {
    this.random = random;
  }

  public static String formatBic(int member) {
    return "B" + padNumber(member, 3) + "DEFFXXX";
  }

  public String createMessage(int payerMember, int payeeMember, long amount) {
    return createDocumentStart(1)
        + createTransaction(payerMember, payeeMember, amount)
        + DOCUMENT_END;
  }

  public String createDocumentStart(int transactionCount) {
    String time =
        padNumber(random.nextInt(24), 2)
            + ":"
            + padNumber(random.nextInt(60), 2)
            + ":"
            + padNumber(random.nextInt(60), 2);
    return "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>"
        + formatElement(
            "GrpHdr",
            formatElement("MsgId", "MSG" + drawDigits(16)),
            formatElement("CreDtTm", DATE + "T" + time + "Z"),
            formatElement("NbOfTxs", Integer.toString(transactionCount)),
            "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>");
  }

  /** {@code amount} is in euro cents. */
  public String createTransaction(int payerMember, int payeeMember, long amount) {
    return formatElement(
        "CdtTrfTxInf",
        formatElement(
            "PmtId",
            formatElement("InstrId", "I" + drawDigits(14)),
            formatElement("EndToEndId", drawWord() + "/" + drawDigits(10)),
            formatElement("TxId", "T" + drawDigits(18)),
            formatElement("UETR", drawUuid())),
        "<PmtTpInf><InstrPrty>NORM</InstrPrty><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>",
        "<IntrBkSttlmAmt Ccy=\"EUR\">" + BigDecimal.valueOf(amount, 2) + "</IntrBkSttlmAmt>",
        formatElement("IntrBkSttlmDt", DATE),
        formatElement("ChrgBr", "SLEV"),
        formatAgent("InstgAgt", payerMember),
        formatAgent("InstdAgt", payeeMember),
        drawParty("UltmtDbtr"),
        drawParty("Dbtr"),
        drawAccount("DbtrAcct"),
        formatAgent("DbtrAgt", payerMember),
        formatAgent("CdtrAgt", payeeMember),
        drawParty("Cdtr"),
        drawAccount("CdtrAcct"),
        drawParty("UltmtCdtr"),
        formatElement("Purp", formatElement("Cd", PURPOSES.get(random.nextInt(PURPOSES.size())))),
        formatElement(
            "RmtInf",
            formatElement(
                "Ustrd", String.join(" ", drawWord(), drawWord(), drawDigits(8), drawWord())),
            drawInvoice(),
            drawInvoice()));
  }

  private String drawParty(String name) {
    return formatElement(
        name,
        formatElement("Nm", drawWord() + " " + drawWord()),
        formatElement(
            "PstlAdr",
            formatElement("StrtNm", drawWord() + "strasse"),
            formatElement("BldgNb", Integer.toString(random.nextInt(1, 200))),
            formatElement("PstCd", drawDigits(5)),
            formatElement("TwnNm", drawWord()),
            formatElement("Ctry", "DE")));
  }

  /** A German IBAN. Its check digits are computed over the account number and "DE00" as 131400. */
  private String drawAccount(String name) {
    String number = drawDigits(18);
    long checkDigits = 98 - (Long.parseLong(number) % 97 * 1_000_000 + 131_400) % 97;
    return formatElement(
        name,
        formatElement("Id", formatElement("IBAN", "DE" + padNumber(checkDigits, 2) + number)));
  }

  private String drawInvoice() {
    return formatElement(
        "Strd",
        formatElement(
            "RfrdDocInf",
            "<Tp><CdOrPrtry><Cd>CINV</Cd></CdOrPrtry></Tp>",
            formatElement("Nb", "INV-" + drawDigits(9)),
            formatElement("RltdDt", "2026-02-" + padNumber(random.nextInt(1, 29), 2))));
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

  private static String formatAgent(String name, int member) {
    return formatElement(
        name, formatElement("FinInstnId", formatElement("BICFI", formatBic(member))));
  }

  private static String formatElement(String name, String... contents) {
    return "<" + name + ">" + String.join("", contents) + "</" + name + ">";
  }
}
