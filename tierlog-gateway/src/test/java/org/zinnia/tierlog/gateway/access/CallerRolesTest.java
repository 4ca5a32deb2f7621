package org.zinnia.tierlog.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

class CallerRolesTest {
  private static final List<String> NAMES =
      List.of(
          CallerNames.normalizeName(
              "C=DE,O=Müller\\, Söhne,CN=payments,E=ops@bank.test,organizationIdentifier=PSDDE-1"));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "subject=C = DE, O = \"M\\C3\\BCller, S\\C3\\B6hne\", CN = payments, emailAddress = ops@bank.test, organizationIdentifier = PSDDE-1",
        "organizationIdentifier=PSDDE-1,emailAddress=ops@bank.test,CN=payments,O=M\\C3\\BCller\\, S\\C3\\B6hne,C=DE",
        "OID.2.5.4.97=PSDDE-1, EMAILADDRESS=ops@bank.test, CN=payments, O=\"Müller, Söhne\", C=DE",
        " c=de , o=müller\\, söhne,cn=Payments,e=ops@bank.test,2.5.4.97=psdde-1 "
      })
  void readsASubjectAsOpensslAndKeytoolPrintIt(String subject) throws IOException {
    byte[] content =
        JsonMapper.shared()
            .writeValueAsBytes(Map.of("version", 1, "callers", Map.of(subject, "pay")));

    assertThat(readRoles(content).findRole(NAMES)).contains(Role.PAY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsAFileAsWindowsSavesIt(Charset charset) throws IOException {
    String text = "\uFEFF{\"version\": 1,\r\n\r\n\t\"callers\": {\"CN=a\": \" Pay \"}}\r\n";

    assertThat(
            readRoles(text.getBytes(charset)).findRole(List.of(CallerNames.normalizeName("CN=a"))))
        .contains(Role.PAY);
  }

  @Test
  void readsTheAttributeNamesOfOpenssl() {
    assertThat(
            CallerNames.normalizeName(
                "GN = a, title = b, jurisdictionC = DE, jurisdictionST = c, jurisdictionL = d"))
        .isEqualTo(
            CallerNames.normalizeName(
                "GIVENNAME=a,T=b,jurisdictionCountry=DE,jurisdictionState=c,jurisdictionLocality=d"));
  }

  @Test
  void takesNoValueForFurtherAttributes() {
    assertThat(
            Stream.of(
                    "CN=a,C=DE",
                    "CN=a\\,2.5.4.6\\=DE",
                    "CN=a\\,C\\=DE",
                    "CN=a",
                    "DNS:a",
                    "URI:a",
                    "UID=1",
                    "UID:1")
                .map(CallerNames::normalizeName))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "payments": "pay"               | expected a subject such as
          "/O=Bank/CN=payments": "pay"    | expected a subject such as
          "": "pay"                       | it is empty
          "UID:alice": "pay"              | UID:number
          "CN=a": "admin"                 | expected monitor, read or pay
          "CN=a": "read", "cn = A": "pay" | is listed twice
          """)
  void namesTheFileAndTheCauseOfAnError(String entries, String expectedMessage) {
    byte[] content = ("{\"version\": 1, \"callers\": {" + entries + "}}").getBytes(UTF_8);

    assertThatThrownBy(() -> readRoles(content))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("roles.json", expectedMessage);
  }

  private CallerRoles readRoles(byte[] content) throws IOException {
    return CallerRoles.readFile(Files.write(directory.resolve("roles.json"), content));
  }
}
