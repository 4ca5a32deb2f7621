package org.zinnia.tierlog.execution;

import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.StreamCountersProof;

/**
 * An executed state whose digest a committed checkpoint carries. Immutable.
 *
 * @param certificate its checkpoint has the summary's height and digest as {@code executedHeight}
 *     and {@code stateDigest}
 * @param counterProver proves the stream counters of a member
 * @param serializer returns the chunks from which {@link LogExecutor} resumes
 */
public record CertifiedState(
    OrderCertificate certificate,
    StateSummary summary,
    StateMachine.Snapshot application,
    IntFunction<StreamCountersProof> counterProver,
    Supplier<List<Bytes>> serializer) {
  /** See {@link StateMachine.Snapshot#tryRetain}. Reading rows or chunks needs a reference. */
  public boolean tryRetain() {
    return application.tryRetain();
  }

  public void release() {
    application.release();
  }
}
