package org.zinnia.tierlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.proof.ClientToken;

/**
 * Draws requests of any type of log.proto from its descriptor, as a member with a valid client key
 * could send them. The same seed gives the same draws.
 */
final class RequestGenerator {
  static final int MEMBER = 1;

  private static final List<Long> EXTREME_NUMBERS =
      List.of(
          -1L,
          (long) Limits.MAX_STREAMS_PER_MEMBER,
          (long) Limits.MAX_MEMBERS,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Limits.MAX_COUNTER,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final RandomGenerator random;
  private final MutationFuzzer mutator;
  private final Epoch epoch;
  private final Signer clientSigner;
  private final TestCluster cluster;
  private final Map<String, Encodable> samplesByField;
  private long nextSequence;

  /** {@code samplesByField} has a valid value for each field of type bytes but the bundle. */
  RequestGenerator(long seed, TestCluster cluster, Map<String, Encodable> samplesByField)
      throws IOException {
    this.random = new SplittableRandom(seed);
    this.mutator = new MutationFuzzer(seed);
    this.cluster = cluster;
    this.epoch = cluster.getEpoch();
    this.clientSigner =
        TestCluster.CRYPTO.ed25519().createSigner(cluster.readKey(MEMBER, KeyFile.Kind.CLIENT));
    this.samplesByField = samplesByField;
  }

  /** Continues the member's stream at {@code sequence}, since refused calls leave gaps. */
  void setNextSequence(long sequence) {
    nextSequence = sequence;
  }

  /** Returns a token for {@code replica}, which is usually valid. */
  Bytes drawToken(int replica) {
    Bytes token =
        ClientToken.create(epoch.getClusterId(), MEMBER, 0, replica, Long.MAX_VALUE, clientSigner)
            .toBytes();
    return random.nextInt(8) == 0 ? mutator.mutate(token) : token;
  }

  Message drawRequest(Descriptor type) throws IOException {
    DynamicMessage.Builder request = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      if (field.isRepeated()) {
        for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
          request.addRepeatedField(field, drawValue(field));
        }
      } else if (field.getContainingOneof() == null || random.nextBoolean()) {
        request.setField(field, drawValue(field));
      }
    }
    return request.build();
  }

  private Object drawValue(FieldDescriptor field) throws IOException {
    return switch (field.getJavaType()) {
      case INT -> (int) drawNumber();
      case LONG -> drawNumber();
      case FLOAT -> Float.intBitsToFloat(random.nextInt());
      case DOUBLE -> Double.longBitsToDouble(random.nextLong());
      case BOOLEAN -> random.nextBoolean();
      case STRING -> "%s\n".repeat(random.nextInt(1 << random.nextInt(12)));
      case ENUM -> chooseOne(field.getEnumType().getValues());
      case MESSAGE -> drawRequest(field.getMessageType());
      case BYTE_STRING -> ByteString.copyFrom(drawBytes(field).toArray());
    };
  }

  private Bytes drawBytes(FieldDescriptor field) throws IOException {
    String name = field.getContainingType().getName() + "." + field.getName();
    if (name.equals("SubmitRequest.bundle")) {
      return drawBundle();
    }
    assertThat(samplesByField).as("samples of the fields of type bytes").containsKey(name);
    Bytes sample = samplesByField.get(name).toBytes();
    return random.nextInt(8) == 0 ? sample : mutator.mutate(sample);
  }

  /** Returns the stream's next bundle with a mutated transfer, or a mutant that is signed again. */
  private Bytes drawBundle() throws IOException {
    Transfer transfer =
        new Transfer(
            new AccountId(MEMBER, 0),
            new AccountId(2, 0),
            1,
            Bytes.wrap(new byte[random.nextInt(64)]),
            random.nextBoolean() ? Transfer.NO_EXPIRY : Limits.MAX_COUNTER);
    Bytes valid =
        cluster.signBundle(MEMBER, nextSequence, mutator.mutate(transfer.toBytes())).toBytes();
    if (random.nextBoolean()) {
      nextSequence++;
      return valid;
    }
    Bytes mutant = mutator.mutate(valid);
    try {
      Bundle bundle = Decoder.decodeAll(mutant, Bundle::decode);
      BundleHeader header = bundle.computeHeader();
      return Bundle.assemble(
              header,
              bundle.getKeyIndex(),
              clientSigner.sign(header.createMessage(epoch.getClusterId())),
              IntStream.range(0, bundle.getInstructionCount())
                  .mapToObj(bundle::getInstruction)
                  .toList())
          .toBytes();
    } catch (DecodeException _) {
      return mutant;
    }
  }

  private long drawNumber() {
    return random.nextInt(4) == 0
        ? chooseOne(EXTREME_NUMBERS)
        : random.nextInt(1 << random.nextInt(8));
  }

  private <T> T chooseOne(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
