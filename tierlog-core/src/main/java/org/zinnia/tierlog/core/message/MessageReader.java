package org.zinnia.tierlog.core.message;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.log.Batch;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.InvalidBundleException;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Decodes a peer's message and runs every check that needs no protocol state. Hashing payloads and
 * verifying bundle signatures is most of a replica's work, so this runs off the protocol thread.
 * Thread-safe.
 */
public final class MessageReader {
  private final EpochChain epochs;
  private final BiPredicate<PeerMessage.Scoped, Epoch> needsBundles;

  /**
   * Creates a reader that checks a message under its own epoch, or else under the latest of {@code
   * epochs}.
   */
  public MessageReader(EpochChain epochs) {
    this(epochs, (_, _) -> true);
  }

  /**
   * Creates a reader that leaves a message unverified unless it passes {@code needsBundles}, which
   * is {@code InboundFilter.needsBundles} of the receiving replica.
   */
  public MessageReader(EpochChain epochs, BiPredicate<PeerMessage.Scoped, Epoch> needsBundles) {
    this.epochs = epochs;
    this.needsBundles = needsBundles;
  }

  /**
   * Reads one message. It keeps slices of {@code frame}.
   *
   * @throws DecodeException if the message is malformed or forwards an invalid bundle; no correct
   *     replica sends such a message
   */
  public InboundMessage readMessage(Bytes frame) {
    return verifyMessage(Decoder.decodeAll(frame, PeerMessageCodec::decode));
  }

  /** Does the rest of {@link #readMessage} for a message that has been decoded. */
  public InboundMessage verifyMessage(PeerMessage message) {
    return switch (message) {
      case PeerMessage.Scoped scoped -> readScoped(scoped);
      case PeerMessage.Sync(SyncMessage.OrderedBatch batch) ->
          new InboundMessage(new PeerMessage.Sync(hashBatch(batch)), List.of());
      default -> new InboundMessage(message, List.of());
    };
  }

  /**
   * Repeats the checks that depend on the configuration, for a message of {@code epoch} that may
   * have been read before that was known. It verifies no signature.
   */
  public static boolean isValidIn(
      Epoch epoch, PeerMessage.Scoped message, List<VerifiedBundle> bundles) {
    return hasValidLanes(epoch, message)
        && bundles.stream().allMatch(bundle -> bundle.isAuthorized(epoch));
  }

  private InboundMessage readScoped(PeerMessage.Scoped message) {
    Epoch latest = epochs.getLatestEpoch();
    boolean isKnown = message.engine().epoch() <= latest.getNumber();
    Epoch epoch = isKnown ? epochs.getEpoch(message.engine().epoch()) : latest;
    if (!hasValidTier(message) || (isKnown && !hasValidLanes(epoch, message))) {
      throw new DecodeException(
          message.getClass().getSimpleName() + " is not valid for " + message.engine());
    }
    if (!needsBundles.test(message, epoch)) {
      return InboundMessage.createUnverified(message);
    }
    try {
      return new InboundMessage(message, verifyBundles(message, epoch));
    } catch (InvalidBundleException e) {
      // After a recovery plan, a correct sender's epoch with this number may be of another term.
      if (!isKnown
          || (message instanceof MempoolMessage.BundleForward forward
              && forward.bundle().getTerm() != BundleHeader.getRequiredTerm(epoch))) {
        return InboundMessage.createUnverified(message);
      }
      if (message instanceof DisseminationMessage.BatchDelivery delivery
          && delivery.chunkedBytes() == 0) {
        return new InboundMessage(summarizeInvalidBatch(delivery), List.of());
      }
      throw new DecodeException("invalid bundle: " + e.getMessage(), e);
    }
  }

  private static PeerMessage summarizeInvalidBatch(DisseminationMessage.BatchDelivery delivery) {
    List<Bundle> bundles = BatchBody.parseBundles(delivery.body());
    return new DisseminationMessage.InvalidBatchDelivery(
        delivery.proposal(), summarizeBody(delivery.proposal(), delivery.body(), bundles));
  }

  /**
   * Hashes the bundles of a batch that a quorum has ordered.
   *
   * @throws DecodeException if its body is not the one that its proposal names
   */
  public static SyncMessage.HashedBatch hashBatch(SyncMessage.OrderedBatch batch) {
    List<Bundle> bundles = BatchBody.parseBundles(batch.body());
    List<BundleSummary> summaries = summarizeBody(batch.proposal(), batch.body(), bundles);
    return new SyncMessage.HashedBatch(
        batch,
        IntStream.range(0, bundles.size())
            .mapToObj(
                index ->
                    new SyncMessage.HashedBundle(
                        summaries.get(index).header(), bundles.get(index).toBytes().getLength()))
            .toList());
  }

  /** Hashes the {@code bundles} of {@code body}, and checks that the proposal names it. */
  private static List<BundleSummary> summarizeBody(
      Proposal proposal, Bytes body, List<Bundle> bundles) {
    List<BundleSummary> summaries = bundles.stream().map(BundleSummary::compute).toList();
    checkBody(proposal, new Batch(BundleSummary.computeBodyDigest(summaries), body.getLength()));
    return summaries;
  }

  private static void checkBody(Proposal proposal, Batch computed) {
    if (!computed.equals(proposal.getBatch())) {
      throw new DecodeException("body does not match the digest in " + proposal);
    }
  }

  private static boolean hasValidTier(PeerMessage.Scoped message) {
    EngineId engine = message.engine();
    return switch (message) {
      case OrderingMessage.BlockRequest _,
          OrderingMessage.EvidenceReport _,
          OrderingMessage.GovernanceReport _,
          OrderingMessage.PromotionRequest _,
          OrderingMessage.MemberRecordReport _,
          OrderingMessage.Status _,
          DisseminationMessage.LaneTips _,
          OrderingMessage.GroupBroadcast _,
          OrderingMessage.GroupReport _,
OrderingMessage.ReplySet _,
          OrderingMessage.NextSeed _,
          OrderingMessage.DirectRouteRequest _ ->
          engine.isTopLayer();
      case PeerMessage.Agreement _ -> true;
      case OrderingMessage.BlockResponse response ->
          engine.isTopLayer()
              && response.blocks().stream().allMatch(block -> block.getEngine().equals(engine));

      default -> !engine.isTopLayer();
    };
  }

  private static boolean hasValidLanes(Epoch epoch, PeerMessage.Scoped message) {
    return switch (message) {
      case OrderingMessage.Status status -> status.lanes().size() == epoch.getLaneCount();
      case DisseminationMessage.LaneTips tips ->
          tips.commits().stream()
              .allMatch(commit -> commit.statement().engine().lane() < epoch.getLaneCount());
      case OrderingMessage.GroupReport report ->
          report.statuses().values().stream().allMatch(status -> hasValidLanes(epoch, status));
      default -> message.engine().lane() < epoch.getLaneCount();
    };
  }

  private static List<VerifiedBundle> verifyBundles(PeerMessage message, Epoch epoch) {
    return switch (message) {
      case MempoolMessage.BundleForward forward ->
          List.of(VerifiedBundle.verify(forward.bundle(), epoch));
      case DisseminationMessage.BatchDelivery delivery -> {
        List<Bundle> bundles = BatchBody.parseBundles(delivery.body());
        // Release 0.1.0 had no limit, and its last batches may still have to be fetched.
        boolean mayPredateLimit = delivery.pulled() && epoch.getConfiguration().version() == 1;
        if (bundles.size() > Limits.MAX_BATCH_BUNDLES && !mayPredateLimit) {
          throw new DecodeException(
              "batch has %d bundles, expected at most %d"
                  .formatted(bundles.size(), Limits.MAX_BATCH_BUNDLES));
        }
        BatchBody body = BatchBody.verify(delivery.body(), bundles, epoch);
        // Only the lane holds a first bundle that came in chunks, so it checks that digest.
        if (delivery.chunkedBytes() == 0) {
          checkBody(delivery.proposal(), body.getBatch());
        }
        yield body.getBundles();
      }
      default -> List.of();
    };
  }
}
