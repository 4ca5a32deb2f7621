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
 */
record SafetyState(long version, RecoveryMarker marker, List<EngineState> engineStates)
    implements Encodable {
  /** A log counts as lost until a record, which only formatting writes at first, says otherwise. */
  static final SafetyState INITIAL = new SafetyState(0, RecoveryMarker.BOTH, List.of());

  static SafetyState decode(Decoder in) {
    return new SafetyState(
        in.readLong(),
        new RecoveryMarker(in.readBoolean(), in.readBoolean()),
        in.readList(Integer.MAX_VALUE, EngineState::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(version).writeBoolean(marker.topLayer()).writeBoolean(marker.lane());
    out.writeList(engineStates);
  }

  SafetyState withMarker(RecoveryMarker nextMarker) {
    return new SafetyState(version + 1, nextMarker, engineStates);
  }

  SafetyState withEngineState(EngineState state) {
    EngineId engine = state.getEngine();
    Checks.checkRange("epoch of the engine state", engine.epoch(), getEpoch(), Long.MAX_VALUE);
    List<EngineState> states = new ArrayList<>(getEngineStates(engine.epoch()));
    states.removeIf(other -> other.getEngine().equals(engine));
    states.add(state);
    return new SafetyState(version + 1, marker, List.copyOf(states));
  }

  /** Returns the state after the changes up to {@code lostVersion}, if known, have been lost. */
  SafetyState markLost(long lostVersion) {
    return new SafetyState(Math.max(lostVersion, version + 1), RecoveryMarker.BOTH, engineStates);
  }

  /** Returns the last epoch in which the replica is known to have run an engine. */
  long getEpoch() {
    return engineStates.isEmpty() ? 0 : engineStates.getFirst().getEngine().epoch();
  }

  List<EngineState> getEngineStates(long epoch) {
    return epoch == getEpoch() ? engineStates : List.of();
  }
}
