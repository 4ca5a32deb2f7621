package org.zinnia.tierlog.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * What {@code verify} says of one receipt. An invalid one has only a cause, since nothing that it
 * claims is established.
 *
 * @param savedBy the time of the receipt's checkpoint, which may be later than the instruction's
 *     block
 * @param time the time of that block; null, like {@code outcome}, unless the receipt proves it
 * @param unprovenOutcomeCause present if the file claims an outcome that it does not prove
 */
record ReceiptResult(
    String receipt,
    boolean valid,
    @Nullable String cause,
    @Nullable String id,
    @Nullable Long index,
    @Nullable String payloadSha256,
    @Nullable TransferFields transfer,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable InstructionFields instruction,
    @Nullable String savedBy,
    @Nullable String time,
    @Nullable String outcome,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String unprovenOutcomeCause) {
  record TransferFields(String payer, String payee, long amount) {}

  static ReceiptResult createValid(Path file, Receipt receipt, boolean isOfLedger) {
    SingleTransfer single = isOfLedger ? SingleTransfer.tryParse(receipt.getInstruction()) : null;
    Transfer header =
        single == null || (single.currency() != null && single.agents() == null)
            ? null
            : single.transfer();
    LedgerInstruction instruction =
        isOfLedger ? LedgerInstruction.tryParse(receipt.getInstruction()) : null;
    return new ReceiptResult(
        file.toString(),
        true,
        null,
        receipt.getId().toString(),
        receipt.getIndex(),
        Hash.compute(receipt.getInstruction()).toHex(),
        header == null
            ? null
            : new TransferFields(
                header.payer().toString(), header.payee().toString(), header.amount()),
        instruction == null
            ? (isOfLedger ? null : InstructionFields.OF_JAR)
            : InstructionFields.create(instruction, receipt.getId().member()),
        Instant.ofEpochMilli(receipt.getCheckpoint().timestampMs()).toString(),
        receipt
            .getBlock()
            .map(block -> Instant.ofEpochMilli(block.timestampMs()).toString())
            .orElse(null),
        receipt.getOutcomeCode().map(OutcomeCode::name).orElse(null),
        receipt.getUnprovenOutcomeCause().orElse(null));
  }

  static ReceiptResult createInvalid(Path file, @Nullable String cause) {
    return new ReceiptResult(
        file.toString(), false, cause, null, null, null, null, null, null, null, null, null);
  }

  String formatText() {
    if (!valid) {
      return receipt + ": INVALID: " + cause;
    }
    return "%s: valid: %s is saved at index %d, SHA-256 %s; %s, %s, outcome %s"
        .formatted(
            receipt,
            id,
            index,
            payloadSha256,
            formatInstruction(),
            time == null ? "by " + savedBy : "at " + time,
            formatOutcome());
  }

  private String formatOutcome() {
    if (outcome != null) {
      return outcome;
    }
    return unprovenOutcomeCause == null ? "NOT PROVEN" : "NOT PROVEN: " + unprovenOutcomeCause;
  }

  private String formatInstruction() {
    if (transfer != null && instruction == null) {
      return "%d from %s to %s".formatted(transfer.amount(), transfer.payer(), transfer.payee());
    }
    return instruction == null ? "not a transfer" : instruction.formatText();
  }
}
