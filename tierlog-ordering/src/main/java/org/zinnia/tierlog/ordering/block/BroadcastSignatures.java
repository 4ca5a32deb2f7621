package org.zinnia.tierlog.ordering.block;

import java.util.List;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.core.message.OrderingMessage.GroupBroadcast;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * Signs and verifies a leader's broadcasts. A signature covers the route, so that no other replica
 * can pass a proposal on and take the votes for it.
 */
public final class BroadcastSignatures {
  private BroadcastSignatures() {}

  static GroupBroadcast signBroadcast(
      Epoch epoch, ReplicaKeys keys, HubTable.Route route, EngineMessage message) {
    return new GroupBroadcast(
        keys.member(),
        route.hub(),
        route.members(),
        message,
        keys.replySigner().sign(createSignedMessage(epoch, route.hub(), route.members(), message)));
  }

  static boolean verifyBroadcast(Epoch epoch, GroupBroadcast broadcast) {
    return epoch.getValidators().contains(broadcast.leader())
        && epoch
            .getCrypto()
            .ed25519()
            .verify(
                epoch.getMember(broadcast.leader()).replyKey(),
                createSignedMessage(
                    epoch, broadcast.hub(), broadcast.members(), broadcast.message()),
                broadcast.signature());
  }

  /** Returns the signed bytes. A block can exceed what the scheme takes, so it is hashed first. */
  public static Bytes createSignedMessage(
      Epoch epoch, int hub, List<Integer> members, EngineMessage message) {
    return Domain.GROUP_BROADCAST.createMessage(
        epoch.getClusterId(),
        out ->
            out.writeInt(hub)
                .writeList(members, Encoder::writeInt)
                .write(Hash.compute(message.toBytes())));
  }
}
