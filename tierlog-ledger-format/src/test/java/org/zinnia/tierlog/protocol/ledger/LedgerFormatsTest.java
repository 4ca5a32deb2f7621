package org.zinnia.tierlog.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.ledger.proof.BalancePageProof;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;

class LedgerFormatsTest {
  private static final AccountId PAYER = new AccountId(1, 2);
  private static final AccountId PAYEE = new AccountId(3, 4);

  @Test
  void transferHasTheDocumentedLayout() {
    assertThat(new Transfer(PAYER, PAYEE, 5, Bytes.parseHex("abcd")).toBytes().toHex())
        .isEqualTo(
            "01" + "00000001" + "00000002" + "00000003" + "00000004" + "0000000000000005" + "abcd");
  }

  @ParameterizedTest
  @ValueSource(ints = {Transfer.HEADER_BYTES, 128, 400, Limits.MAX_INSTRUCTION_BYTES})
  void transferCanHaveAnyTotalSize(int size) {
    Transfer transfer =
        new Transfer(PAYER, PAYEE, 5, Bytes.wrap(new byte[size - Transfer.HEADER_BYTES]));

    assertThat(transfer.toBytes().getLength()).isEqualTo(size);
    assertThat(Transfer.parse(transfer.toBytes())).isEqualTo(transfer);
  }

  @Test
  void invalidTransfersAreRejectedWithTheCause() {
    Bytes valid = new Transfer(PAYER, PAYEE, 5, Bytes.EMPTY).toBytes();
    Bytes oversized = Bytes.wrap(new byte[Transfer.MAX_ATTACHMENT_BYTES + 1]);

    assertThatThrownBy(() -> new Transfer(PAYER, PAYEE, 0, Bytes.EMPTY))
        .hasMessageContaining("amount is 0");
    assertThatThrownBy(() -> new Transfer(PAYER, PAYEE, 1, oversized))
        .hasMessageContaining("attachment size");
    assertThatThrownBy(() -> Transfer.parse(valid.slice(0, 24)))
        .isInstanceOf(DecodeException.class);
    assertThatThrownBy(() -> Transfer.parse(Bytes.parseHex("03")))
        .hasMessageContaining("version is 3");
  }

  @Test
  void accountIdParsesItsOwnText() {
    assertThat(AccountId.parse(PAYEE.toString())).isEqualTo(PAYEE);
    assertThatThrownBy(() -> AccountId.parse("3/4")).hasMessageContaining("expected member:index");
  }

  @Test
  void outcomeCodesAreStable() {
    assertThat(IntStream.range(0, 8).mapToObj(code -> Outcome.fromCode((byte) code).name()))
        .containsExactly(
            "SETTLED",
            "MALFORMED",
            "NOT_PAYER_MEMBER",
            "UNKNOWN_ACCOUNT",
            "INSUFFICIENT_FUNDS",
            "BALANCE_OVERFLOW",
            "EXPIRED",
            "UNREADABLE_MESSAGE");
    assertThat(IntStream.rangeClosed(16, 30).mapToObj(code -> Outcome.fromCode((byte) code).name()))
        .containsExactly(
            "OPENED",
            "CLOSED",
            "RESERVED",
            "VOIDED",
            "ACCOUNT_CLOSED",
            "CURRENCY_MISMATCH",
            "UNKNOWN_CURRENCY",
            "NOT_ACCOUNT_OWNER",
            "ACCOUNT_EXISTS",
            "ACCOUNT_NOT_EMPTY",
            "NOT_ISSUER",
            "UNKNOWN_RESERVATION",
            "RESERVATION_MISMATCH",
            "NOT_PARTY",
            "LIMIT_EXCEEDED");
    assertThat(Outcome.fromCode((byte) OutcomeCode.APPLICATION_ERROR.code()))
        .isEqualTo(Outcome.APPLICATION_ERROR);
    assertThat(Outcome.values())
        .allSatisfy(outcome -> assertThat(Outcome.fromCode(outcome.getCode())).isEqualTo(outcome));
    assertThatThrownBy(() -> Outcome.fromCode((byte) 8)).hasMessageContaining("outcome code is 8");
  }

  @Test
  void outcomeLeafBindsItsIndexes() {
    BlockCodes outcomes = new BlockCodes(10, Bytes.parseHex("0004"));

    assertThat(new BlockOutcomes(outcomes.firstIndex(), outcomes.codes()).getOutcome(11))
        .isEqualTo(Outcome.INSUFFICIENT_FUNDS);
    assertThatThrownBy(
            () -> new BlockOutcomes(outcomes.firstIndex(), outcomes.codes()).getOutcome(12))
        .hasMessageContaining("index is 12");
    assertThat(outcomes.computeLeafHash())
        .isNotEqualTo(new BlockCodes(11, outcomes.codes()).computeLeafHash());
  }

  @Test
  void balanceLeafBindsItsAccounts() {
    BalancePage page = new BalancePage(new AccountId(1, 64), List.of(7L, 8L));

    assertThat(page.getBalance(new AccountId(1, 65))).isEqualTo(8);
    assertThat(List.of(new AccountId(1, 63), new AccountId(1, 66), new AccountId(2, 64)))
        .noneMatch(page::containsAccount);
    assertThat(page.computeLeafHash())
        .isNotEqualTo(new BalancePage(new AccountId(2, 64), page.balances()).computeLeafHash());
  }

  @Test
  void aBalancePageProofDecodesCanonicallyOrNotAtAll() {
    BalancePage page = new BalancePage(new AccountId(1, 0), List.of(5L, 0L, 7L));
    MerkleProof path =
        new MerkleProof(2, 4, List.of(SigningCluster.createHash(1), SigningCluster.createHash(2)));

    MutationFuzzer.assertDecoderIsTotal(
        List.of(new BalancePageProof(page, path)), BalancePageProof::decode);
  }
}
