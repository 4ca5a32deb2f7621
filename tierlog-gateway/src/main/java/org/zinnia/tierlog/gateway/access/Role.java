package org.zinnia.tierlog.gateway.access;

import com.google.common.collect.ImmutableSet;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What a caller may do. Each role includes the earlier ones. */
enum Role {
  MONITOR("/metrics", "/v1/status", "/openapi.yaml"),
  READ(
      "/v1/payment-states",
      "/v1/payments/{key}/receipt",
      "/v1/payments/{key}",
      "/v1/accounts/{account}/balance",
      "/v1/log",
      "/v1/epoch-chain",
      "/v1/instructions/{key}/receipt",
      "/v1/instructions/{key}",
      "/v1/reservations/{id}",
      "/v1/application",
      "/v1/agents",
      "/v1/tables/{table}/rows",
      "/v1/tables/{table}/proof",
      "/v1/members/{member}/events",
      "/v1/members/{member}/incoming-payments",
      "/v1/members/{member}/payments",
      "/v1/members/{member}/statement",
      "/v1/members/{member}/statement-lines",
      "/v1/members/{member}/feed-page",
      "GetPayment",
      "GetPayments",
      "StreamPayments",
      "GetReceipt",
      "StreamReceipt",
      "StreamEpochChain",
      "GetBalance",
      "GetReservation",
      "GetApplication",
      "QueryRows",
      "ProveRows",
      "StreamRowsProof",
      "ReadEvents",
      "FollowLog",
      "FollowIncomingPayments",
      "FollowPayments",
      "FollowStatementLines",
      "GetStatement",
      "StreamStatement"),
  PAY(
      "/v1/payments",
      "/v1/payment-batches",
      "/v1/iso20022",
      "/v1/instructions",
      "/v1/instruction-batches",
      "SubmitPayments",
      "SubmitInstructions");

  /** The HTTP path templates and gRPC methods that this role adds. */
  private final ImmutableSet<String> operations;

  Role(String... operations) {
    this.operations = ImmutableSet.copyOf(operations);
  }

  /** Returns the least role that may run {@code operation}. Without one, nobody may. */
  static Optional<Role> findRequiredRole(String operation) {
    return Arrays.stream(values()).filter(role -> role.operations.contains(operation)).findFirst();
  }

  static Optional<Role> findByName(String name) {
    return Arrays.stream(values())
        .filter(role -> role.name().equalsIgnoreCase(name.strip()))
        .findFirst();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
