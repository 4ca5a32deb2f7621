package org.zinnia.tierlog.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.zinnia.tierlog.consensus.message.EngineMessage.Heartbeat;
import org.zinnia.tierlog.consensus.message.EngineMessage.NewView;
import org.zinnia.tierlog.consensus.message.EngineMessage.Report;
import org.zinnia.tierlog.consensus.message.Progress;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.core.message.DisseminationMessage.BatchDelivery;
import org.zinnia.tierlog.core.message.DisseminationMessage.LaneCommit;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.message.PeerMessage.Agreement;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.EngineId;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.agreement.VoteStatement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Proposal;

/**
 * Makes the messages of a committee that signs anything: certificates and batches whose fields are
 * those of recent real batches, their neighbours, or the extremes that the encoding allows.
 */
final class LaneMessageForger {
  private static final int RECENT_BATCH_COUNT = 8;

  private final Random random;
  private final AggregateSignature signature;
  private final Map<EngineId, List<Proposal>> recentBatches = new HashMap<>();

  LaneMessageForger(long seed, int committeeSize) {
    BitSet signers = new BitSet();
    signers.set(0, committeeSize);
    random = new Random(seed);
    signature = new AggregateSignature(signers, AggregateSignature.NONE.signature());
  }

  /** Returns a message for the lane of {@code observed}, a real batch. */
  PeerMessage forgeMessage(Proposal observed) {
    EngineId engine = observed.getEngine();
    List<Proposal> recent = recentBatches.computeIfAbsent(engine, _ -> new ArrayList<>());
    remember(recent, observed);
    View view = chooseView(choose(recent).getView());
    QuorumCertificate certificate =
        new QuorumCertificate(
            new VoteStatement(engine, view, chooseRef(recent), chooseRef(recent)), signature);
    TimeoutCertificate timeoutVotes =
        new TimeoutCertificate(
            new TimeoutStatement(engine, Math.max(0, view.round() - 1)), signature, null);
    return switch (random.nextInt(6)) {
      case 0 -> new Agreement(new Heartbeat(certificate));
      case 1 -> new Agreement(new Report(new Progress(observed.getJustify(), null, timeoutVotes)));
      case 2 -> new Agreement(new NewView(view.candidate(), timeoutVotes, certificate));
      case 3 -> new LaneCommit(certificate);
      default -> {
        ProposalRef parent = certificate.getProposal();
        Proposal batch =
            new Proposal(view, parent, certificate, List.of(), BatchBody.EMPTY.getBatch());
        remember(recent, batch);
        yield new BatchDelivery(batch, null, random.nextBoolean(), Bytes.EMPTY);
      }
    };
  }

  private View chooseView(View known) {
    long round =
        switch (random.nextInt(16)) {
          case 0 -> Limits.MAX_COUNTER - random.nextInt(2);
          case 1, 2, 3 -> Math.min(known.round() + 1, Limits.MAX_COUNTER);
          default -> known.round();
        };
    return new View(
        round, round == 0 ? 0 : choose(List.of(known.candidate(), 0, 1, Limits.MAX_MEMBERS - 1)));
  }

  private ProposalRef chooseRef(List<Proposal> recent) {
    ProposalRef known = choose(recent).getParent();
    return switch (random.nextInt(16)) {
      case 0 -> new ProposalRef(choose(List.of(0L, Limits.MAX_COUNTER - 1)), known.hash());
      case 1 -> new ProposalRef(known.height(), Hash.ZERO);
      default -> {
        ProposalRef child = choose(recent).getRef();
        yield child.height() < Limits.MAX_COUNTER ? child : known;
      }
    };
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static void remember(List<Proposal> recent, Proposal batch) {
    recent.add(batch);
    if (recent.size() > RECENT_BATCH_COUNT) {
      recent.removeFirst();
    }
  }
}
