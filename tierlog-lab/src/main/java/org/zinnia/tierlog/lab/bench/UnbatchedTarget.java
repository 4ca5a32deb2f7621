package org.zinnia.tierlog.lab.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.InstructionId;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Signs a bundle for each instruction of some members, as a client without batching does. */
final class UnbatchedTarget implements LoadTarget {
  /** Neither the SDK's batching nor a gateway uses it. */
  private static final int STREAM = Limits.MAX_STREAMS_PER_MEMBER - 1;

  private final ClientTarget batching;
  private final Map<Integer, Long> nextSequences = new HashMap<>();

  UnbatchedTarget(ClientTarget batching, Set<Integer> members) {
    this.batching = batching;
    for (int member : members) {
      nextSequences.put(
          member, batching.getClient(member).getNextSequences(List.of(STREAM)).join().getFirst());
    }
  }

  @Override
  public @Nullable Accepted submitInstruction(int member, Bytes payload) {
    Long sequence = nextSequences.get(member);
    if (sequence == null) {
      return batching.submitInstruction(member, payload);
    }
    nextSequences.put(member, sequence + 1);
    RetryToken token =
        new RetryToken(
            new InstructionId(member, STREAM, sequence),
            0,
            batching.getClient(member).getApplicationId());
    return new Accepted(
        token,
        batching
            .getClient(member)
            .submitBundle(token, List.of(payload.markForLedger()))
            .getFirst()
            .thenApply(Receipt::getIndex));
  }

  @Override
  public @Nullable Accepted retryInstruction(RetryToken token, Bytes payload) {
    return batching.retryInstruction(token, payload);
  }
}
