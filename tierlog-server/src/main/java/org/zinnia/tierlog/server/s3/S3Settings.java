package org.zinnia.tierlog.server.s3;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.SmallFiles;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.auth.scheme.S3AuthSchemeProvider;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * The content of an S3 file. Nothing comes from the environment, a profile or a metadata service.
 */
record S3Settings(
    URI endpoint, String region, String bucket, String prefix, AwsBasicCredentials credentials) {
  private static final List<String> KEYS =
      List.of("endpoint", "region", "bucket", "prefix", "access_key_id", "secret_access_key");
  private static final int MAX_FILE_BYTES = 64 << 10;
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /** A server may stay silent while it copies a whole segment. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(30);

  /**
   * Reads a TOML file that only its owner can access.
   *
   * @throws IllegalArgumentException if it is invalid; the message never has a credential
   */
  static S3Settings read(Path file) {
    try {
      String text = SmallFiles.readText(file, "S3 file", MAX_FILE_BYTES);
      String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
      Checks.checkArgument(
          permissions.endsWith("------"),
          "S3 file %s has permissions %s, expected access by its owner only (chmod 600)",
          file,
          permissions);
      return parseTable(new TomlMapper().readTree(text), file);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "S3 file "
              + file
              + " is not valid TOML"
              + (e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr()));
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read S3 file " + file + ": " + e, e);
    }
  }

  /** Sends no request. The client holds no thread or connection that needs closing. */
  S3Prefix connect() {
    return new S3Prefix(
        createClient(READ_TIMEOUT), () -> createClient(COPY_TIMEOUT), bucket, prefix);
  }

  private S3Client createClient(Duration readTimeout) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .forcePathStyle(true)
        // The SDK takes each setting that is left out here from the environment.
        .fipsEnabled(false)
        .dualstackEnabled(false)
        .useArnRegion(false)
        .disableMultiRegionAccessPoints(true)
        .disableS3ExpressSessionAuth(true)
        .authSchemeProvider(S3AuthSchemeProvider.defaultProvider())
        .region(Region.of(region))
        .credentialsProvider(StaticCredentialsProvider.create(credentials))
        // The mode AUTO, which the environment could select, asks a metadata service.
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            options ->
                options
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(MAX_ATTEMPTS)
                            .build()))
        // Not every server has the optional checksums, and each copy is read back anyway.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .httpClientBuilder(
            UrlConnectionHttpClient.builder()
                .connectionTimeout(CONNECT_TIMEOUT)
                .socketTimeout(readTimeout)
                .proxyConfiguration(proxy -> proxy.useEnvironmentVariablesValues(false)))
        .build();
  }

  private static S3Settings parseTable(JsonNode table, Path file) {
    for (String key : table.propertyNames()) {
      Checks.checkArgument(
          KEYS.contains(key), "S3 file %s: unknown key %s, expected one of %s", file, key, KEYS);
    }
    String endpoint = getString(table, "endpoint", file);
    Checks.checkArgument(
        endpoint.matches("https?://[^/@\\s]+/?"),
        "S3 file %s: endpoint is malformed, expected https://HOST[:PORT] or http://HOST[:PORT]",
        file);
    String prefix =
        table.has("prefix") ? getString(table, "prefix", file).replaceAll("^/+|/+$", "") : "";
    return new S3Settings(
        URI.create(endpoint),
        getString(table, "region", file),
        getString(table, "bucket", file),
        prefix.isEmpty() ? "" : prefix + "/",
        AwsBasicCredentials.create(
            getString(table, "access_key_id", file), getString(table, "secret_access_key", file)));
  }

  private static String getString(JsonNode table, String key, Path file) {
    JsonNode value = table.path(key);
    Checks.checkArgument(
        value.isString() && !value.stringValue().isBlank(),
        "S3 file %s: expected a non-empty string for %s",
        file,
        key);
    return value.stringValue();
  }
}
