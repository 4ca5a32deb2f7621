package org.zinnia.tierlog.server.transport;

import org.zinnia.tierlog.core.message.PeerMessageCodec;
import org.zinnia.tierlog.core.message.TrafficClass;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The first frame in each direction: the wire version, the cluster id and these fields. Observers
 * of different members may share a certificate, so a hello names any such observer by its id.
 *
 * @param senderId the sender's id if a member has authorised it, or else {@link #UNNAMED}
 * @param receiverId the same for the intended receiver
 */
record Hello(TrafficClass trafficClass, int senderId, int receiverId) {
  /** Leaves room for a later version's hello, so that its sender is told the real cause. */
  static final int MAX_BYTES = 256;

  /** Stands for a node that its certificate identifies, and whose id a site switch may change. */
  static final int UNNAMED = 0;

  static Hello create(TrafficClass trafficClass, int sender, int receiver) {
    return new Hello(trafficClass, selectId(sender), selectId(receiver));
  }

  static int selectId(int node) {
    return NodeIds.isMemberAuthorized(node) ? node : UNNAMED;
  }

  Bytes encode(Hash clusterId) {
    return new Encoder()
        .writeInt(PeerMessageCodec.WIRE_VERSION)
        .write(clusterId)
        .writeBoolean(trafficClass == TrafficClass.BULK)
        .writeInt(senderId)
        .writeInt(receiverId)
        .toBytes();
  }

  /**
   * Decodes a hello that the node {@code self} has received.
   *
   * @throws DecodeException if the frame is malformed, or names another wire version, cluster or
   *     receiver
   */
  static Hello verify(Bytes frame, Hash clusterId, int self) {
    return Decoder.decodeAll(
        frame,
        in -> {
          checkField("wire version", in.readInt(), PeerMessageCodec.WIRE_VERSION);
          checkField("cluster id", Hash.decode(in), clusterId);
          TrafficClass trafficClass = in.readBoolean() ? TrafficClass.BULK : TrafficClass.CONTROL;
          Hello hello = new Hello(trafficClass, in.readInt(), in.readInt());
          checkField("receiver's observer id", hello.receiverId, selectId(self));
          return hello;
        });
  }

  static void checkField(String name, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new DecodeException(name + " is " + actual + ", expected " + expected);
    }
  }
}
