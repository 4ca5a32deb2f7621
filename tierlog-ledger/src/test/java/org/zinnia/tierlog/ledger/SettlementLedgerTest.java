package org.zinnia.tierlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.tierlog.ledger.LedgerCluster.encodeTransfer;
import static org.zinnia.tierlog.ledger.LedgerCluster.readProvenBalance;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.execution.StateMachine.Snapshot;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.Promotion;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/** Plain transfers, under the legacy ledger and under the settlement application. */
@ParameterizedClass
@ValueSource(ints = {ProtocolVersion.APPLICATIONS - 1, ProtocolVersion.LATEST})
class SettlementLedgerTest {
  private final int version;
  private SettlementLedger ledger;

  SettlementLedgerTest(int version) {
    this.version = version;
    this.ledger = createLedger(130, 100);
  }

  private static Genesis createGenesis(int version, int accountsPerMember, long openingBalance) {
    Genesis latest = new LedgerCluster(accountsPerMember, openingBalance).getGenesis();
    return new Genesis("test", latest.seed(), 1, latest.parameters(), latest.members(), version);
  }

  private SettlementLedger createLedger(int accountsPerMember, long openingBalance) {
    return new SettlementLedger(createGenesis(version, accountsPerMember, openingBalance));
  }

  private Configuration createConfiguration(int accountsPerMember, long openingBalance) {
    return Configuration.createFirst(createGenesis(version, accountsPerMember, openingBalance));
  }

  /** Adds member 4, with 500 accounts of 7 units, and removes member 1. */
  private Configuration replaceMember() {
    Configuration first = createConfiguration(130, 100);
    MemberChange added = new MemberChange(4, createConfiguration(500, 7).getMember(0));
    NextEpoch promotion =
        new NextEpoch(Hash.ZERO, List.of(), new Promotion(4, 0, new Nonce(1, 2), Bytes.EMPTY));
    Configuration joined =
        first.applyProposal(
            new GovernanceProposal(1, 0, List.of(added), List.of(), 1, first.parameters()));
    if (!joined.listVoters().contains(4)) {
      joined =
          joined.applyCheckpoint(new Checkpoint(1, 2, 0, 0, Hash.ZERO, 0, Hash.ZERO, promotion));
    }
    return joined.applyProposal(
        new GovernanceProposal(2, 0, List.of(), List.of(1), 1, first.parameters()));
  }

  /** Executes the instruction from the middle of a buffer, as in a bundle. */
  private Outcome executeInstruction(int member, Bytes instruction) {
    Bytes source = new Encoder().writeInt(-1).writeFixedBytes(instruction).writeLong(-1).toBytes();
    return Outcome.fromCode(
        ledger
            .executeInstructions(
                0, member, List.of(source.slice(Integer.BYTES, instruction.getLength())))[0]);
  }

  @Test
  void transferMovesTheAmountAndIgnoresTheAttachment() {
    Transfer transfer =
        new Transfer(
            new AccountId(1, 129), new AccountId(3, 64), 100, Bytes.encodeUtf8("<Document/>"));

    assertThat(executeInstruction(1, transfer.toBytes())).isEqualTo(Outcome.SETTLED);

    Snapshot snapshot = ledger.createSnapshot();
    assertThat(readProvenBalance(snapshot, "1:129")).isZero();
    assertThat(readProvenBalance(snapshot, "3:64")).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1:0, 2:0, 101, INSUFFICIENT_FUNDS",
    "1, 1:0, 1:0, 101, INSUFFICIENT_FUNDS",
    "1, 1:0, 1:0, 100, SETTLED",
    "2, 1:0, 2:0, 1, NOT_PAYER_MEMBER",
    "1, 1:130, 2:0, 1, UNKNOWN_ACCOUNT",
    "1, 1:0, 2:130, 1, UNKNOWN_ACCOUNT",
    "1, 1:0, 4:0, 1, UNKNOWN_ACCOUNT"
  })
  void rejectedTransfersAndTransfersToThePayerChangeNothing(
      int signer, String payer, String payee, long amount, Outcome expected) {
    Hash digest = ledger.createSnapshot().getDigest();

    assertThat(executeInstruction(signer, encodeTransfer(payer, payee, amount)))
        .isEqualTo(expected);
    assertThat(ledger.createSnapshot().getDigest()).isEqualTo(digest);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 2, MALFORMED",
    "17, -1, MALFORMED",
    "24, 0, MALFORMED",
    "1, -1, NOT_PAYER_MEMBER",
    "5, -1, UNKNOWN_ACCOUNT",
    "9, -1, UNKNOWN_ACCOUNT",
    "13, -1, UNKNOWN_ACCOUNT"
  })
  void fieldsThatNoClientLibraryProducesAreOutcomes(int offset, byte value, Outcome expected) {
    byte[] instruction = encodeTransfer("1:0", "2:0", 1).toArray();
    instruction[offset] = value;

    assertThat(executeInstruction(1, Bytes.wrap(instruction))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Transfer.HEADER_BYTES - 1})
  void instructionShorterThanAHeaderIsMalformed(int length) {
    assertThat(executeInstruction(1, encodeTransfer("1:0", "2:0", 1).slice(0, length)))
        .isEqualTo(Outcome.MALFORMED);
  }

  @Test
  void balanceNeverOverflows() {
    ledger = createLedger(1, 1L << 62);

    assertThat(executeInstruction(0, encodeTransfer("0:0", "1:0", (1L << 62) - 1)))
        .isEqualTo(Outcome.SETTLED);
    assertThat(executeInstruction(0, encodeTransfer("0:0", "1:0", 1)))
        .isEqualTo(Outcome.BALANCE_OVERFLOW);
    assertThat(readProvenBalance(ledger.createSnapshot(), "1:0")).isEqualTo(Long.MAX_VALUE);
    assertThat(readProvenBalance(ledger.createSnapshot(), "0:0")).isEqualTo(1);
  }

  @Test
  void genesisWithoutAccountsHasAnEmptyLedger() {
    ledger = createLedger(0, 0);

    assertThat(executeInstruction(0, encodeTransfer("0:0", "1:0", 1)))
        .isEqualTo(Outcome.UNKNOWN_ACCOUNT);
    Snapshot snapshot = ledger.createSnapshot();
    ledger.restoreSnapshot(snapshot.toChunks(), snapshot.getDigest(), createConfiguration(0, 0));
    assertThat(snapshot.getDigest().equals(Hash.ZERO))
        .isEqualTo(version < ProtocolVersion.APPLICATIONS);
    assertThatThrownBy(() -> readProvenBalance(snapshot, "0:0"))
        .hasMessage("the ledger has no account 0:0");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 256, 257, 700, 2800})
  void everySnapshotKeepsTheBalancesOfAModelAtItsTime(int accountsPerMember) {
    ledger = createLedger(accountsPerMember, 100);
    Random random = new Random(accountsPerMember);
    Map<String, Long> balances = new HashMap<>();
    Map<Snapshot, Map<String, Long>> expectedBalances = new HashMap<>();

    for (int round = 0; round < 20; round++) {
      for (int i = random.nextInt(30); i > 0; i--) {
        int member = random.nextInt(LedgerCluster.MEMBER_COUNT);
        String payer = member + ":" + random.nextInt(accountsPerMember);
        String payee =
            random.nextInt(LedgerCluster.MEMBER_COUNT) + ":" + random.nextInt(accountsPerMember);
        long amount = random.nextLong(1, 150);
        boolean isFunded = balances.getOrDefault(payer, 100L) >= amount;
        assertThat(executeInstruction(member, encodeTransfer(payer, payee, amount)))
            .isEqualTo(isFunded ? Outcome.SETTLED : Outcome.INSUFFICIENT_FUNDS);
        balances.put(payer, balances.getOrDefault(payer, 100L) - (isFunded ? amount : 0));
        balances.put(payee, balances.getOrDefault(payee, 100L) + (isFunded ? amount : 0));
      }
      expectedBalances.put(ledger.createSnapshot(), Map.copyOf(balances));
    }

    expectedBalances.forEach(
        (snapshot, expected) ->
            balances
                .keySet()
                .forEach(
                    account ->
                        assertThat(readProvenBalance(snapshot, account))
                            .isEqualTo(expected.getOrDefault(account, 100L))));
  }

  @Test
  void restoredLedgerContinuesWithTheSameDigests() {
    int accountsPerMember = 50_000;
    ledger = createLedger(accountsPerMember, 100);
    executeInstruction(0, encodeTransfer("0:0", "3:39999", 30));
    Snapshot stored = ledger.createSnapshot();
    executeInstruction(3, encodeTransfer("3:39999", "1:5", 130));
    Hash expectedDigest = ledger.createSnapshot().getDigest();

    ledger = createLedger(accountsPerMember, 100);
    ledger.restoreSnapshot(
        stored.toChunks(), stored.getDigest(), createConfiguration(accountsPerMember, 100));

    assertThat(stored.toChunks()).hasSize(2);
    assertThat(executeInstruction(3, encodeTransfer("3:39999", "1:5", 130)))
        .isEqualTo(Outcome.SETTLED);
    assertThat(ledger.createSnapshot().getDigest()).isEqualTo(expectedDigest);
  }

  private static Bytes encodeExpiringTransfer(long expiresAtMs) {
    return new Transfer(
            new AccountId(0, 0), new AccountId(1, 0), 1, Bytes.encodeUtf8("x"), expiresAtMs)
        .toBytes();
  }

  @Test
  void aTransferSettlesUpToItsExpiryAndNeverAfter() {
    ledger.beginBlock(500, 0, 0);

    assertThat(executeInstruction(0, encodeExpiringTransfer(500))).isEqualTo(Outcome.SETTLED);
    assertThat(executeInstruction(0, encodeExpiringTransfer(499))).isEqualTo(Outcome.EXPIRED);
    assertThat(executeInstruction(0, encodeTransfer("0:0", "1:0", 1))).isEqualTo(Outcome.SETTLED);
    assertThat(readProvenBalance(ledger.createSnapshot(), "1:0")).isEqualTo(102);
  }

  @Test
  void anExpiryIsMalformedUntilGovernanceRaisesTheVersion() {
    Genesis latest = new LedgerCluster(130, 100).getGenesis();
    Genesis released =
        new Genesis(
            "test", latest.seed(), 1, latest.parameters(), latest.members(), ProtocolVersion.FIRST);
    Configuration upgraded = Configuration.createFirst(latest);
    ledger = new SettlementLedger(released);
    assertThat(executeInstruction(0, encodeExpiringTransfer(1))).isEqualTo(Outcome.MALFORMED);

    ledger.applyConfiguration(upgraded);
    assertThat(executeInstruction(0, encodeExpiringTransfer(1))).isEqualTo(Outcome.SETTLED);

    Snapshot stored = ledger.createSnapshot();
    ledger = new SettlementLedger(released);
    ledger.restoreSnapshot(stored.toChunks(), stored.getDigest(), upgraded);
    assertThat(executeInstruction(0, encodeExpiringTransfer(1))).isEqualTo(Outcome.SETTLED);
  }

  /** Returns a payment from 0:0 to 1:0 whose message is encrypted for these members' first keys. */
  private static Bytes encodeMessageTransfer(long expiresAtMs, int... recipients) {
    Encoder attachment =
        new Encoder().writeFixedBytes(Bytes.encodeUtf8("TLG1M")).writeLong(0).writeString("key");
    attachment.writeByte(1).writeByte(recipients.length);
    for (int member : recipients) {
      attachment.writeFixedBytes(LedgerCluster.getClientKey(member).getPublicKey().slice(0, 4));
      attachment.writeFixedBytes(Bytes.wrap(new byte[64]));
    }
    return new Transfer(
            new AccountId(0, 0), new AccountId(1, 0), 1, attachment.toBytes(), expiresAtMs)
        .toBytes();
  }

  /** Gives member 1 the first client keys of {@code keyOwners}. */
  private Configuration replacePayeeKeys(int protocolVersion, int... keyOwners) {
    Configuration first = createConfiguration(130, 100);
    List<Bytes> clientKeys =
        IntStream.of(keyOwners)
            .mapToObj(id -> LedgerCluster.getClientKey(id).getPublicKey())
            .toList();
    MemberChange changed = new MemberChange(1, first.getMember(1).withClientKeys(clientKeys));
    return new Configuration(
            0, protocolVersion, 1, first.parameters(), first.memberships(), first.application())
        .applyProposal(
            new GovernanceProposal(1, 0, List.of(changed), List.of(), 1, first.parameters()));
  }

  /** Bug 17: a payment settled although only a revoked key decrypted its message. */
  @ParameterizedTest
  @ValueSource(longs = {1, Transfer.NO_EXPIRY})
  void settlesAMessageOnlyWhileThePayeeHasOneOfItsKeys(long expiresAtMs) {
    Bytes instruction = encodeMessageTransfer(expiresAtMs, 0, 1);
    assertThat(executeInstruction(0, instruction)).isEqualTo(Outcome.SETTLED);
    ledger.applyConfiguration(replacePayeeKeys(version, 2, 1));
    assertThat(executeInstruction(0, instruction)).isEqualTo(Outcome.SETTLED);

    Configuration revoked = replacePayeeKeys(version, 2);
    ledger.applyConfiguration(revoked);
    assertThat(executeInstruction(0, instruction)).isEqualTo(Outcome.UNREADABLE_MESSAGE);

    Snapshot stored = ledger.createSnapshot();
    assertThat(readProvenBalance(stored, "1:0")).isEqualTo(102);
    ledger = createLedger(130, 100);
    ledger.restoreSnapshot(stored.toChunks(), stored.getDigest(), revoked);
    assertThat(executeInstruction(0, instruction)).isEqualTo(Outcome.UNREADABLE_MESSAGE);
    assertThat(executeInstruction(0, encodeMessageTransfer(expiresAtMs, 0, 2)))
        .isEqualTo(Outcome.SETTLED);
  }

  @Test
  void ignoresTheRecipientsOfAMessageUnderReleasedVersions() {
    ledger = new SettlementLedger(createGenesis(ProtocolVersion.MESSAGE_RECIPIENTS - 1, 130, 100));
    ledger.applyConfiguration(replacePayeeKeys(ProtocolVersion.MESSAGE_RECIPIENTS - 1, 2));

    assertThat(executeInstruction(0, encodeMessageTransfer(1, 0, 1))).isEqualTo(Outcome.SETTLED);
  }

  @Test
  void ignoresAnAttachmentWithoutAWholeListOfRecipients() {
    ledger = createLedger(130, 1000);
    Bytes instruction = encodeMessageTransfer(Transfer.NO_EXPIRY, 0);

    for (int length = Transfer.HEADER_BYTES; length < instruction.getLength(); length++) {
      assertThat(executeInstruction(0, instruction.slice(0, length))).isEqualTo(Outcome.SETTLED);
    }
    for (int keyLength : List.of(Integer.MIN_VALUE, -1, 72, Integer.MAX_VALUE)) {
      byte[] changed = instruction.toArray();
      ByteBuffer.wrap(changed).putInt(Transfer.HEADER_BYTES + 13, keyLength);
      assertThat(executeInstruction(0, Bytes.wrap(changed))).isEqualTo(Outcome.SETTLED);
    }
  }

  @Test
  void clientsParseEveryInstructionThatMovesMoney() {
    ledger = createLedger(130, 1L << 40);
    MutationFuzzer.assertOnlyThrows(
        DecodeException.class,
        List.of(encodeExpiringTransfer(1), encodeTransfer("0:0", "1:0", 1)),
        instruction -> {
          assertThat(
                  Transfer.isPaymentBy(0, instruction)
                      || executeInstruction(0, instruction) != Outcome.SETTLED)
              .isTrue();
          assertThat(Transfer.parse(instruction).toBytes()).isEqualTo(instruction);
        });
  }

  @Test
  void governanceOpensAndClosesAccountsAndKeepsEveryBalance() {
    executeInstruction(0, encodeTransfer("0:0", "1:0", 30));
    assertThat(executeInstruction(0, encodeTransfer("0:0", "4:499", 1)))
        .isEqualTo(Outcome.UNKNOWN_ACCOUNT);

    ledger.applyConfiguration(replaceMember());
    Snapshot opened = ledger.createSnapshot();

    assertThat(executeInstruction(0, encodeTransfer("0:0", "4:499", 1))).isEqualTo(Outcome.SETTLED);
    assertThat(executeInstruction(0, encodeTransfer("0:0", "1:0", 1)))
        .isEqualTo(Outcome.UNKNOWN_ACCOUNT);
    assertThat(List.of("0:0", "1:0", "4:499"))
        .map(account -> readProvenBalance(ledger.createSnapshot(), account))
        .containsExactly(69L, 130L, 8L);
    assertThat(readProvenBalance(opened, "4:499")).isEqualTo(7);
  }

  @Test
  void aLedgerInItsGenesisStateRestoresTheSnapshotOfALaterConfiguration() {
    Configuration configuration = replaceMember();
    ledger.applyConfiguration(configuration);
    Snapshot stored = ledger.createSnapshot();

    ledger = createLedger(130, 100);
    ledger.restoreSnapshot(stored.toChunks(), stored.getDigest(), configuration);

    stored.toChunks().forEach(ledger.createChunkCheck(stored.getDigest(), configuration));
    assertThat(executeInstruction(4, encodeTransfer("4:0", "0:0", 7))).isEqualTo(Outcome.SETTLED);
    assertThat(executeInstruction(0, encodeTransfer("0:0", "1:0", 1)))
        .isEqualTo(Outcome.UNKNOWN_ACCOUNT);
  }

  @Test
  void snapshotWithAnAlteredBalanceIsNotRestored() {
    Snapshot snapshot = ledger.createSnapshot();
    byte[] chunk = snapshot.toChunks().getFirst().toArray();
    // In either format, this offset is within member 0's balances.
    chunk[200]++;

    assertThatThrownBy(
            () ->
                ledger.restoreSnapshot(
                    List.of(Bytes.wrap(chunk)),
                    snapshot.getDigest(),
                    createConfiguration(130, 100)))
        .hasMessageContaining("expected " + snapshot.getDigest());
    assertThat(ledger.createSnapshot().getDigest()).isEqualTo(snapshot.getDigest());
  }
}
