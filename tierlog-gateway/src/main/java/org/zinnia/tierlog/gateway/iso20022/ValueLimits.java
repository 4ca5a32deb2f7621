package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The lengths, patterns and digits that pacs.008.001.08 allows in values, which Prowide's model
 * lacks. Letter case and outer whitespace are ignored, so a text may be empty. The sender's
 * identifiers, and the values that decide a payment's amount, have the gateway's own rules instead.
 */
final class ValueLimits {
  private record Limit(String description, Predicate<String> test) {}

  /** Bounds the cost of parsing a number, which is quadratic. */
  private static final int MAX_NUMBER_LENGTH = 100;

  private static final int MAX_PATH_LENGTH = 3;
  private static final Limit CURRENCY = createPattern("[A-Z]{3}");
  private static final Limit AMOUNT = createDigits(18, 5);

  /** By the last names of an element's path. The longest match counts. */
  private static final Map<String, Limit> LIMITS = new HashMap<>();

  /** Version 12 has changed these lengths of addresses, contacts and identifiers. */
  private static final Map<String, Limit> LIMITS_FROM_V12 =
      Map.of(
          "StrtNm",
          createLength(140),
          "BldgNm",
          createLength(140),
          "TwnNm",
          createLength(140),
          "TwnLctnNm",
          createLength(140),
          "DstrctNm",
          createLength(140),
          "EmailAdr",
          createLength(256),
          "OrgId/Othr/Id",
          createLength(256),
          "PrvtId/Othr/Id",
          createLength(256));

  static {
    addLimit(createLength(3), "ClrSys/Cd");
    addLimit(createLength(4), "Cd Rsn ChanlTp");
    addLimit(createLength(5), "ClrSysId/Cd");
    addLimit(createLength(10), "Dtls/Cd");
    addLimit(createLength(16), "BldgNb PstBx PstCd");
    addLimit(createLength(34), "Id/Othr/Id");
    addLimit(
        createLength(35),
        "LclInstrm/Cd Id Prtry MmbId EmailPurp JobTitl Rspnsblty Ref Issr PrvcOfBirth CityOfBirth Nb"
            + " SchmeNm ClrSysRef BldgNm TwnNm TwnLctnNm DstrctNm CtrySubDvsn RmtId Tp Inf Titl"
            + " AdmstnZone Mtd TaxId RegnId TaxTp Ctgy CtgyDtls DbtrSts CertId FrmsCd");
    addLimit(createLength(70), "Acct/Nm Dept SubDept StrtNm Flr Room AdrLine");
    addLimit(createLength(128), "CtctDtls/Othr/Id");
    addLimit(createLength(140), "Nm AddtlInf RefNb InstrInf Ustrd AddtlRmtInf");
    addLimit(createLength(350), "PlcAndNm");
    addLimit(createLength(2048), "Prxy/Id EmailAdr Desc ElctrncAdr");
    addLimit(CURRENCY, "Ccy");
    addLimit(createPattern("[A-Z]{2}"), "Ctry CtryOfBirth CtryOfRes");
    addLimit(createPattern("[A-Z0-9]{4}"), "Prtry/Id");
    addLimit(createPattern("[A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}"), "IBAN");
    addLimit(createPattern("[A-Z0-9]{18}[0-9]{2}"), "LEI");
    addLimit(createPattern("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?"), "BICFI AnyBIC");
    addLimit(createPattern("\\+[0-9]{1,3}-[0-9()+-]{1,30}"), "PhneNb MobNb FaxNb");
    addLimit(createDigits(11, 10), "XchgRate Rate");
    addLimit(createDigits(18, 0), "SeqNb");

    // Only versions after 08 have these elements.
    addLimit(createLength(16), "UnitNb");
    addLimit(createLength(35), "MndtId Tp/Prtry/Id");
    addLimit(createLength(70), "MndtRltdInf/Rsn/Prtry");
    addLimit(createLength(140), "CareOf");
    addLimit(createLength(2048), "URLAdr");
    addLimit(CURRENCY, "UnitCcy QtdCcy");
    addLimit(createPattern("[0-9]{2}"), "PtInTm");
    addLimit(createDigits(11, 10), "PreAgrdXchgRate");
    addLimit(createDigits(18, 17), "CntPerPrd");
  }

  private ValueLimits() {}

  /**
   * Returns what is wrong with the value of an element without children, or null.
   *
   * @param path the names of the open elements, outermost first
   * @param currency the element's attribute {@code Ccy}
   */
  static @Nullable String findError(
      Pacs008Version version, List<String> path, String value, @Nullable String currency) {
    if (currency != null) {
      return path.getLast().endsWith("IntrBkSttlmAmt") ? null : findAmountError(value, currency);
    }
    Limit limit = null;
    String suffix = "";
    for (int i = path.size() - 1; i >= Math.max(0, path.size() - MAX_PATH_LENGTH); i--) {
      // Many elements are accounts, and each one's name ends alike.
      suffix = (path.get(i).endsWith("Acct") ? "Acct" : path.get(i)) + suffix;
      limit = LIMITS.getOrDefault(suffix, limit);
      if (version.compareTo(Pacs008Version.V12) >= 0) {
        limit = LIMITS_FROM_V12.getOrDefault(suffix, limit);
      }
      suffix = "/" + suffix;
    }
    return limit == null || limit.test.test(value) ? null : "expected " + limit.description;
  }

  private static @Nullable String findAmountError(String value, String currency) {
    if (!CURRENCY.test.test(currency.strip())) {
      return "expected a Ccy of three letters";
    }
    return AMOUNT.test.test(value) && new BigDecimal(value).signum() >= 0
        ? null
        : "expected at least 0, and " + AMOUNT.description;
  }

  private static void addLimit(Limit limit, String paths) {
    Splitter.on(' ').split(paths).forEach(path -> LIMITS.put(path, limit));
  }

  private static Limit createLength(int maxLength) {
    return new Limit(
        "at most " + maxLength + " characters",
        value -> value.codePointCount(0, value.length()) <= maxLength);
  }

  private static Limit createPattern(String regex) {
    return new Limit(
        "the pattern " + regex,
        Pattern.compile(regex, Pattern.CASE_INSENSITIVE).asMatchPredicate());
  }

  /** The schema has already accepted the value as a decimal. */
  private static Limit createDigits(int totalDigits, int fractionDigits) {
    return new Limit(
        "up to %d digits with up to %d decimals".formatted(totalDigits, fractionDigits),
        value -> {
          if (value.length() > MAX_NUMBER_LENGTH) {
            return false;
          }
          BigDecimal number = new BigDecimal(value).stripTrailingZeros();
          return number.scale() <= fractionDigits
              && number.precision() - Math.min(0, number.scale()) <= totalDigits;
        });
  }
}
