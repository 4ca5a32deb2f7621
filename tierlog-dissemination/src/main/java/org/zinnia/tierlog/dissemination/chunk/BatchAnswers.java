package org.zinnia.tierlog.dissemination.chunk;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PrefixDigest;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.Bundle;

/** Turns a stored batch into the messages that answer a request for it. */
public final class BatchAnswers {
  private BatchAnswers() {}

  /** A large first bundle goes in chunks, without those that {@code heldPrefix} names. */
  public static List<PeerMessage> createMessages(
      BatchRecord batch, @Nullable PrefixDigest heldPrefix) {
    Bytes body = batch.body();
    Bytes bundle = findLargeFirstBundle(body);
    int bundleBytes = bundle.getLength();
    int firstOffset =
        heldPrefix != null && heldPrefix.isPrefixOf(bundle) ? heldPrefix.byteCount() : 0;
    List<PeerMessage> messages = new ArrayList<>();
    for (int offset = firstOffset; offset < bundleBytes; offset += Limits.CHUNK_BYTES) {
      messages.add(
          new DisseminationMessage.PulledChunk(
              batch.proposal().getEngine(), offset, ChunkBuffer.sliceChunk(bundle, offset)));
    }
    Bytes remainder = body.slice(bundleBytes, body.getLength() - bundleBytes);
    messages.add(
        new DisseminationMessage.BatchDelivery(
            batch.proposal(), null, null, bundleBytes, remainder));
    return messages;
  }

  private static Bytes findLargeFirstBundle(Bytes body) {
    Bytes first =
        body.getLength() > Limits.MAX_UNCHUNKED_BUNDLE_BYTES
            ? Bundle.decode(new Decoder(body)).toBytes()
            : body;
    return first.getLength() > Limits.MAX_UNCHUNKED_BUNDLE_BYTES ? first : Bytes.EMPTY;
  }
}
