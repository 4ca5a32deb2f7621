package org.zinnia.tierlog.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.Instruction;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.execution.StateMachine.Snapshot;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Membership;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.proof.AccountRowsProof;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/** Connects the settlement application's {@link ApplicationRuntime} to a replica's executor. */
final class ApplicationMachine implements VersionedLedger {
  private static final System.Logger LOGGER = System.getLogger(ApplicationMachine.class.getName());

  private final ApplicationRuntime runtime;

  private long exceptionCount;

  /** Resumes from {@code state} without changing it. */
  ApplicationMachine(Configuration configuration, StateSnapshot state) {
    runtime =
        new ApplicationRuntime(
            new SettlementFactory(),
            convertConfiguration(configuration),
            state,
            this::logException);
  }

  static ApplicationConfiguration convertConfiguration(Configuration configuration) {
    return new ApplicationConfiguration(
        configuration.memberships().stream().map(ApplicationMachine::convertMembership).toList(),
        configuration.application().settings());
  }

  private static MemberInfo convertMembership(Membership membership) {
    Member member = membership.member();
    return new MemberInfo(
        member.name(),
        membership.isActive(),
        member.clientKeys().stream().map(Bytes::toHex).toList(),
        Map.of(
            SettlementFactory.ACCOUNT_COUNT,
            Integer.toString(member.accountCount()),
            SettlementFactory.OPENING_BALANCE,
            Long.toString(member.openingBalance())));
  }

  /** A member may be able to cause an exception with every instruction, so few are logged. */
  private void logException(long index, RuntimeException exception) {
    if (Long.bitCount(++exceptionCount) == 1) {
      String call = index == FeedEvent.NO_INDEX ? "the end of a block" : "index " + index;
      LOGGER.log(
          System.Logger.Level.ERROR,
          "Rolled back " + call + ", after application exception number " + exceptionCount,
          exception);
    }
  }

  @Override
  public void beginBlock(long timestampMs) {
    runtime.beginBlock(timestampMs);
  }

  @Override
  public byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions) {
    List<Instruction> converted = new ArrayList<>(instructions.size());
    for (Bytes payload : instructions) {
      converted.add(
          new Instruction(
              firstIndex + converted.size(), member, payload.asByteBuffer().asReadOnlyBuffer()));
    }
    return runtime.executeInstructions(converted);
  }

  /** The state commits to the block's events. Replicas do not store the events themselves. */
  @Override
  public void endBlock() {
    runtime.endBlock();
  }

  @Override
  public void applyConfiguration(Configuration configuration) {
    runtime.applyConfiguration(convertConfiguration(configuration));
  }

  @Override
  public Snapshot createSnapshot() {
    return new RowSnapshot(runtime.createSnapshot());
  }

  private record RowSnapshot(StateSnapshot state) implements Snapshot {
    @Override
    public Hash getDigest() {
      return state.getDigest();
    }

    @Override
    public long getChangedBytes() {
      return state.getChangedBytes();
    }

    @Override
    public long getEncodedBytes() {
      return state.getEncodedBytes();
    }

    /** Answers an encoded {@link AccountRange} with an encoded {@link AccountRowsProof}. */
    @Override
    public Bytes answerQuery(Bytes query) {
      return AccountRowsProof.encodeProof(
          Decoder.decodeAll(query, AccountRange::decode), state::proveQuery);
    }

    @Override
    public Bytes proveRows(Query query) {
      return state.proveQuery(query);
    }

    @Override
    public List<Bytes> toChunks() {
      return state.streamChunks().toList();
    }
  }
}
