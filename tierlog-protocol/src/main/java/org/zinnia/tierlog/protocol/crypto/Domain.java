package org.zinnia.tierlog.protocol.crypto;

import java.util.Locale;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What a digest or a signature is for. Its input starts with the length-prefixed tag {@code
 * tierlog/1/<name in lower case>}, so that no value can be taken for one of another kind.
 */
public enum Domain {
  MEMBER_DESCRIPTOR,
  GENESIS,
  GENESIS_SEED,
  EPOCH_GENESIS,
  EPOCH_SEED,
  SHUFFLE,
  BUNDLE,
  BATCH_BODY,
  PROPOSAL_HEADER,
  PROPOSAL,
  CHECKPOINT,
  VOTE,
  TIMEOUT_VOTE,
  NEW_VIEW,
  REPLY,
  LOCK_REPLY,
  BATCH_OFFER,
  CHUNK,
  STATE,
  STREAM_COUNTERS,
  GOVERNANCE,
  CLIENT_TOKEN,
  RECOVERY_PLAN,
  GATEWAY_TOKEN,
  START_NONCE,
  START_PROOF,
  ROLL_CALL,
  LOST_QUORUM,
  GROUP_BROADCAST,
  MEMBER_RECORD,
  PROMOTION,
  RECORD_CHAIN,
  UPGRADED_CLUSTER;

  private final String tag = "tierlog/1/" + name().toLowerCase(Locale.ROOT);

  public Hash computeHash(Encodable value) {
    return Hash.compute(new Encoder().writeString(tag).write(value).toBytes());
  }

  /** Returns the bytes to sign: the tag, the cluster id and the statement. */
  public Bytes createMessage(Hash clusterId, Encodable statement) {
    return new Encoder().writeString(tag).write(clusterId).write(statement).toBytes();
  }
}
