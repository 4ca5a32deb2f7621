package org.zinnia.tierlog.server.config;

/** What {@link KeyGenerator#updateMember} does to a member's keys. */
public enum KeyChange {
  /** Replaces the vote, reply and TLS keys. */
  ROTATE_REPLICA_KEYS,
  /** Lists a new client key after the existing ones, which stay valid. */
  ADD_CLIENT_KEY,
  /** Replaces the decryption key, or adds the first one. */
  ROTATE_DECRYPTION_KEY,
  /** Lists only the newest client key. */
  RETIRE_CLIENT_KEYS,
  /** Lets the other changes replace a client or decryption key whose file is missing. */
  REPLACE_LOST_KEYS
}
