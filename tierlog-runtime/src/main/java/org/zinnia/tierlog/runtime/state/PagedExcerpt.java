package org.zinnia.tierlog.runtime.state;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.merkle.MerkleHasher;
import org.zinnia.tierlog.protocol.state.PageProof;
import org.zinnia.tierlog.protocol.state.RowPage;
import org.zinnia.tierlog.protocol.state.StateProof;

/** A {@link StateExcerpt} of a {@link PagedSnapshot}. */
final class PagedExcerpt implements StateExcerpt {
  /** A subtree of the trie, in which {@code pageCount} pages are not pruned. */
  private record Node(
      Hash hash, int pageCount, @Nullable RowPage page, @Nullable Node left, @Nullable Node right) {
    static Node createBranch(Hash hash, Node left, Node right) {
      return new Node(hash, left.pageCount + right.pageCount, null, left, right);
    }
  }

  private final Node root;
  private final List<RowPage> pages;

  private PagedExcerpt(Node root, List<RowPage> pages) {
    this.root = root;
    this.pages = pages;
  }

  static PagedExcerpt loadRange(List<Bytes> chunks, Hash expectedDigest, Query range) {
    byte[] firstStem = RowPage.createStem(range.getTable(), range.getFirstKey());
    byte[] lastStem = RowPage.createStem(range.getTable(), range.getLastKey());
    int firstIndex =
        findFloorIndex(
            chunks.size(),
            index -> decodeChunk(chunks.get(index), expectedDigest).getPages().getFirst(),
            firstStem);
    Node root = new Node(expectedDigest, 0, null, null, null);
    List<RowPage> pages = new ArrayList<>();
    for (Bytes chunk : chunks.subList(firstIndex, chunks.size())) {
      PageProof proof = decodeChunk(chunk, expectedDigest);
      pages.addAll(proof.getPages());
      root = mergeNodes(root, readNode(new Decoder(chunk), proof.getPages().iterator()));
      if (pages.getLast().compareStem(lastStem) >= 0) {
        break;
      }
    }
    return new PagedExcerpt(root, pages);
  }

  @Override
  public Bytes proveQuery(Query query) {
    byte[] firstStem = RowPage.createStem(query.getTable(), query.getFirstKey());
    byte[] lastStem = RowPage.createStem(query.getTable(), query.getLastKey());
    int firstIndex = findFloorIndex(pages.size(), pages::get, firstStem);
    int lastIndex = firstIndex;
    while (lastIndex < pages.size() - 1 && pages.get(lastIndex).compareStem(lastStem) < 0) {
      lastIndex++;
    }
    Encoder encoder = new Encoder();
    writeNode(encoder, root, firstIndex, lastIndex);
    return encoder.toBytes();
  }

  /** Returns the index of the last page whose stem is at most {@code stem}, or 0. */
  private static int findFloorIndex(int count, IntFunction<RowPage> pageLoader, byte[] stem) {
    int low = 0;
    int high = count - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (pageLoader.apply(middle).compareStem(stem) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private static PageProof decodeChunk(Bytes chunk, Hash expectedDigest) {
    return (PageProof) ChunkVerifier.decodeChunk(chunk, expectedDigest);
  }

  /** Reads a subtree of a valid proof, whose decoded pages follow in {@code decodedPages}. */
  private static Node readNode(Decoder decoder, Iterator<RowPage> decodedPages) {
    return switch (decoder.readByte()) {
      case StateProof.BRANCH_TAG -> {
        Node left = readNode(decoder, decodedPages);
        Node right = readNode(decoder, decodedPages);
        yield Node.createBranch(MerkleHasher.hashNode(left.hash(), right.hash()), left, right);
      }
      case StateProof.LEAF_TAG -> {
        var _ = decoder.readBytes(Integer.MAX_VALUE);
        RowPage page = decodedPages.next();
        yield new Node(page.freeze(), 1, page, null, null);
      }
      default -> new Node(Hash.decode(decoder), 0, null, null, null);
    };
  }

  /** Both stand for the same subtree, and have no page in common. */
  private static Node mergeNodes(Node first, Node second) {
    if (first.pageCount() == 0 || second.pageCount() == 0) {
      return first.pageCount() == 0 ? second : first;
    }
    return Node.createBranch(
        first.hash(),
        mergeNodes(Objects.requireNonNull(first.left()), Objects.requireNonNull(second.left())),
        mergeNodes(Objects.requireNonNull(first.right()), Objects.requireNonNull(second.right())));
  }

  /** Prunes all but the pages from {@code firstIndex} to {@code lastIndex} of {@code node}. */
  private static void writeNode(Encoder encoder, Node node, int firstIndex, int lastIndex) {
    if (Math.max(firstIndex, 0) > Math.min(lastIndex, node.pageCount() - 1)) {
      encoder.writeByte(StateProof.PRUNED_TAG).write(node.hash());
    } else if (node.page() != null) {
      encoder.writeByte(StateProof.LEAF_TAG).writeBytes(node.page().toBytes());
    } else {
      Node left = Objects.requireNonNull(node.left());
      encoder.writeByte(StateProof.BRANCH_TAG);
      writeNode(encoder, left, firstIndex, lastIndex);
      writeNode(
          encoder,
          Objects.requireNonNull(node.right()),
          firstIndex - left.pageCount(),
          lastIndex - left.pageCount());
    }
  }
}
