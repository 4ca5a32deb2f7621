package org.zinnia.tierlog.consensus;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.message.EngineMessage;
import org.zinnia.tierlog.consensus.message.TimeoutCertificate;
import org.zinnia.tierlog.consensus.message.ViewCertificate;
import org.zinnia.tierlog.consensus.message.ViewStatement;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

/** A candidate's attempt to get a view certificate. */
final class ViewClaim {
  /** Correct validators' highest certificates differ by about one pipeline. */
  static final int MAX_REQUESTS = 2 * EngineConfig.PIPELINE_DEPTH;

  private final EngineConfig config;
  private final Peers peers;
  private final View view;
  private final TimeoutCertificate timeoutVotes;
  private final Deadline nextResend;

  /**
   * One for each certificate asked about. Earlier ones stay open, so a late higher one costs
   * nothing.
   */
  private final SequencedMap<ViewStatement, Request> requests = new LinkedHashMap<>();

  private record Request(QuorumCertificate base, SignatureCollector answers) {}

  /** A view certificate, and the quorum certificate that it names. */
  record Result(ViewCertificate certificate, QuorumCertificate base) {}

  ViewClaim(
      EngineConfig config,
      Peers peers,
      StepClock clock,
      View view,
      TimeoutCertificate timeoutVotes) {
    this.config = config;
    this.peers = peers;
    this.view = view;
    this.timeoutVotes = timeoutVotes;
    this.nextResend = new Deadline(clock);
  }

  void poll(QuorumCertificate highest) {
    ViewStatement statement = new ViewStatement(view, highest.statement());
    if (!requests.containsKey(statement)) {
      requests.put(
          statement,
          new Request(highest, new SignatureCollector(config.validators(), peers, statement)));
      if (requests.size() > MAX_REQUESTS) {
        requests.pollFirstEntry();
      }
      nextResend.expire();
    }
    if (nextResend.restartIfExpired(config.baseTimeoutMs() / 2)) {
      peers.broadcast(new EngineMessage.NewView(view.candidate(), timeoutVotes, highest));
    }
  }

  @Nullable Result onAnswer(int sender, EngineMessage.ViewAnswer answer) {
    Request request = requests.get(answer.statement());
    if (request == null) {
      return null;
    }
    AggregateSignature signature = request.answers().addShare(sender, answer.signature());
    return signature == null
        ? null
        : new Result(new ViewCertificate(answer.statement(), signature), request.base());
  }
}
