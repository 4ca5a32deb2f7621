package org.zinnia.tierlog.protocol.ledger.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.xml.transform.Result;
import org.zinnia.tierlog.application.LongCodec;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.Account;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.AccountRow;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.state.QueryResult;
import org.zinnia.tierlog.protocol.state.StateProof;

/** Proves accounts from {@link ProtocolVersion#APPLICATIONS}, with one proof for each table. */
public record AccountRowsProof(
    StateProof accounts,
    StateProof profiles,
    StateProof reservedAmounts,
    StateProof defaultCurrency)
    implements AccountsProof {
  private static final Query CURRENCY_QUERY = Query.selectAll(LedgerTables.DEFAULT_CURRENCY);

  /** A table's numbers by account index, which are complete up to {@code lastIndex}. */
  private record Column(NavigableMap<Integer, Long> values, int lastIndex) {}

  /** Returns an encoded proof. {@code prover} returns the encoded {@link StateProof} of a query. */
  public static Bytes encodeProof(AccountRange range, Function<Query, Bytes> prover) {
    Encoder encoder = new Encoder();
    writeProofs(
        encoder,
        Stream.of(
                range.createQuery(LedgerTables.ACCOUNTS),
                range.createQuery(LedgerTables.ACCOUNT_PROFILES),
                range.createQuery(LedgerTables.RESERVED_AMOUNTS),
                CURRENCY_QUERY)
            .map(prover));
    return encoder.toBytes();
  }

  private static void writeProofs(Encoder encoder, Stream<Bytes> proofs) {
    encoder.writeExtension(proofs, (out, values) -> values.forEach(out::writeFixedBytes));
  }

  static AccountRowsProof decodeFields(Decoder in) {
    return new AccountRowsProof(
        StateProof.decode(in), StateProof.decode(in), StateProof.decode(in), StateProof.decode(in));
  }

  @Override
  public Result verifyAccounts(AccountRange range, Hash digest) {
    Column amountColumn = verifyColumn(accounts, LedgerTables.ACCOUNTS, range, digest);
    Column profileColumn = verifyColumn(profiles, LedgerTables.ACCOUNT_PROFILES, range, digest);
    Column reservedColumn =
        verifyColumn(reservedAmounts, LedgerTables.RESERVED_AMOUNTS, range, digest);
    List<Row> currencyRows = defaultCurrency.verifyAllRows(CURRENCY_QUERY, digest);
    CurrencyCode defaultCode =
        currencyRows.isEmpty()
            ? null
            : new CurrencyCode((int) LongCodec.decodeValue(currencyRows.getFirst().getValue()));
    int lastIndex =
        Math.min(
            amountColumn.lastIndex, Math.min(profileColumn.lastIndex, reservedColumn.lastIndex));
    List<Account> result = new ArrayList<>();
    for (Map.Entry<Integer, Long> amount :
        amountColumn.values.headMap(lastIndex, true).entrySet()) {
      int index = amount.getKey();
      AccountRow row =
          AccountRow.decodeValues(amount.getValue(), profileColumn.values.getOrDefault(index, 0L));
      long reserved = reservedColumn.values.getOrDefault(index, 0L);
      result.add(
          new Account(
              new AccountId(range.member(), index),
              row.packedCurrency() == AccountRow.DEFAULT_CURRENCY
                  ? defaultCode
                  : new CurrencyCode(row.packedCurrency()),
              row.available() + reserved,
              reserved,
              row.isClosed()));
    }
    return new Result(result, range.selectAfter(lastIndex));
  }

  private static Column verifyColumn(
      StateProof proof, Table table, AccountRange range, Hash digest) {
    QueryResult result = proof.verifyQuery(range.createQuery(table), digest);
    NavigableMap<Integer, Long> values = new TreeMap<>();
    for (Row row : result.rows()) {
      values.put(parseIndex(row.getKey()), LongCodec.decodeValue(row.getValue()));
    }
    Query remainder = result.remainder();
    return new Column(
        values, remainder == null ? range.lastIndex() : parseIndex(remainder.getFirstKey()) - 1);
  }

  private static int parseIndex(byte[] accountKey) {
    return (int) LongCodec.decodeKey(accountKey);
  }

  @Override
  public void encode(Encoder encoder) {
    writeProofs(
        encoder,
        Stream.of(accounts, profiles, reservedAmounts, defaultCurrency).map(StateProof::toBytes));
  }
}
