package org.zinnia.tierlog.storage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;

/** Keeps the peers' latest {@link StartProof}s. Thread-safe. */
final class StartProofFile {
  private static final String FILE_NAME = "start-proofs";

  private final ChunkFile file;
  private final AtomicReference<@Nullable Bytes> unwrittenContent = new AtomicReference<>();

  StartProofFile(Disk disk) {
    this.file = new ChunkFile(disk, FILE_NAME);
  }

  Map<Integer, StartProof> readProofs() {
    Map<Integer, StartProof> proofsByMember = new HashMap<>();
    for (Bytes chunk : file.readChunks()) {
      Decoder in = new Decoder(chunk);
      while (in.hasRemaining()) {
        proofsByMember.put(in.readInt(), StartProof.decode(in));
      }
    }
    return proofsByMember;
  }

  void replaceProofs(Map<Integer, StartProof> proofsByMember) {
    Encoder out = new Encoder();
    proofsByMember.forEach((member, proof) -> out.writeInt(member).write(proof));
    unwrittenContent.set(out.toBytes());
  }

  /** Makes the last replacement durable. One thread at a time calls it. */
  void syncFile() {
    Bytes content = unwrittenContent.getAndSet(null);
    if (content != null) {
      file.writeDraft(List.of(content));
      file.publishDraft();
    }
  }
}
