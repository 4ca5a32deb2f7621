package org.zinnia.tierlog.gateway.access;

import com.google.common.collect.ImmutableMap;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x500.style.IETFUtils;
import org.bouncycastle.asn1.x509.GeneralName;
import org.zinnia.tierlog.protocol.Checks;

/**
 * The names by which the roles file lists a caller: a subject, DNS:name, URI:name or UID:number.
 */
final class CallerNames {
  private static final ImmutableMap<String, String> OPENSSL_ALIASES =
      ImmutableMap.of(
          "gn",
          "givenName",
          "title",
          "t",
          "jurisdictionc",
          "jurisdictionCountry",
          "jurisdictionst",
          "jurisdictionState",
          "jurisdictionl",
          "jurisdictionLocality");

  private static final BCStyle SUBJECT_STYLE =
      new BCStyle() {
        @Override
        public ASN1ObjectIdentifier attrNameToOID(String name) {
          return super.attrNameToOID(
              OPENSSL_ALIASES.getOrDefault(name.toLowerCase(Locale.ROOT), name));
        }

        // The parser has decoded every escape but that of a leading number sign.
        @Override
        public ASN1Encodable stringToValue(ASN1ObjectIdentifier type, String value) {
          return value.startsWith("\\") && !value.startsWith("\\#")
              ? encodeStringValue(type, value)
              : super.stringToValue(type, value);
        }
      };

  /** A name as logs show it, and the result of {@link #normalizeName} that matches it. */
  record Name(String text, String normalized) {
    static Name parse(String text) {
      return new Name(text, normalizeName(text));
    }
  }

  private CallerNames() {}

  static String formatUser(long userId) {
    return "UID:" + userId;
  }

  /** Returns the subject, unless it is empty, and then the alternative names. */
  static List<Name> listNames(X509Certificate certificate) throws CertificateParsingException {
    List<Name> names = new ArrayList<>();
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    if (subject.size() > 0) {
      // Parsing the subject's text could drop characters, and so yield another caller's name.
      names.add(new Name(subject.toString(), normalizeSubject(subject)));
    }
    Collection<List<?>> alternativeNames =
        Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    for (List<?> name : alternativeNames) {
      switch ((Integer) name.getFirst()) {
        case GeneralName.dNSName -> names.add(Name.parse("DNS:" + name.get(1)));
        case GeneralName.uniformResourceIdentifier -> names.add(Name.parse("URI:" + name.get(1)));
        default -> {}
      }
    }
    return names;
  }

  /** Returns the text that all spellings of {@code name} share. */
  static String normalizeName(String name) {
    String[] parts = name.strip().split("\\s*:\\s*", 2);
    try {
      return switch (parts.length == 2 ? parts[0].toUpperCase(Locale.ROOT) : "") {
        case "UID" -> formatUser(Integer.toUnsignedLong(Integer.parseUnsignedInt(parts[1])));
        case "DNS" -> "DNS:" + parts[1].toLowerCase(Locale.ROOT);
        case "URI" -> "URI:" + parts[1];
        default ->
            normalizeSubject(parseSubject(name.replaceFirst("(?i)^\\s*subject\\s*[=:]", "")));
      };
    } catch (IllegalArgumentException | IllegalStateException | InvalidNameException e) {
      throw new IllegalArgumentException(
          "caller \"%s\" is invalid (%s), expected a subject such as \"CN=payments,O=Bank\", DNS:name, URI:name or UID:number"
              .formatted(name, e.getMessage()),
          e);
    }
  }

  private static X500Name parseSubject(String subject) throws InvalidNameException {
    Checks.checkArgument(!subject.isBlank(), "it is empty");
    // LdapName decodes OpenSSL's escapes within quotes, and X500Name knows the attributes' aliases.
    String unquoted = new LdapName(new LdapName(subject.strip()).getRdns()).toString();
    return new X500Name(SUBJECT_STYLE, unquoted);
  }

  /** Sorts the attributes, because tools print them in either order. */
  private static String normalizeSubject(X500Name subject) {
    return Arrays.stream(subject.getRDNs())
        .flatMap(component -> Arrays.stream(component.getTypesAndValues()))
        .map(
            attribute ->
                attribute.getType() + "=" + IETFUtils.canonicalString(attribute.getValue()))
        .sorted()
        .collect(Collectors.joining(","));
  }
}
