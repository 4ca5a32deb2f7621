package org.zinnia.tierlog.application;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A member, as governance describes it.
 *
 * @param isActive false once the member has been removed
 * @param clientKeys the Ed25519 public keys that may sign its instructions, in lowercase hex
 * @param attributes the application's settings for this member, which iterate in key order
 */
public record MemberInfo(
    String name, boolean isActive, List<String> clientKeys, Map<String, String> attributes) {
  /** The attribute with the number of accounts in the member's descriptor. */
  public static final String ACCOUNT_COUNT = "account_count";

  /** The attribute with the first balance of each of them. */
  public static final String OPENING_BALANCE = "opening_balance";

  /**
   * The attribute with the key, in lowercase hex, for which its messages are encrypted, if it has
   * one.
   */
  public static final String ENCRYPTION_KEY = "encryption_key";

  public MemberInfo {
    clientKeys = List.copyOf(clientKeys);
    attributes = Collections.unmodifiableSortedMap(new TreeMap<>(attributes));
  }
}
