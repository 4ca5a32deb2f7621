package org.zinnia.tierlog.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.execution.StateMachine;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.ChunkList;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AccountRange;
import org.zinnia.tierlog.protocol.ledger.BalancePage;
import org.zinnia.tierlog.protocol.ledger.proof.BalancePageProof;

/**
 * The balances at one height. Its serialisation is the concatenated pages, in chunks of whole
 * pages.
 */
record LedgerSnapshot(AccountLayout layout, PageTree tree, long changedBytes)
    implements StateMachine.Snapshot {
  /** Makes a chunk about 1 MiB. */
  private static final int CHUNK_PAGES = 500;

  /**
   * Reads the pages of {@link #toChunks}. Only their digest shows that they are this ledger's.
   *
   * @throws DecodeException if a chunk is malformed
   */
  static byte[][] parsePages(List<Bytes> chunks) {
    List<byte[]> pages = new ArrayList<>();
    for (Bytes chunk : chunks) {
      pages.addAll(
          Decoder.decodeAll(chunk, in -> in.readList(CHUNK_PAGES, LedgerSnapshot::readPage)));
    }
    return pages.toArray(byte[][]::new);
  }

  private static byte[] readPage(Decoder decoder) {
    int start = decoder.getOffset();
    BalancePage.decode(decoder);
    return decoder.sliceFrom(start).toArray();
  }

  @Override
  public Hash getDigest() {
    return tree.getRoot();
  }

  @Override
  public long getChangedBytes() {
    return changedBytes;
  }

  @Override
  public Bytes proveRows(Query query) {
    throw new IllegalArgumentException(
        "the certified state has no tables before protocol version "
            + ProtocolVersion.APPLICATIONS);
  }

  /** Returns an encoded {@link BalancePageProof}. */
  Bytes proveAccounts(AccountRange range) {
    AccountId account = new AccountId(range.member(), range.firstIndex());
    int page = layout.findPage(account.member(), account.index());
    Checks.checkArgument(page != AccountLayout.NO_PAGE, "the ledger has no account %s", account);
    return new BalancePageProof(
            Decoder.decodeAll(tree.getPage(page), BalancePage::decode),
            tree.proveLeaf(page, tree.getPageCount()))
        .toBytes();
  }

  @Override
  public List<Bytes> toChunks() {
    return new ChunkList(
        IntStream.range(0, Math.ceilDiv(tree.getPageCount(), CHUNK_PAGES))
            .map(index -> computeChunkBytes(listPages(index))),
        index -> {
          List<Bytes> pages = listPages(index);
          return new Encoder(computeChunkBytes(pages))
              .writeList(pages, Encoder::writeFixedBytes)
              .toBytes();
        });
  }

  private List<Bytes> listPages(int chunkIndex) {
    int start = chunkIndex * CHUNK_PAGES;
    return IntStream.range(start, Math.min(start + CHUNK_PAGES, tree.getPageCount()))
        .mapToObj(tree::getPage)
        .toList();
  }

  private static int computeChunkBytes(List<Bytes> pages) {
    return Integer.BYTES + pages.stream().mapToInt(Bytes::getLength).sum();
  }
}
