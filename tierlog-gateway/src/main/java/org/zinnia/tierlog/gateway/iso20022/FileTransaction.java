package org.zinnia.tierlog.gateway.iso20022;

import com.prowidesoftware.swift.model.mx.dic.PaymentIdentification7;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.payment.Payment;

/**
 * One transaction of a pacs.008. Exactly one of {@code payment} and {@code rejection} is present.
 *
 * @param position counts from 1
 * @param key null if it is invalid, or an earlier transaction of the file has it
 */
public record FileTransaction(
    int position,
    PaymentIdentification7 identification,
    @Nullable String key,
    @Nullable Payment payment,
    @Nullable Rejection rejection) {
  FileTransaction withRejection(Rejection cause) {
    return new FileTransaction(position, identification, null, null, cause);
  }

  /** Returns the size of the parts whose length the caller chose. */
  int countBytes() {
    int textBytes =
        Stream.of(
                identification.getInstrId(),
                identification.getEndToEndId(),
                identification.getTxId(),
                identification.getUETR(),
                identification.getClrSysRef(),
                rejection == null ? null : rejection.getMessage())
            .filter(Objects::nonNull)
            .mapToInt(String::length)
            .sum();
    return textBytes + (payment == null ? 0 : payment.transfer().attachment().getLength());
  }
}
