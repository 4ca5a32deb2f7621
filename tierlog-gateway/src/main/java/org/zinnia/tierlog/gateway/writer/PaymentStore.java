package org.zinnia.tierlog.gateway.writer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.SubmitResult;

/** The member's writer, in this process or another. Thread-safe. */
public interface PaymentStore {
  int MAX_PAYMENTS_PER_CALL = 1000;

  /**
   * Fails with {@link WriterOverloadedException}, and submits nothing, if too many are pending. The
   * records name {@code caller}.
   */
  CompletableFuture<List<SubmitResult>> submitPayments(
      List<? extends KeyedRecord> payments, @Nullable String caller);

  /** Returns the payments of those {@code keys} that the writer knows, once they are saved. */
  CompletableFuture<FoundPayments> findPayments(List<String> keys);

  /** See {@link org.zinnia.tierlog.gateway.payment.PaymentWriter#proveOwnership}. */
  CompletableFuture<Void> proveOwnership();

  /** See {@link org.zinnia.tierlog.gateway.payment.PaymentWriter#checkOwnership}. */
  CompletableFuture<Void> checkOwnership();
}
