package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * What instructions have changed about one agent: its value in {@link LedgerTables#AGENTS} and
 * {@link LedgerTables#AGENT_CHANGES}.
 *
 * @param revision counts the changes of all agents from 1
 * @param member the member that has made {@code choices}, or {@link #NO_MEMBER}
 * @param isAssignedByOperator false if {@code member} holds the agent only while {@link
 *     GovernedAgents} says so
 * @param choices at most one for each currency
 */
public record AgentRow(
    String name, long revision, int member, boolean isAssignedByOperator, List<Choice> choices)
    implements Encodable {
  public static final int NO_MEMBER = -1;
  public static final int MAX_CHOICE_COUNT = 64;

  /**
   * The account that a member has chosen for the agent's payments in one currency.
   *
   * @param previousIndex the account before the choice, or -1
   * @param chosenAtMs the timestamp of the choice's block
   */
  public record Choice(CurrencyCode currency, int index, int previousIndex, long chosenAtMs)
      implements Encodable {
    @Override
    public void encode(Encoder encoder) {
      encoder.write(currency).writeInt(index).writeInt(previousIndex).writeLong(chosenAtMs);
    }
  }

  public AgentRow {
    Checks.checkRange("number of choices", choices.size(), 0, MAX_CHOICE_COUNT);
    choices = List.copyOf(choices);
  }

  public static AgentRow parse(byte[] value) {
    return Decoder.decodeAll(
        Bytes.wrap(value),
        decoder ->
            new AgentRow(
                decoder.readString(AgentId.MAX_NAME_LENGTH),
                decoder.readLong(),
                decoder.readInt(),
                decoder.readBoolean(),
                decoder.readList(
                    MAX_CHOICE_COUNT,
                    in ->
                        new Choice(
                            CurrencyCode.decode(in), in.readInt(), in.readInt(), in.readLong()))));
  }

  @Override
  public void encode(Encoder encoder) {
    encoder
        .writeString(name)
        .writeLong(revision)
        .writeInt(member)
        .writeBoolean(isAssignedByOperator)
        .writeList(choices);
  }
}
