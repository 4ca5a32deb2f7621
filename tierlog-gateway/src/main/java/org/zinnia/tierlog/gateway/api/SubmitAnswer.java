package org.zinnia.tierlog.gateway.api;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.gateway.payment.SubmitResult;

/**
 * What a caller learns of one submitted instruction.
 *
 * @param outcome null unless the caller has waited for it, the log holds this instruction and its
 *     outcome is not pruned
 * @param term that of the index, if this is a reservation in the log
 */
public record SubmitAnswer(
    SubmitResult result, @Nullable OutcomeCode outcome, @Nullable Long term) {}
