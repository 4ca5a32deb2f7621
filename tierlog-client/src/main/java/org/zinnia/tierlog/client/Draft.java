package org.zinnia.tierlog.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.codec.Bytes;

/** Instructions with consecutive identifiers that will share a bundle. */
final class Draft {

  /**
   * Charged for each instruction besides its bytes: about the size of its future and its
   * references.
   */
  private static final int INSTRUCTION_OVERHEAD_BYTES = 128;

  final RetryToken firstToken;

  /** Once the draft is signed, a view of its bundle replaces the copies. */
  volatile List<Bytes> instructions = new ArrayList<>();

  final List<ReceiptFuture> receipts = new ArrayList<>();
  final long openedMs = ClusterAccess.getNowMs();
  int chargedBytes;
  boolean isLingerOver;

  /** The client's term when it accepted the instructions. */
  final long term;

  /** Whether another client may have one of the retry tokens, and see it lose a conflict. */
  boolean hasRecordedToken;

  /** One for each instruction, or none for retries, whose age is unknown. */
  final List<IdentifierOrigin> origins = new ArrayList<>();

  Draft(RetryToken firstToken, long term) {
    this.term = term;
    this.firstToken = firstToken;
  }

  static int getCharge(Bytes instruction) {
    return instruction.getLength() + INSTRUCTION_OVERHEAD_BYTES;
  }

  void appendInstruction(Bytes instruction, ReceiptFuture receipt) {
    instructions.add(instruction);
    receipts.add(receipt);
    chargedBytes += getCharge(instruction);
  }

  /** Returns null unless this draft has the same submission, and that has no result yet. */
  @Nullable CompletableFuture<Receipt> attachRetry(
      RetryToken token, long tokenTerm, Bytes instruction) {
    int index = (int) Math.min(token.id().sequence() - firstToken.id().sequence(), receipts.size());
    return index < receipts.size()
            && firstToken.advanceSequence(index).equals(token)
            && tokenTerm == term
            && instructions.get(index).equals(instruction)
        ? receipts.get(index).attachRetry()
        : null;
  }

  /** The charge for each instruction also keeps a bundle within the limit on their number. */
  boolean canAppend(RetryToken token, long tokenTerm, Bytes instruction, int maxBytes) {
    return firstToken.advanceSequence(instructions.size()).equals(token)
        && tokenTerm == term
        && chargedBytes + getCharge(instruction) <= maxBytes;
  }
}
