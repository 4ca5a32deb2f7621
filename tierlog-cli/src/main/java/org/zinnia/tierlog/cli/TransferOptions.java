package org.zinnia.tierlog.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.Times;
import org.zinnia.tierlog.client.attachment.RecordCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin with the options that describe one transfer, or another instruction of the ledger. */
final class TransferOptions {
  @Option(
      names = "--from",
      paramLabel = "M:ACCOUNT",
      description = "The payer's account, such as 3:0.")
  @Nullable String payer;

  @Option(names = "--to", paramLabel = "M:ACCOUNT", description = "The payee's account.")
  @Nullable String payee;

  @Option(names = "--amount", paramLabel = "N", description = "The amount, in minor units.")
  @Nullable Long amount;

  @Option(
      names = "--attachment",
      paramLabel = "FILE",
      description = "Bytes to attach to the transfer, encrypted for the payer and the payee.")
  @Nullable Path attachmentFile;

  @Option(
      names = "--public-attachment",
      description = "Let every member, and whoever gets the receipt, read the --attachment.")
  boolean isAttachmentPublic;

  @Option(
      names = "--expires-at",
      paramLabel = "TIME",
      description = "The ISO 8601 time after which the transfer cannot settle.")
  @Nullable String expiry;

  @Mixin LedgerOptions ledgerOptions = new LedgerOptions();

  boolean isEmpty() {
    return ledgerOptions.isEmpty()
        && payer == null
        && payee == null
        && amount == null
        && attachmentFile == null
        && !isAttachmentPublic
        && expiry == null;
  }

  /** Returns a {@link Transfer} or a {@link LedgerInstruction}. */
  Encodable createInstruction(int member) throws IOException {
    long expiresAtMs =
        expiry == null ? Transfer.NO_EXPIRY : Times.parseTimeMs("--expires-at", expiry);
    if (ledgerOptions.isEmpty()) {
      return createTransfer(member, expiresAtMs);
    }
    Checks.checkArgument(
        payer == null && payee == null && attachmentFile == null,
        "--from, --to and --attachment describe a plain transfer in the default currency; use --leg for any other");
    return ledgerOptions.createInstruction(amount, expiresAtMs);
  }

  private Transfer createTransfer(int member, long expiresAtMs) throws IOException {
    if (payer == null || payee == null || amount == null) {
      throw new IllegalArgumentException(
          "expected --from, --to and --amount, or instruction files");
    }
    Bytes attachment =
        attachmentFile == null ? Bytes.EMPTY : InstructionFiles.readFile(attachmentFile);
    Checks.checkRange(
        "--attachment size in bytes",
        attachment.getLength(),
        0,
        isAttachmentPublic ? Transfer.MAX_ATTACHMENT_BYTES : Payment.MAX_ATTACHMENT_BYTES);
    AccountId payerAccount = AccountId.parse(payer);
    Checks.checkArgument(
        payerAccount.member() == member,
        "--from is %s, expected an account of --member %d",
        payer,
        member);
    return new Transfer(payerAccount, AccountId.parse(payee), amount, attachment, expiresAtMs);
  }

  /**
   * Returns {@code instruction} as it is signed in {@code configuration}. Under an earlier protocol
   * version, the payee's gateway may be unable to decrypt an attachment.
   */
  Bytes encodeInstruction(Encodable instruction, Configuration configuration) {
    return instruction instanceof Transfer transfer
            && !transfer.attachment().isEmpty()
            && !isAttachmentPublic
            && configuration.version() >= ProtocolVersion.ENCRYPTED_RECORDS
        ? new RecordCipher(List.of()).encryptAttachment(transfer, configuration).toBytes()
        : instruction.toBytes();
  }

  /** Refuses an instruction that cannot take effect in the latest of {@code epochs}. */
  static void checkInstruction(Encodable instruction, EpochChain epochs) {
    Configuration configuration = epochs.getLatestEpoch().getConfiguration();
    if (!(instruction instanceof Transfer transfer)) {
      Checks.checkArgument(
          configuration.version() >= ProtocolVersion.APPLICATIONS,
          "this instruction needs protocol version %d, but the cluster has version %d",
          ProtocolVersion.APPLICATIONS,
          configuration.version());
      return;
    }
    transfer.payer().checkExists(epochs);
    transfer.payee().checkExists(epochs);
    Checks.checkArgument(
        transfer.expiresAtMs() == Transfer.NO_EXPIRY
            || configuration.version() >= ProtocolVersion.TRANSFER_EXPIRY,
        "--expires-at needs protocol version %d, but the cluster has version %d",
        ProtocolVersion.TRANSFER_EXPIRY,
        configuration.version());
  }
}
