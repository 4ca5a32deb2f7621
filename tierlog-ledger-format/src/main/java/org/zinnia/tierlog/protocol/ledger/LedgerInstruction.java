package org.zinnia.tierlog.protocol.ledger;

import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipAccount;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipAgent;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipAgentName;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipAmount;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipCurrency;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipExpiry;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipHolder;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipLeg;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipLegs;
import static org.zinnia.tierlog.protocol.ledger.LedgerEncoding.skipReservationId;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Prefetcher;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.Term;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.codec.Encoder;

/**
 * An instruction of the ledger other than a plain {@link Transfer}, from {@link
 * ProtocolVersion#APPLICATIONS}.
 *
 * <pre>
 * 3 (1) | "TLLEDGER" (8) | kind (1) | the record's fields | attachment, which the ledger ignores
 * </pre>
 *
 * <p>Each names all the money that it moves. A receipt or a statement therefore needs only the
 * instruction and its outcome, and no earlier state.
 */
public sealed interface LedgerInstruction extends Encodable {
  /** The tag keeps other records that start with the same byte from becoming instructions. */
  Bytes PREFIX = Bytes.encodeUtf8("\3TLLEDGER");

  /**
   * Precedes the term of a reservation, unless that is 0. Protocol version 4 takes both for an
   * attachment.
   */
  Bytes TERM_TAG = Bytes.encodeUtf8("TLOFTERM");

  /** The offset of the first leg, in an instruction with legs. */
  int LEGS_OFFSET = PREFIX.getLength() + 1 + Long.BYTES + Integer.BYTES;

  /** The size of the largest instruction without an attachment. */
  int MAX_BYTES = LEGS_OFFSET + Leg.MAX_COUNT * Leg.BYTES + TERM_TAG.getLength() + Long.BYTES;

  /** Returns what moves if {@code signingMember} signs it and its outcome is {@code SETTLED}. */
  default List<Leg> listSettledLegs(int signingMember) {
    return List.of();
  }

  @Override
  default Bytes toBytes() {
    return Encodable.super.toBytes().markForLedger();
  }

  /** Parses an instruction without its attachment, or returns null if it is not a valid one. */
  static @Nullable LedgerInstruction tryParse(Bytes instruction) {
    int prefixLength = PREFIX.getLength();
    if (instruction.getLength() <= prefixLength
        || !instruction.slice(0, prefixLength).equals(PREFIX)
        || !hasValidFields(instruction.asByteBuffer().position(prefixLength))) {
      return null;
    }
    Decoder in = new Decoder(instruction);
    in.skipBytes(prefixLength);
    return switch (in.readByte()) {
      case OpenAccount.KIND -> new OpenAccount(AccountId.decode(in), CurrencyCode.decode(in));
      case CloseAccount.KIND -> new CloseAccount(AccountId.decode(in));
      case Fund.KIND -> new Fund(AccountId.decode(in), in.readLong(), CurrencyCode.decode(in));
      case Defund.KIND -> new Defund(AccountId.decode(in), in.readLong(), CurrencyCode.decode(in));
      case LinkedTransfers.KIND -> new LinkedTransfers(in.readLong(), Leg.decodeList(in));
      case Reserve.KIND -> new Reserve(in.readLong(), Leg.decodeList(in));
      case PostReservation.KIND ->
          new PostReservation(
              in.readLong(), Leg.decodeList(in), parseTerm(instruction, in.getOffset()));
      case VoidReservation.KIND ->
          new VoidReservation(in.readLong(), parseTerm(instruction, in.getOffset()));
      case AgentPayment.KIND ->
          new AgentPayment(in.readLong(), Leg.decode(in), PaymentAgents.decode(in));
      case AssignAgent.KIND ->
          new AssignAgent(in.readString(AgentId.MAX_NAME_LENGTH), in.readInt());
      case ChooseAgentAccount.KIND ->
          new ChooseAgentAccount(
              in.readString(AgentId.MAX_NAME_LENGTH),
              AccountId.decode(in),
              CurrencyCode.decode(in));
      default -> null;
    };
  }

  private static boolean hasValidFields(ByteBuffer in) {
    return switch (in.get()) {
      case OpenAccount.KIND -> skipAccount(in) && skipCurrency(in);
      case CloseAccount.KIND -> skipAccount(in);
      case Fund.KIND, Defund.KIND -> skipAccount(in) && skipAmount(in) && skipCurrency(in);
      case LinkedTransfers.KIND -> skipExpiry(in) && skipLegs(in, Leg.MAX_COUNT);
      case Reserve.KIND -> skipExpiry(in) && skipLegs(in, Reserve.MAX_PAYING_MEMBER_COUNT);
      case PostReservation.KIND -> skipReservationId(in) && skipLegs(in, Leg.MAX_COUNT);
      case VoidReservation.KIND -> skipReservationId(in);
      case AgentPayment.KIND -> skipExpiry(in) && skipLeg(in) && skipAgent(in) && skipAgent(in);
      case AssignAgent.KIND -> skipAgentName(in) && skipHolder(in);
      case ChooseAgentAccount.KIND -> skipAgentName(in) && skipAccount(in) && skipCurrency(in);
      default -> false;
    };
  }

  /** Names the account rows of an encoded instruction, without decoding or validating it. */
  static void prefetchRows(ByteBuffer instruction, Prefetcher prefetcher) {
    int fieldsOffset = PREFIX.getLength() + 1;
    if (instruction.limit() < fieldsOffset + Long.BYTES
        || instruction.get(0) != PREFIX.getByte(0)) {
      return;
    }
    int kind = instruction.get(PREFIX.getLength());
    int offset = LEGS_OFFSET;
    if (kind <= Defund.KIND) {
      prefetcher.prefetchRow(LedgerTables.ACCOUNTS, instruction.getLong(fieldsOffset));
    } else if (kind == AgentPayment.KIND && instruction.limit() >= LEGS_OFFSET + Leg.BYTES) {
      prefetcher.prefetchRow(LedgerTables.ACCOUNTS, instruction.getLong(fieldsOffset + Long.BYTES));
      prefetcher.prefetchRow(
          LedgerTables.ACCOUNTS, instruction.getLong(fieldsOffset + 2 * Long.BYTES));
    } else if (kind <= PostReservation.KIND && offset < instruction.limit()) {
      int legCount = Math.clamp(instruction.getInt(offset - Integer.BYTES), 0, Leg.MAX_COUNT);
      int endOffset = Math.min(instruction.limit(), offset + legCount * Leg.BYTES);
      for (; offset + Leg.BYTES <= endOffset; offset += Leg.BYTES) {
        prefetcher.prefetchRow(LedgerTables.ACCOUNTS, instruction.getLong(offset));
        prefetcher.prefetchRow(LedgerTables.ACCOUNTS, instruction.getLong(offset + Long.BYTES));
        if (kind != LinkedTransfers.KIND) {
          prefetcher.prefetchRow(LedgerTables.RESERVED_AMOUNTS, instruction.getLong(offset));
        }
      }
    }
  }

  /** Returns 0 unless {@code instruction} has the tag and a valid term at {@code offset}. */
  private static long parseTerm(Bytes instruction, int offset) {
    int termOffset = offset + TERM_TAG.getLength();
    if (instruction.getLength() < termOffset + Long.BYTES
        || !instruction.slice(offset, TERM_TAG.getLength()).equals(TERM_TAG)) {
      return 0;
    }
    long term = new Decoder(instruction.slice(termOffset, Long.BYTES)).readLong();
    return term >= 0 && term <= Term.MAX_NUMBER ? term : 0;
  }

  private static void writeTerm(Encoder encoder, long term) {
    if (term != 0) {
      encoder.writeFixedBytes(TERM_TAG).writeLong(term);
    }
  }

  private static Encoder writeHeader(Encoder encoder, int kind) {
    return encoder.writeFixedBytes(PREFIX).writeByte(kind);
  }

  /** Opens an empty account of the signing member, at an index that it has never used. */
  record OpenAccount(AccountId account, CurrencyCode currency) implements LedgerInstruction {
    private static final int KIND = 0;

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).write(account).write(currency);
    }
  }

  /** Closes an empty account of the signing member, permanently. */
  record CloseAccount(AccountId account) implements LedgerInstruction {
    private static final int KIND = 1;

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).write(account);
    }
  }

  /** Creates money in any member's account. The issuer of the currency signs it. */
  record Fund(AccountId account, long amount, CurrencyCode currency) implements LedgerInstruction {
    private static final int KIND = 2;

    public Fund {
      Checks.checkRange("amount", amount, 1, Long.MAX_VALUE);
    }

    @Override
    public List<Leg> listSettledLegs(int signingMember) {
      return List.of(new Leg(AccountId.createIssuance(signingMember), account, amount, currency));
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).write(account).writeLong(amount).write(currency);
    }
  }

  /** Destroys available money in any member's account. The issuer of the currency signs it. */
  record Defund(AccountId account, long amount, CurrencyCode currency)
      implements LedgerInstruction {
    private static final int KIND = 3;

    public Defund {
      Checks.checkRange("amount", amount, 1, Long.MAX_VALUE);
    }

    @Override
    public List<Leg> listSettledLegs(int signingMember) {
      return List.of(new Leg(account, AccountId.createIssuance(signingMember), amount, currency));
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).write(account).writeLong(amount).write(currency);
    }
  }

  /**
   * Settles all of the legs in order, or none. The signing member pays each.
   *
   * @param expiresAtMs as in a {@link Transfer}
   */
  record LinkedTransfers(long expiresAtMs, List<Leg> legs) implements LedgerInstruction {
    /** The offset of the attachment if there is one leg. */
    public static final int SINGLE_LEG_BYTES = LEGS_OFFSET + Leg.BYTES;

    private static final int KIND = 4;

    public LinkedTransfers {
      Checks.checkRange("expiresAtMs", expiresAtMs, 0, Transfer.NO_EXPIRY);
      legs = Leg.copyList(legs);
    }

    @Override
    public List<Leg> listSettledLegs(int signingMember) {
      return legs;
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeLong(expiresAtMs).writeList(legs);
    }
  }

  /**
   * Holds the amounts of the legs that the signing member pays. Its log index is the id of the
   * reservation. One other member may pay the remaining legs, and signs them by posting it: that is
   * payment versus payment.
   *
   * @param expiresAtMs the latest block timestamp, in Unix time, at which it can be posted
   */
  record Reserve(long expiresAtMs, List<Leg> legs) implements LedgerInstruction {
    private static final int KIND = 5;
    private static final int MAX_PAYING_MEMBER_COUNT = 2;

    public Reserve {
      Checks.checkRange("expiresAtMs", expiresAtMs, 0, Transfer.NO_EXPIRY);
      legs = Leg.copyList(legs);
      BitSet payingMembers = new BitSet();
      legs.forEach(leg -> payingMembers.set(leg.payer().member()));
      Checks.checkRange(
          "number of paying members", payingMembers.cardinality(), 1, MAX_PAYING_MEMBER_COUNT);
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeLong(expiresAtMs).writeList(legs);
    }
  }

  /**
   * Settles all legs of a reservation, or none.
   *
   * @param legs must equal the reservation's, so that the signature covers the terms
   * @param term the term in which the reservation was made, since a recovery plan reuses ids
   */
  record PostReservation(long reservationId, List<Leg> legs, long term)
      implements LedgerInstruction {
    private static final int KIND = 6;

    public PostReservation {
      Checks.checkRange("reservationId", reservationId, 0, Limits.MAX_COUNTER);
      Checks.checkRange("term", term, 0, Term.MAX_NUMBER);
      legs = Leg.copyList(legs);
    }

    /** Names a reservation from before the first recovery plan. */
    public PostReservation(long reservationId, List<Leg> legs) {
      this(reservationId, legs, 0);
    }

    @Override
    public List<Leg> listSettledLegs(int signingMember) {
      return legs;
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeLong(reservationId).writeList(legs);
      writeTerm(encoder, term);
    }
  }

  /**
   * Releases a reservation. A member that pays or receives one of its legs signs it.
   *
   * @param term as in a {@link PostReservation}
   */
  record VoidReservation(long reservationId, long term) implements LedgerInstruction {
    private static final int KIND = 7;

    public VoidReservation {
      Checks.checkRange("reservationId", reservationId, 0, Limits.MAX_COUNTER);
      Checks.checkRange("term", term, 0, Term.MAX_NUMBER);
    }

    /** Names a reservation from before the first recovery plan. */
    public VoidReservation(long reservationId) {
      this(reservationId, 0);
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeLong(reservationId);
      writeTerm(encoder, term);
    }
  }

  /**
   * Settles one leg if the directory gives both agents its accounts. The signing member pays it.
   * This and the next two kinds need {@link ProtocolVersion#AGENT_DIRECTORY}.
   *
   * @param expiresAtMs as in a {@link Transfer}
   */
  record AgentPayment(long expiresAtMs, Leg leg, PaymentAgents agents)
      implements LedgerInstruction {
    private static final int KIND = 8;

    public AgentPayment {
      Checks.checkRange("expiresAtMs", expiresAtMs, 0, Transfer.NO_EXPIRY);
    }

    @Override
    public List<Leg> listSettledLegs(int signingMember) {
      return List.of(leg);
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeLong(expiresAtMs).write(leg).write(agents);
    }
  }

  /**
   * Assigns an agent that governance has not assigned. The operator signs it.
   *
   * @param agent a result of {@link AgentId#parseName}
   * @param member its new holder, or {@link AgentRow#NO_MEMBER} to end the assignment
   */
  record AssignAgent(String agent, int member) implements LedgerInstruction {
    private static final int KIND = 9;

    public AssignAgent {
      AgentId.checkName(agent);
      Checks.checkRange("member", member, AgentRow.NO_MEMBER, Limits.MAX_MEMBERS - 1);
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeString(agent).writeInt(member);
    }
  }

  /**
   * Selects the account in which an agent of the signing member settles {@code currency}.
   *
   * @param agent a result of {@link AgentId#parseName}
   */
  record ChooseAgentAccount(String agent, AccountId account, CurrencyCode currency)
      implements LedgerInstruction {
    private static final int KIND = 10;

    public ChooseAgentAccount {
      AgentId.checkName(agent);
    }

    @Override
    public void encode(Encoder encoder) {
      writeHeader(encoder, KIND).writeString(agent).write(account).write(currency);
    }
  }
}
