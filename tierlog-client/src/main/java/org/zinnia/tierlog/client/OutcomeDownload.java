package org.zinnia.tierlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.log.BlockCodes;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.StateSummary;
import org.zinnia.tierlog.protocol.proof.BlockBounds;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import org.zinnia.tierlog.protocol.proof.OutcomePages;
import org.zinnia.tierlog.protocol.proof.OutcomeProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/**
 * Joins the {@link OutcomePages} of the block that ordered {@code index}, and verifies them.
 *
 * @param boundsQuery proves that block's size, so that a liar cannot send pages without end
 * @param pageQuery asks for the page at an offset
 */
record OutcomeDownload(
    long index,
    Supplier<CompletableFuture<BlockBounds>> boundsQuery,
    IntFunction<CompletableFuture<StateResponse>> pageQuery) {
  /** Continues from the first page, whose order certificate the caller has verified. */
  CompletableFuture<OutcomeProof> completeProof(StateResponse firstPage) {
    BlockOutcomesProof partial = decodeProof(firstPage);
    Bytes firstCodes = partial.outcomes().codes();
    CompletableFuture<Bytes> allCodes =
        firstPage.getHasMoreCodes()
            ? boundsQuery
                .get()
                .thenCompose(
                    bounds ->
                        appendPages(
                            new Encoder(), firstCodes, bounds.endIndex() - bounds.firstIndex()))
            : CompletableFuture.completedFuture(firstCodes);
    return allCodes.thenApply(
        codes -> {
          OutcomeProof proof =
              new OutcomeProof(
                  WireBytes.decodeField(firstPage.getOrderCertificate(), OrderCertificate::decode),
                  WireBytes.decodeField(firstPage.getStateSummary(), StateSummary::decode),
                  new BlockOutcomesProof(
                      new BlockCodes(partial.outcomes().firstIndex(), codes), partial.path()));
          proof.verifyOutcome(index);
          return proof;
        });
  }

  private CompletableFuture<Bytes> appendPages(Encoder codes, Bytes page, long codeCount) {
    long expectedCount = Math.min(OutcomePages.CODES_PER_PAGE, codeCount - codes.getLength());
    InvalidProofException.checkProof(
        page.getLength() == expectedCount,
        "a page has %d outcomes, expected %d",
        page.getLength(),
        expectedCount);
    codes.writeFixedBytes(page);
    return codes.getLength() == codeCount
        ? CompletableFuture.completedFuture(codes.toBytes())
        : pageQuery
            .apply(codes.getLength())
            .thenCompose(
                next -> appendPages(codes, decodeProof(next).outcomes().codes(), codeCount));
  }

  private static BlockOutcomesProof decodeProof(StateResponse page) {
    return WireBytes.decodeField(page.getProof(), BlockOutcomesProof::decode);
  }
}
