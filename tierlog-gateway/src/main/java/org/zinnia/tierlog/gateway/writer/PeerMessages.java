package org.zinnia.tierlog.gateway.writer;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyGap;
import org.zinnia.tierlog.gateway.payment.KeyedInstruction;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.RejectionRecord;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.PaymentAgents;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** The encoding of the calls between a standby and the writer. */
final class PeerMessages {
  static final Metadata.Key<byte[]> TOKEN_KEY =
      Metadata.Key.of("tierlog-gateway-token-bin", Metadata.BINARY_BYTE_MARSHALLER);

  /** Twice the size of a caller's request. */
  static final int MAX_MESSAGE_BYTES = 8 << 20;

  private PeerMessages() {}

  static <T> BytesValue encodeList(Collection<T> values, BiConsumer<Encoder, T> writer) {
    return BytesValue.of(
        UnsafeByteOperations.unsafeWrap(
            new Encoder().writeList(values, writer).toBytes().asByteBuffer()));
  }

  static <T> List<T> decodeList(BytesValue message, Function<Decoder, T> reader) {
    return Decoder.decodeAll(
        Bytes.wrap(message.getValue().toByteArray()),
        decoder -> decoder.readList(PaymentStore.MAX_PAYMENTS_PER_CALL, reader));
  }

  static String decodeKey(Decoder decoder) {
    return decoder.readString(Payment.MAX_KEY_LENGTH);
  }

  static void encodePayment(Encoder encoder, KeyedRecord keyed) {
    encoder.writeString(keyed.idempotencyKey());
    switch (keyed) {
      case RejectionRecord rejection -> encoder.write(rejection);
      case KeyedInstruction instruction ->
          encoder.writeBoolean(false).writeBytes(instruction.instruction().toBytes());
      case Payment payment ->
          encoder
              .writeBoolean(true)
              .writeOptional(payment.currency())
              .writeOptional(payment.agents())
              .writeBytes(payment.transfer().toBytes())
              .writeBytes(
                  new Encoder()
                      .writeFixedBytes(
                          Objects.requireNonNullElse(payment.messageDigest(), Bytes.EMPTY))
                      .writeFixedBytes(
                          Objects.requireNonNullElse(payment.rejectionId(), Bytes.EMPTY))
                      .toBytes());
    }
  }

  static KeyedRecord decodePayment(Decoder decoder) {
    String key = decodeKey(decoder);
    if (RejectionRecord.isRejectionKey(key)) {
      return RejectionRecord.decode(decoder);
    }
    boolean isPayment = decoder.readBoolean();
    if (!isPayment) {
      return new KeyedInstruction(
          key,
          Objects.requireNonNull(
              KeyedInstruction.tryParseInstruction(decoder.readBytes(MAX_MESSAGE_BYTES))));
    }
    CurrencyCode currency = decoder.readOptional(CurrencyCode::decode);
    PaymentAgents agents = decoder.readOptional(PaymentAgents::decode);
    Transfer transfer = Transfer.parse(decoder.readBytes(MAX_MESSAGE_BYTES));
    Bytes digests = decoder.readBytes(Payment.DIGEST_BYTES + RejectionRecord.ID_BYTES);
    return new Payment(
        key,
        transfer,
        currency,
        digests.isEmpty() ? null : digests.slice(0, Payment.DIGEST_BYTES),
        digests.getLength() <= Payment.DIGEST_BYTES
            ? null
            : digests.slice(Payment.DIGEST_BYTES, RejectionRecord.ID_BYTES),
        agents);
  }

  static void encodeResult(Encoder encoder, SubmitResult result) {
    encoder.writeString(result.idempotencyKey()).writeString(result.status().name());
    if (result.id() != null) {
      encodeId(encoder, result.id()).writeLong(result.index());
    }
  }

  static SubmitResult decodeResult(Decoder decoder) {
    String key = decodeKey(decoder);
    SubmitResult.Status status = SubmitResult.Status.valueOf(decoder.readString(MAX_MESSAGE_BYTES));
    return status.isRefusal()
        ? SubmitResult.createRefusal(key, status)
        : new SubmitResult(key, status, decodeId(decoder), decoder.readLong());
  }

  static void encodeFound(Encoder encoder, FoundPayments found) {
    encoder
        .writeList(found.payments().entrySet(), PeerMessages::encodeRow)
        .writeLong(found.cutoffMs())
        .writeOptional(found.gap().orElse(null));
  }

  static FoundPayments decodeFound(Decoder decoder) {
    return new FoundPayments(
        ImmutableMap.copyOf(
            decoder.readList(PaymentStore.MAX_PAYMENTS_PER_CALL, PeerMessages::decodeRow)),
        decoder.readLong(),
        Optional.ofNullable(decoder.readOptional(KeyGap::decode)));
  }

  private static void encodeRow(Encoder encoder, Map.Entry<String, SavedPayment> row) {
    SavedPayment saved = row.getValue();
    encodeId(encoder.writeString(row.getKey()), saved.id())
        .writeLong(saved.index())
        .writeBytes(saved.digest());
  }

  private static Map.Entry<String, SavedPayment> decodeRow(Decoder decoder) {
    return Map.entry(
        decodeKey(decoder),
        new SavedPayment(
            decodeId(decoder), decoder.readLong(), decoder.readBytes(MAX_MESSAGE_BYTES)));
  }

  private static Encoder encodeId(Encoder encoder, InstructionId id) {
    return encoder.writeInt(id.member()).writeInt(id.stream()).writeLong(id.sequence());
  }

  private static InstructionId decodeId(Decoder decoder) {
    return new InstructionId(decoder.readInt(), decoder.readInt(), decoder.readLong());
  }
}
