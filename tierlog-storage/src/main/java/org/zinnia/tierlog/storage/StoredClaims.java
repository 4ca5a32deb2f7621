package org.zinnia.tierlog.storage;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.zinnia.tierlog.core.port.ClaimStore;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.governance.DiskClaim;
import org.zinnia.tierlog.protocol.governance.DiskIdentity;

/**
 * Keeps the directory's own identity in its safety state, and its peers' claims in a file. A
 * damaged file counts as empty: peers repeat their claims. Thread-safe.
 */
final class StoredClaims implements ClaimStore {
  private static final String FILE_NAME = "disk-claims";

  private final ChunkFile file;
  private final DerivedState state;
  private final Consumer<SafetyState> appender;
  private final Map<Integer, DiskClaim> peerClaims = new ConcurrentSkipListMap<>();
  private final AtomicBoolean isFileStale = new AtomicBoolean();

  StoredClaims(Disk disk, DerivedState state, Consumer<SafetyState> appender) {
    this.file = new ChunkFile(disk, FILE_NAME);
    this.state = state;
    this.appender = appender;
    List<Bytes> chunks = file.readChunks();
    if (!chunks.isEmpty()) {

      Decoder in = new Decoder(chunks.getFirst());
      while (in.hasRemaining()) {
        peerClaims.put(in.readInt(), DiskClaim.decode(in));
      }
    }
  }

  @Override
  public DiskIdentity getIdentity() {
    return state.getSafetyState().identity();
  }

  @Override
  public boolean isInDoubt() {
    return state.getSafetyState().isInDoubt();
  }

  @Override
  public void appendIdentity(DiskIdentity identity, boolean isInDoubt) {
    appender.accept(state.getSafetyState().withIdentity(identity, isInDoubt));
  }

  @Override
  public Map<Integer, DiskClaim> getPeerClaims() {
    return Map.copyOf(peerClaims);
  }

  @Override
  public void appendPeerClaim(int member, DiskClaim claim) {
    peerClaims.put(member, claim);

    isFileStale.set(true);
    // The record gives the change a position that a sync can reach.
    appender.accept(state.getSafetyState());
  }

  /** Makes the file durable. One thread at a time calls it, after it has synced the log. */
  void syncFile() {
    if (isFileStale.getAndSet(false)) {
      Encoder out = new Encoder();
      peerClaims.forEach((member, claim) -> out.writeInt(member).write(claim));
      file.writeDraft(List.of(out.toBytes()));
      file.publishDraft();
    }
  }
}
