package org.zinnia.tierlog.ledger;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.ledger.settlement.SettlementFactory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRow;
import org.zinnia.tierlog.protocol.ledger.BalancePage;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.MessageRecipients;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.state.SchemaTable;
import org.zinnia.tierlog.runtime.state.MerkleState;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * Executes {@link Transfer}s before {@link ProtocolVersion#APPLICATIONS}. History must replay, so
 * its outcomes and digests never change.
 *
 * <p>Balances are kept in the encoding of their {@link BalancePage}, so that a page is hashed and
 * stored as it is. A snapshot owns the pages that it covers: the first write to a page after a
 * snapshot copies it. See journal/state-digest.md for the costs.
 */
final class LegacyLedger {
  private static final VarHandle BALANCE =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The pages that have been copied since {@link #tree} was built. Only these may be written. */
  private final BitSet dirtyPages = new BitSet();

  /** Receives each instruction's header, so that executing allocates nothing. */
  private final ByteBuffer header = ByteBuffer.allocate(Transfer.EXPIRING_HEADER_BYTES);

  private AccountLayout layout;
  private byte[][] pages;
  private PageTree tree;
  private Configuration configuration;
  private long blockTimestampMs;

  /** Opens the accounts of the genesis. */
  LegacyLedger(Configuration configuration) {
    this(configuration, createOpeningPages(configuration.listMembers(), 0).toArray(byte[][]::new));
  }

  private LegacyLedger(Configuration configuration, byte[][] pages) {
    this.configuration = configuration;
    this.layout = new AccountLayout(configuration);
    this.pages = pages;
    this.tree = PageTree.create(pages);
  }

  /** Opens the accounts of new members, and closes those of removed ones with their balances. */
  void applyConfiguration(Configuration configuration) {
    List<byte[]> opened = createOpeningPages(configuration.listMembers(), layout.getMemberCount());
    layout = new AccountLayout(configuration);
    this.configuration = configuration;
    if (!opened.isEmpty()) {
      pages = Stream.concat(Arrays.stream(pages), opened.stream()).toArray(byte[][]::new);
      tree = PageTree.create(pages);
      dirtyPages.clear();
    }
  }

  private static List<byte[]> createOpeningPages(List<Member> members, int firstMember) {
    List<byte[]> pages = new ArrayList<>();
    for (int member = firstMember; member < members.size(); member++) {
      int accountCount = members.get(member).accountCount();
      for (int first = 0; first < accountCount; first += BalancePage.MAX_ACCOUNTS) {
        List<Long> balances =
            Collections.nCopies(
                Math.min(BalancePage.MAX_ACCOUNTS, accountCount - first),
                members.get(member).openingBalance());
        pages.add(new BalancePage(new AccountId(member, first), balances).toBytes().toArray());
      }
    }
    return pages;
  }

  void beginBlock(long timestampMs) {
    blockTimestampMs = timestampMs;
  }

  byte[] executeInstructions(int member, List<Bytes> instructions) {
    byte[] codes = new byte[instructions.size()];
    for (int index = 0; index < codes.length; index++) {
      Bytes instruction = instructions.get(index);
      int length = instruction.getLength();
      instruction.slice(0, Math.min(length, header.capacity())).copyTo(header.array(), 0);
      codes[index] =
          (hasKnownFormat(length) ? executeTransfer(member, instruction) : Outcome.MALFORMED)
              .getCode();
    }
    return codes;
  }

  private boolean hasKnownFormat(int length) {
    return switch (header.get(0)) {
      case Transfer.VERSION -> length >= Transfer.HEADER_BYTES;
      case Transfer.EXPIRING_VERSION ->
          length >= Transfer.EXPIRING_HEADER_BYTES
              && configuration.version() >= ProtocolVersion.TRANSFER_EXPIRY
              && Transfer.isValidExpiry(
                  header.getLong(Transfer.EXPIRY_TAG_OFFSET),
                  header.getLong(Transfer.EXPIRY_OFFSET));
      default -> false;
    };
  }

  private Outcome executeTransfer(int signingMember, Bytes instruction) {
    long amount = header.getLong(Transfer.AMOUNT_OFFSET);
    if (amount < 1) {
      return Outcome.MALFORMED;
    }
    if (header.getInt(Transfer.PAYER_MEMBER_OFFSET) != signingMember) {
      return Outcome.NOT_PAYER_MEMBER;
    }
    if (header.get(0) == Transfer.EXPIRING_VERSION
        && blockTimestampMs > header.getLong(Transfer.EXPIRY_OFFSET)) {
      return Outcome.EXPIRED;
    }
    int payerIndex = header.getInt(Transfer.PAYER_INDEX_OFFSET);
    int payeeIndex = header.getInt(Transfer.PAYEE_INDEX_OFFSET);
    int payerPage = layout.findOpenPage(signingMember, payerIndex);
    int payeePage = layout.findOpenPage(header.getInt(Transfer.PAYEE_MEMBER_OFFSET), payeeIndex);
    if (payerPage == AccountLayout.NO_PAGE || payeePage == AccountLayout.NO_PAGE) {
      return Outcome.UNKNOWN_ACCOUNT;
    }
    if (hasUnreadableMessage(instruction)) {
      return Outcome.UNREADABLE_MESSAGE;
    }
    long payerBalance = getBalance(payerPage, payerIndex);
    if (payerBalance < amount) {
      return Outcome.INSUFFICIENT_FUNDS;
    }
    if (payerPage == payeePage && payerIndex == payeeIndex) {
      return Outcome.SETTLED;
    }
    long payeeBalance = getBalance(payeePage, payeeIndex);
    if (payeeBalance > Long.MAX_VALUE - amount) {
      return Outcome.BALANCE_OVERFLOW;
    }
    setBalance(payerPage, payerIndex, payerBalance - amount);
    setBalance(payeePage, payeeIndex, payeeBalance + amount);
    return Outcome.SETTLED;
  }

  /** A signed transfer can be ordered after its payee has replaced the keys that decrypt it. */
  private boolean hasUnreadableMessage(Bytes instruction) {
    int headerBytes =
        header.get(0) == Transfer.VERSION ? Transfer.HEADER_BYTES : Transfer.EXPIRING_HEADER_BYTES;
    return configuration.version() >= ProtocolVersion.MESSAGE_RECIPIENTS
        && MessageRecipients.excludesKeys(
            instruction.slice(headerBytes, instruction.getLength() - headerBytes),
            configuration.getMember(header.getInt(Transfer.PAYEE_MEMBER_OFFSET)).clientKeys());
  }

  private long getBalance(int page, int index) {
    return (long) BALANCE.get(pages[page], AccountLayout.getBalanceOffset(index));
  }

  private void setBalance(int page, int index, long balance) {
    if (!dirtyPages.get(page)) {
      pages[page] = pages[page].clone();
      dirtyPages.set(page);
    }
    BALANCE.set(pages[page], AccountLayout.getBalanceOffset(index), balance);
  }

  StateMachine.Snapshot createSnapshot() {
    long changedBytes = dirtyPages.stream().mapToLong(page -> pages[page].length).sum();
    tree = tree.replacePages(pages, dirtyPages);
    dirtyPages.clear();
    return new LedgerSnapshot(layout, tree, changedBytes);
  }

  /** Returns the state in which the settlement application has the same members and balances. */
  StateSnapshot migrateBalances(int protocolVersion) {
    MerkleState state = StateSnapshot.EMPTY.openState(protocolVersion);
    for (int member = 0; member < layout.getMemberCount(); member++) {
      state.replaceValue(
          LedgerTables.MEMBERS, LongCodec.encodeKey(member), LongCodec.encodeValue(0));
      int accountCount = configuration.getMember(member).accountCount();
      for (int index = 0; index < accountCount; index++) {
        long balance = getBalance(layout.findPage(member, index), index);
        state.replaceValue(
            LedgerTables.ACCOUNTS,
            LongCodec.encodeKey(LedgerTables.createAccountKey(member, index)),
            LongCodec.encodeValue(
                new AccountRow(false, AccountRow.DEFAULT_CURRENCY, balance).encodeAmount()));
      }
    }
    // The old outcomes keep their names, also if a jar takes over at once.
    for (Row row :
        SchemaTable.encodeRows(SettlementFactory.getSchema(ProtocolVersion.APPLICATIONS))) {
      state.replaceValue(SchemaTable.TABLE, row.getKey(), row.getValue());
    }
    return state.createFinalSnapshot();
  }

  /** Chunks have no proofs, but the configuration determines their total size. */
  static Consumer<Bytes> createChunkCheck(Configuration configuration) {
    long maxBytes = new AccountLayout(configuration).computeMaxSnapshotBytes();
    AtomicLong byteCount = new AtomicLong();
    return chunk ->
        Checks.checkRange(
            "snapshot size in bytes", byteCount.addAndGet(chunk.getLength()), 0, maxBytes);
  }

  static LegacyLedger restoreChunks(
      List<Bytes> chunks, Hash expectedDigest, Configuration configuration) {
    LegacyLedger ledger = new LegacyLedger(configuration, LedgerSnapshot.parsePages(chunks));
    int pageCount = ledger.layout.getPageCount();
    Checks.checkRange("page count of the snapshot", ledger.pages.length, pageCount, pageCount);
    Checks.checkArgument(
        ledger.tree.getRoot().equals(expectedDigest),
        "the snapshot's balances have digest %s, expected %s",
        ledger.tree.getRoot(),
        expectedDigest);
    return ledger;
  }
}
