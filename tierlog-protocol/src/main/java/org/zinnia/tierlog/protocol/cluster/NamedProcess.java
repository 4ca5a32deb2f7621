package org.zinnia.tierlog.protocol.cluster;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * The one process of a site that a recovery plan lets vote. The boundary that starts the plan's
 * term repeats it, and so commits that nonce and supersedes the site's other processes.
 *
 * @param siteId see {@link Configuration#getNodeId}
 */
public record NamedProcess(int siteId, Nonce nonce) implements Encodable {
  public NamedProcess {
    Checks.checkRange("siteId", siteId, 0, NodeIds.MAX_ID);
  }

  public static List<NamedProcess> decodeList(Decoder decoder) {
    return decoder.readList(
        2 * Limits.MAX_MEMBERS, in -> new NamedProcess(in.readInt(), Nonce.decode(in)));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder.writeInt(siteId).write(nonce);
  }
}
