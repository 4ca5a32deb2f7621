package org.zinnia.tierlog.core.context;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.port.ClaimStore;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.RecoveryMarker;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The current {@link RecoveryMarker} and {@link DiskStatus}. Each change is stored before any later
 * signature is released.
 */
public final class DiskTrust {
  private final ReplacementNonces nonces;

  private final ReplicaStore store;
  private final SyncQueue syncQueue;
  private RecoveryMarker marker;
  private DiskStatus status;
  private @Nullable Nonce pendingNonce;
  private long nonceEpoch;
  private long recheckCount;

  public DiskTrust(
      Keyring keys,
      EpochChain epochs,
      ReplicaStore store,
      SyncQueue syncQueue,
      RecoveryMarker marker) {
    this.nonces = new ReplacementNonces(keys, epochs);
    this.store = store;
    this.syncQueue = syncQueue;
    this.marker = marker;
    if (marker.topLayer()) {
      status = DiskStatus.REPLACEMENT;
    } else {
      status = store.getClaimStore().isInDoubt() ? DiskStatus.IN_DOUBT : DiskStatus.UNCHECKED;
    }
  }

  public DiskStatus getStatus() {
    return status;
  }

  public void setStatus(DiskStatus next) {
    if (status == DiskStatus.IN_DOUBT || next == DiskStatus.IN_DOUBT) {
      ClaimStore claims = store.getClaimStore();
      claims.appendIdentity(claims.getIdentity(), next == DiskStatus.IN_DOUBT);
    }
    if (next == DiskStatus.REPLACEMENT) {
      pendingNonce = null;
    }
    status = next;
  }

  /**
   * Returns the nonce by which this replica recovers in tier 2 of {@code epoch}. It stays the same
   * until it commits, so a recovery plan outlasts the installation of a snapshot.
   */
  public Nonce selectNonce(long epoch, RandomGenerator random) {
    if (pendingNonce == null || nonceEpoch != epoch) {
      Nonce drawn = Nonce.draw(random);
      pendingNonce = status == DiskStatus.REPLACEMENT ? nonces.createNonce(epoch, drawn) : drawn;
      nonceEpoch = epoch;
    }
    return pendingNonce;
  }

  /** Returns a new nonce for this replica's lane in {@code epoch}. */
  public Nonce drawLaneNonce(long epoch, RandomGenerator random) {
    Nonce drawn = Nonce.draw(random);
    return marker.lane() ? nonces.createNonce(epoch, drawn) : drawn;
  }

  /** Looks for the nonce of a replacement of this disk, before {@code batch} is appended. */
  public void inspectBatch(Proposal batch) {
    for (Nonce nonce : batch.getNonces()) {
      if (nonces.namesMember(nonce) && nonces.addForeignNonce(batch.getEngine().epoch(), nonce)) {
        requestRecheck();
      }
    }
  }

  /** Looks for the nonce of a replacement of this disk, before {@code block} is appended. */
  public void inspectBlock(Proposal block) {
    for (Nonce nonce : block.getNonces()) {
      if (nonces.namesMember(nonce)) {
        // A start may lack the key of an earlier epoch, so it does not rely on the tag.
        onPossibleReplacement();
        if (nonces.addForeignNonce(block.getEngine().epoch(), nonce)) {
          requestRecheck();
        }
      }
    }
  }

  /** Voids all answers so far, since this process may have been replaced while it was cut off. */
  public void requestRecheck() {
    if (status != DiskStatus.REPLACEMENT) {
      setStatus(DiskStatus.IN_DOUBT);
    }
    recheckCount++;
  }

  public long getRecheckCount() {
    return recheckCount;
  }

  /** Reports that the next append may take the log past another disk's recovery. */
  public void onPossibleReplacement() {
    if (status == DiskStatus.UNCHECKED || status == DiskStatus.PROVISIONAL) {
      setStatus(DiskStatus.IN_DOUBT);
    }
  }

  /** Clears a lane's mark. That of tier 2 stays until peers have stored a new claim. */
  public void onNonceCommitted(EngineId engine) {
    if (engine.isTopLayer()) {
      pendingNonce = null;
    } else {
      setTrusted(engine, true);
    }
  }

  public boolean isTrusted(EngineId engine) {
    return !(engine.isTopLayer() ? marker.topLayer() : marker.lane());
  }

  /** Sets or clears the mark of the tier that {@code engine} is in. */
  public void setTrusted(EngineId engine, boolean isTrusted) {
    RecoveryMarker next =
        engine.isTopLayer()
            ? new RecoveryMarker(!isTrusted, marker.lane())
            : new RecoveryMarker(marker.topLayer(), !isTrusted);
    if (!next.equals(marker)) {
      marker = next;
      store.appendRecoveryMarker(next);
      syncQueue.runAfterSync(() -> {});
    }
  }
}
