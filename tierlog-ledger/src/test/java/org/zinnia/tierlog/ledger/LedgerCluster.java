package org.zinnia.tierlog.ledger;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.BlstScheme;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.ledger.proof.AccountsProof;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;

/** Four members with real keys and equal accounts, and the bundles that they sign. */
public final class LedgerCluster {
  public static final int MEMBER_COUNT = 4;

  private static final Crypto CRYPTO = new Crypto(new BlstScheme(), new NativeEd25519Scheme());
  private static final List<Signer> CLIENT_KEYS =
      IntStream.range(0, MEMBER_COUNT)
          .mapToObj(id -> CRYPTO.ed25519().createSigner(createSecret(id)))
          .toList();

  private final Epoch epoch;

  public LedgerCluster(int accountsPerMember, long openingBalance) {
    this(accountsPerMember, openingBalance, ApplicationSpec.DEFAULT);
  }

  public LedgerCluster(int accountsPerMember, long openingBalance, ApplicationSpec application) {
    this(accountsPerMember, openingBalance, application, ProtocolVersion.LATEST);
  }

  public LedgerCluster(
      int accountsPerMember,
      long openingBalance,
      ApplicationSpec application,
      int protocolVersion) {
    List<Member> members =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(id -> createMember(id, accountsPerMember, openingBalance))
            .toList();
    epoch =
        Epoch.createFirst(
            new Genesis(
                    "test", Hash.ZERO, 1, Parameters.derive(100, 2, 1), members, protocolVersion)
                .withApplication(application),
            CRYPTO);
  }

  private static Bytes createSecret(int member) {
    return Hash.compute(new Encoder().writeInt(member).toBytes()).toBytes();
  }

  private static Member createMember(int id, int accountCount, long openingBalance) {
    Bytes clientKey = CLIENT_KEYS.get(id).getPublicKey();
    return new Member(
        "bank-" + id,
        "east",
        new Address("127.0.0.1", 1000 + id),
        new Address("127.0.0.1", 2000 + id),
        CRYPTO.bls().createSigner(createSecret(id)).getPublicKey(),
        CRYPTO.bls().provePossession(createSecret(id)),
        clientKey,
        Bytes.EMPTY,
        List.of(clientKey),
        accountCount,
        openingBalance);
  }

  public static Signer getClientKey(int member) {
    return CLIENT_KEYS.get(member);
  }

  /** Encodes a transfer between accounts given as {@code member:index}. */
  public static Bytes encodeTransfer(String payer, String payee, long amount) {
    return new Transfer(AccountId.parse(payer), AccountId.parse(payee), amount, Bytes.EMPTY)
        .toBytes();
  }

  /** Reads a balance, and fails unless its proof leads to the snapshot's digest. */
  public static long readProvenBalance(StateMachine.Snapshot snapshot, String account) {
    AccountRange range = AccountRange.selectAccount(AccountId.parse(account));
    List<Account> accounts =
        Decoder.decodeAll(SettlementLedger.proveAccounts(snapshot, range), AccountsProof::decode)
            .verifyAccounts(range, snapshot.getDigest())
            .accounts();
    Checks.checkArgument(!accounts.isEmpty(), "the ledger has no account %s", account);
    return accounts.getFirst().balance();
  }

  public Epoch getEpoch() {
    return epoch;
  }

  public Genesis getGenesis() {
    return epoch.getGenesis();
  }

  /** Signs a bundle of the member's stream 0. */
  public Bundle signBundle(int member, long firstSequence, Bytes... instructions) {
    return signBundle(
        new StreamId(member, 0), firstSequence, List.of(instructions), getClientKey(member));
  }

  public Bundle signBundle(
      StreamId stream, long firstSequence, List<Bytes> instructions, Signer key) {
    BundleHeader header = Bundle.createHeader(epoch, stream, firstSequence, instructions);
    return Bundle.assemble(
        header, 0, key.sign(header.createMessage(epoch.getClusterId())), instructions);
  }
}
