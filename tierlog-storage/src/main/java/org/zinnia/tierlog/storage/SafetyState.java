package org.zinnia.tierlog.storage;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What only this replica knows. Each change is stored whole, so damage to any earlier record loses
 * none of it.
 *
 * @param version increases with each change
 * @param engineStates the last state of each engine of one epoch
 * @param nonceHeight the height of the block with the last nonce by which this log started, or 0
 * @param markId the id of the only {@link HighWaterMark} that may vouch for this log, or 0
 * @param startIds as {@link SegmentStore#getStartIds} returns them
 */
record SafetyState(
    long version,
    RecoveryMarker marker,
    List<EngineState> engineStates,
    long nonceHeight,
    long markId,
    List<Long> startIds)
    implements Encodable {
  /** A log counts as lost until a record, which only formatting writes at first, says otherwise. */
  static final SafetyState INITIAL =
      new SafetyState(0, RecoveryMarker.BOTH, List.of(), 0, 0, List.of());

  // Releases 0.1.0 and 0.2.0 wrote only the first flag, and only 0.3.0 wrote the next two.
  private static final int TOP_LAYER_FLAG = 1;
  private static final int IDENTITY_FLAG = 2;
  private static final int DOUBT_FLAG = 4;
  private static final int MARK_ID_FLAG = 8;
  private static final int NONCE_HEIGHT_FLAG = 16;
  private static final int UNCONFIRMED_FLAG = 32;
  private static final int START_IDS_FLAG = 64;

  private static final int MAX_START_IDS = 256;

  /** The size of the directory's identity in release 0.3.0. */
  private static final int IDENTITY_BYTES = 3 * Long.BYTES;

  static SafetyState decode(Decoder in) {
    long version = in.readLong();
    int flags = in.readByte();
    Checks.checkRange(
        "flags of the safety state",
        flags,
        0,
        TOP_LAYER_FLAG
            | IDENTITY_FLAG
            | DOUBT_FLAG
            | MARK_ID_FLAG
            | NONCE_HEIGHT_FLAG
            | UNCONFIRMED_FLAG
            | START_IDS_FLAG);
    RecoveryMarker marker =
        new RecoveryMarker(
            (flags & TOP_LAYER_FLAG) != 0, in.readBoolean(), (flags & UNCONFIRMED_FLAG) != 0);
    List<EngineState> engineStates = in.readList(Integer.MAX_VALUE, EngineState::decode);
    if ((flags & IDENTITY_FLAG) != 0) {
      var _ = in.readFixedBytes(IDENTITY_BYTES);
    }
    long nonceHeight = (flags & NONCE_HEIGHT_FLAG) != 0 ? in.readLong() : 0;
    long markId = (flags & MARK_ID_FLAG) != 0 ? in.readLong() : 0;
    // The nonces of release 0.4.0 name the mark instead of a start.
    List<Long> earlierStartIds = markId == 0 ? List.of() : List.of(markId);
    return new SafetyState(
        version,
        // Release 0.3.0 had reason to suspect that another directory has replaced this one.
        (flags & DOUBT_FLAG) != 0 ? RecoveryMarker.BOTH : marker,
        engineStates,
        nonceHeight,
        markId,
        (flags & START_IDS_FLAG) != 0
            ? in.readList(MAX_START_IDS, Decoder::readLong)
            : earlierStartIds);
  }

  @Override
  public void encode(Encoder out) {
    boolean hasStartIds = markId != 0 || !startIds.isEmpty();
    int flags =
        (marker.topLayer() ? TOP_LAYER_FLAG : 0)
            | (marker.isUnconfirmed() ? UNCONFIRMED_FLAG : 0)
            | (nonceHeight != 0 ? NONCE_HEIGHT_FLAG : 0)
            | (markId != 0 ? MARK_ID_FLAG : 0)
            | (hasStartIds ? START_IDS_FLAG : 0);
    out.writeLong(version).writeByte(flags).writeBoolean(marker.lane()).writeList(engineStates);
    if (nonceHeight != 0) {
      out.writeLong(nonceHeight);
    }
    if (markId != 0) {
      out.writeLong(markId);
    }
    if (hasStartIds) {
      out.writeList(startIds, Encoder::writeLong);
    }
  }

  SafetyState withMarker(RecoveryMarker nextMarker) {
    return new SafetyState(version + 1, nextMarker, engineStates, nonceHeight, markId, startIds);
  }

  /** Keeps only the last start, since every nonce of an earlier one has a lower base. */
  SafetyState withNonceHeight(long height) {
    return new SafetyState(
        version + 1,
        marker,
        engineStates,
        height,
        markId,
        startIds.isEmpty() ? startIds : List.of(startIds.getLast()));
  }

  SafetyState withMarkId(long nextMarkId) {
    return new SafetyState(version + 1, marker, engineStates, nonceHeight, nextMarkId, startIds);
  }

  /** Returns the state with which a process starts that follows {@code mark}. */
  SafetyState withStart(HighWaterMark mark, long startId) {
    List<Long> ids = new ArrayList<>(mark.getMismatch().isEmpty() ? startIds : List.of());
    if (ids.size() == MAX_START_IDS) {
      // The first start of a series may have seen the log commit, and so may the last ones.
      ids.remove(MAX_START_IDS / 2);
    }
    ids.add(startId);
    return new SafetyState(
        Math.max(version + 1, mark.getStartVersion()),
        marker,
        engineStates,
        nonceHeight,
        mark.getId(),
        List.copyOf(ids));
  }

  SafetyState withEngineState(EngineState state) {
    EngineId engine = state.getEngine();
    Checks.checkRange("epoch of the engine state", engine.epoch(), getEpoch(), Long.MAX_VALUE);
    List<EngineState> states = new ArrayList<>(getEngineStates(engine.epoch()));
    states.removeIf(other -> other.getEngine().equals(engine));
    states.add(state);
    return new SafetyState(version + 1, marker, List.copyOf(states), nonceHeight, markId, startIds);
  }

  /** Returns the state after the changes up to {@code lostVersion}, if known, have been lost. */
  SafetyState markLost(long lostVersion) {
    return new SafetyState(
        Math.max(lostVersion, version + 1),
        RecoveryMarker.BOTH,
        engineStates,
        nonceHeight,
        markId,
        List.of());
  }

  /** Returns whether only the version and the engine states of one epoch differ. */
  boolean differsOnlyInVotes(SafetyState other) {
    return marker.equals(other.marker)
        && nonceHeight == other.nonceHeight
        && markId == other.markId
        && startIds.equals(other.startIds)
        && getEpoch() == other.getEpoch();
  }

  /** Returns the last epoch in which the replica is known to have run an engine. */
  long getEpoch() {
    return engineStates.isEmpty() ? 0 : engineStates.getFirst().getEngine().epoch();
  }

  List<EngineState> getEngineStates(long epoch) {
    return epoch == getEpoch() ? engineStates : List.of();
  }
}
