package org.zinnia.tierlog.lab.liar;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.core.message.BatchOffer;
import org.zinnia.tierlog.core.message.DisseminationMessage;
import org.zinnia.tierlog.core.message.OrderingMessage;
import org.zinnia.tierlog.core.message.SyncMessage;
import org.zinnia.tierlog.ordering.block.BroadcastSignatures;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Certificate;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Gives a generated value the signatures and digests that the liar's keys can make valid. */
final class MessageSigner {
  /** No stream reaches this sequence, so such a bundle waits behind a gap. */
  private static final long UNREACHABLE_SEQUENCE = 1L << 40;

  private final RandomGenerator random;
  private final LiarContext context;
  private final Signer clientSigner;

  MessageSigner(RandomGenerator random, LiarContext context) {
    this.random = random;
    this.context = context;
    this.clientSigner =
        context
            .getEnvironment()
            .loadClientSigner(context.getSelf(), context.getEpoch().getCrypto());
  }

  /** Leaves one value in eight as it is. A new batch body has at most {@code maxBytes}. */
  Object signValue(Object value, int maxBytes) {
    if (random.nextInt(8) == 0) {
      return value;
    }

    Signer replySigner = context.getKeys(context.getSelf()).replySigner();
    return switch (value) {
      case EngineMessage.Vote vote -> signStatement(vote, vote.statement());
      case EngineMessage.ViewAnswer answer -> signStatement(answer, answer.statement());
      case EngineMessage.TimeoutVote timeoutVote ->
          signStatement(
              timeoutVote, new TimeoutStatement(timeoutVote.getEngine(), timeoutVote.round()));
      case BatchOffer offer ->
          replaceField(offer, replySigner.sign(offer.createMessage(context.getEpoch())));
      case OrderingMessage.GroupBroadcast broadcast ->
          new OrderingMessage.GroupBroadcast(
              context.getSelf(),
              broadcast.hub(),
              broadcast.members(),
              broadcast.message(),
              replySigner.sign(
                  BroadcastSignatures.createSignedMessage(
                      context.getEpoch(),
                      broadcast.hub(),
                      broadcast.members(),
                      broadcast.message())));
      case Certificate certificate -> signCertificate(certificate);
      case DisseminationMessage.BatchDelivery batch ->
          replaceBody(batch, batch.proposal(), maxBytes);
      case SyncMessage.OrderedBatch batch -> replaceBody(batch, batch.proposal(), maxBytes);
      default -> value;
    };
  }

  /** Returns a signed bundle: the smallest, the one with the most instructions, or the largest. */
  Bundle createBundle(int maxBytes) {
    List<Bytes> instructions =
        switch (random.nextInt(4)) {
          case 0 ->
              Collections.nCopies(
                  Math.clamp(maxBytes / Integer.BYTES, 1, Limits.MAX_BUNDLE_INSTRUCTIONS),
                  Bytes.EMPTY);
          case 1 ->
              List.of(Bytes.wrap(new byte[Math.min(maxBytes / 2, Limits.MAX_INSTRUCTION_BYTES)]));
          default -> List.of(Bytes.EMPTY);
        };
    int stream = random.nextInt(Liar.FIRST_OWN_STREAM, Limits.MAX_STREAMS_PER_MEMBER);
    long sequence = random.nextInt(4) + (random.nextBoolean() ? 0 : UNREACHABLE_SEQUENCE);
    BundleHeader header =
        Bundle.createHeader(
            context.getEpoch(), new StreamId(context.getSelf(), stream), sequence, instructions);
    Bytes signature = clientSigner.sign(header.createMessage(context.getEpoch().getClusterId()));
    return Bundle.assemble(header, 0, signature, instructions);
  }

  private Object signStatement(Object message, Statement statement) {
    return replaceField(
        message,
        context.signStatement(context.getSelf(), context.getEpoch().getValidators(), statement));
  }

  /** Only a coalition that holds a committee's quorum can certify anything. */
  private Object signCertificate(Certificate certificate) {
    EngineId engine = certificate.statement().engine();
    ValidatorSet validators =
        engine.lane() < context.getEpoch().getLaneCount() ? context.findValidators(engine) : null;
    AggregateSignature signature =
        validators == null
            ? null
            : context.completeQuorum(validators, certificate.statement(), Map.of());
    return signature == null ? certificate : replaceField(certificate, signature);
  }

  private Object replaceBody(Object message, Proposal proposal, int maxBytes) {
    Bundle bundle = createBundle(maxBytes);
    int maxCount = Math.min(maxBytes, Limits.MAX_BATCH_BYTES) / bundle.toBytes().getLength();
    Variant batch = Variant.createBatch(Collections.nCopies(maxCount >> random.nextInt(8), bundle));
    Proposal header =
        new Proposal(
            proposal.getView(),
            proposal.getParent(),
            proposal.getJustify(),
            proposal.getNonces(),
            batch.payload());
    return message instanceof DisseminationMessage.BatchDelivery delivery
        ? new DisseminationMessage.BatchDelivery(
            header, delivery.viewCertificate(), delivery.pulled(), batch.body())
        : new SyncMessage.OrderedBatch(header, batch.body());
  }

  /** Replaces the field of {@code value} that has the class of {@code replacement}. */
  private static Object replaceField(Object value, Object replacement) {
    Composite composite = Objects.requireNonNull(Composite.findFor(value.getClass()));
    List<@Nullable Object> fields = composite.readFields(value);
    fields.replaceAll(field -> replacement.getClass().isInstance(field) ? replacement : field);
    return composite.createValue(fields);
  }
}
