package org.zinnia.tierlog.gateway.access;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.lang.System.Logger;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.access.CallerNames.Name;
import org.zinnia.tierlog.protocol.Checks;

/**
 * Decides for both listeners whether a caller may run an operation, and reloads the files on which
 * that depends. A caller is known by its certificate or, without TLS, by its Unix user.
 * Thread-safe.
 */
public final class AccessControl implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(AccessControl.class.getName());
  private static final long RELOAD_INTERVAL_MS = 1000;
  private static final double MAX_LOGGED_DENIALS_PER_S = 5;
  private static final long ROOT_USER_ID = 0;

  private final @Nullable ServerTls tls;
  private final @Nullable ReloadedFiles<CallerRoles> roles;
  private final RateLimiter logLimiter = RateLimiter.create(MAX_LOGGED_DENIALS_PER_S);
  private final ScheduledExecutorService reloader =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("gateway-reload").daemon().factory());

  /**
   * Throws {@link IllegalArgumentException} for files with which no caller could use the gateway.
   */
  public AccessControl(@Nullable TlsFiles tlsFiles, @Nullable Path rolesFile) throws IOException {
    tls = tlsFiles == null ? null : new ServerTls(tlsFiles);
    roles =
        rolesFile == null
            ? null
            : new ReloadedFiles<>(
                "--roles", List.of(rolesFile), () -> CallerRoles.readFile(rolesFile));
    Optional<String> failure = findFailure();
    Checks.checkArgument(failure.isEmpty(), "%s", failure.orElse(""));
    Checks.checkArgument(
        tls != null || !listsCertificate(),
        "--roles lists a certificate, so it needs --tls-cert, --tls-key and --tls-client-ca");
    if (tls == null) {
      KernelSockets.checkAvailable();
    }
    var _ =
        reloader.scheduleWithFixedDelay(
            this::reloadFiles, RELOAD_INTERVAL_MS, RELOAD_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Returns empty for plain text. */
  public Optional<ServerTls> getTls() {
    return Optional.ofNullable(tls);
  }

  /** Returns why no caller can use the gateway, or empty if one can. */
  public Optional<String> findFailure() {
    if (tls != null && !listsCertificate()) {
      return Optional.of(
          "TLS needs a --roles file that lists a certificate, such as {\"version\": 1, \"callers\": {\"CN=payments\": \"pay\"}}");
    }
    return findPolicyFailure().or(() -> getTls().flatMap(ServerTls::findFailure));
  }

  /** Returns why the loaded files may admit a caller that the operator has meant to exclude. */
  private Optional<String> findPolicyFailure() {
    return Optional.ofNullable(roles)
        .flatMap(ReloadedFiles::findRepeatedFailure)
        .or(() -> getTls().flatMap(ServerTls::findAuthorityReloadFailure))
        .or(() -> getTls().flatMap(this::findAuthorityWithRole));
  }

  private Optional<String> findAuthorityWithRole(ServerTls serverTls) {
    return serverTls.listAuthorityNames().stream()
        .filter(getRoles()::listsName)
        .findFirst()
        .map(
            name ->
                "--roles lists \"%s\", an authority of --tls-client-ca, which can issue any caller's name; give that caller a certificate with CA:FALSE"
                    .formatted(name.text()));
  }

  /** Returns whether a changed file is unusable. */
  public boolean hasReloadFailed() {
    return (tls != null && tls.hasReloadFailed()) || (roles != null && roles.hasFailed());
  }

  /** Returns whether {@code read} is the least role for an HTTP path template or a gRPC method. */
  public static boolean isReadOperation(String operation) {
    return Role.findRequiredRole(operation).equals(Optional.of(Role.READ));
  }

  /**
   * Returns the caller at {@code remote}, or throws {@link ForbiddenException} or {@link
   * AccessUnavailableException}.
   *
   * @param operation an HTTP path template or a gRPC method
   * @param session null for plain text
   */
  public Caller authorizeCaller(
      String operation,
      InetSocketAddress local,
      InetSocketAddress remote,
      @Nullable SSLSession session) {
    Supplier<Identity> identity;
    ServerTls serverTls = tls;
    if (serverTls == null) {
      Identity user = identifyUser(local, remote);
      identity = () -> user;
    } else {
      identity = () -> serverTls.identifyCaller(Objects.requireNonNull(session));
    }
    String name = checkRole(identity.get(), operation, remote);
    return new Caller(name, remote, () -> checkRole(identity.get(), operation, remote));
  }

  @Override
  public void close() {
    reloader.shutdown();
  }

  /** Root and the gateway's own user can read the client key, so they could pay anyway. */
  private static Identity identifyUser(
      InetSocketAddress listenerAddress, InetSocketAddress callerAddress) {
    OptionalLong owner = KernelSockets.findOwner(callerAddress, listenerAddress);
    if (owner.isEmpty()) {
      return new Identity.Unknown("no process on this host owns the connection, so it needs TLS");
    }
    long userId = owner.getAsLong();
    Name name = Name.parse(CallerNames.formatUser(userId));
    boolean canReadKey = userId == ROOT_USER_ID || userId == KernelSockets.getOwnUserId();
    return new Identity.Known(List.of(name), List.of(), canReadKey ? Role.PAY : null);
  }

  /**
   * Returns the caller's names that the roles file lists. Its subject may be that of other callers
   * too.
   */
  private String checkRole(Identity identity, String operation, InetSocketAddress remote) {
    Identity.Known caller =
        switch (identity) {
          case Identity.Known known -> known;
          case Identity.Unknown(String reason) -> throw denyRequest(reason, remote);
        };
    Role required =
        Role.findRequiredRole(operation)
            .orElseThrow(() -> denyRequest("no role allows " + operation, remote));
    CallerRoles currentRoles = getRoles();
    if (caller.issuerNames().stream().anyMatch(currentRoles::listsName)) {
      throw denyRequest("a caller that --roles lists has issued the certificate", remote);
    }
    List<Name> listedNames = caller.names().stream().filter(currentRoles::listsName).toList();
    String callerName =
        String.join(
            "; ",
            Lists.transform(listedNames.isEmpty() ? caller.names() : listedNames, Name::text));
    Role role =
        currentRoles
            .findRole(Lists.transform(listedNames, Name::normalized))
            .orElse(caller.defaultRole());
    if (role == null || role.compareTo(required) < 0) {
      throw denyRequest(
          "%s needs the role %s, but --roles gives the caller \"%s\" %s"
              .formatted(
                  operation, required, callerName, role == null ? "no role" : "the role " + role),
          remote);
    }
    if (required != Role.MONITOR) {
      findPolicyFailure()
          .ifPresent(
              failure -> {
                throw new AccessUnavailableException(failure);
              });
    }
    return callerName;
  }

  private ForbiddenException denyRequest(String reason, InetSocketAddress remote) {
    if (logLimiter.tryAcquire()) {
      LOGGER.log(
          Logger.Level.WARNING, "denied a request from " + remote.getHostString() + ": " + reason);
    }
    return new ForbiddenException(reason);
  }

  private CallerRoles getRoles() {
    return roles == null ? new CallerRoles(Map.of()) : roles.getValue();
  }

  private boolean listsCertificate() {
    return getRoles().listsCertificate();
  }

  private void reloadFiles() {
    try {
      if (roles != null) {
        roles.reloadIfChanged();
      }
      if (tls != null) {
        tls.reloadFiles();
      }
    } catch (SSLException | RuntimeException e) {
      LOGGER.log(Logger.Level.WARNING, "cannot use the reloaded TLS files", e);
    }
  }
}
