package org.zinnia.tierlog.cli;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.CorruptedLane;
import org.zinnia.tierlog.client.EpochChainFile;
import org.zinnia.tierlog.client.EvidenceFile;
import org.zinnia.tierlog.client.ProofFile;
import org.zinnia.tierlog.client.QueryFile;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.client.ReceiptVerifier;
import org.zinnia.tierlog.client.attachment.AttachmentCipher;
import org.zinnia.tierlog.client.attachment.RecordCipher;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.gateway.iso20022.MessageCheck;
import org.zinnia.tierlog.gateway.iso20022.StoredMessage;
import org.zinnia.tierlog.gateway.payment.GatewayRecord;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.ledger.AgentHistory;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.ledger.SingleTransfer;
import org.zinnia.tierlog.protocol.proof.ApplicationHistory;
import org.zinnia.tierlog.protocol.proof.InvalidProofException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks receipts and evidence against a genesis. It opens no connection. */
@Command(
    name = "verify",
    sortOptions = false,
    description =
        "Verify receipts, query proofs and evidence offline, from the genesis file alone.")
final class VerifyCommand implements Callable<Integer> {

  record EvidenceResult(
      String file, boolean valid, @Nullable String cause, @Nullable CorruptedLane corruptedLane) {}

  record Report(
      boolean valid,
      List<ReceiptResult> receipts,
      List<EvidenceResult> evidence,
      List<QueryFileResult> queries) {}

  @Mixin GenesisOptions cluster = new GenesisOptions();
  @Mixin Output output = new Output();

  @Option(
      names = "--instruction",
      paramLabel = "FILE",
      description = "Also require the receipt to be of exactly these bytes.")
  @Nullable Path instructionFile;

  @Option(
      names = "--message",
      paramLabel = "FILE",
      description = "Also require the receipt to be of a payment with exactly this attachment.")
  @Nullable Path messageFile;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description =
          "The payer's or the payee's decryption key, or a client key beside it, for an encrypted --message.")
  @Nullable Path keyFile;

  @Option(
      names = "--check-agents",
      description =
          "Also require the --message to be a valid pacs.008 whose agents had the payment's accounts.")
  boolean checksAgents;

  @Option(
      names = "--epochs",
      paramLabel = "FILE",
      description = "The epoch chain for receipts that lack it (default: the one beside each).")
  @Nullable Path chainFile;

  @Option(
      names = "--export",
      paramLabel = "DIR",
      description = "Write a self-contained copy of each valid receipt there.")
  @Nullable Path exportDirectory;

  private final Map<Path, EpochChainFile> chains = new HashMap<>();

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "Receipt, query proof or evidence files.")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Genesis genesis = cluster.readGenesis();
    ReceiptVerifier verifier = new ReceiptVerifier(genesis, Crypto.createNative());
    // A pattern for a directory of receipts also matches their chain.
    Path chainName = EpochChainFile.resolvePath(Path.of(""), genesis.computeClusterId());
    List<Path> proofFiles = files.stream().filter(file -> !file.endsWith(chainName)).toList();
    Checks.checkArgument(
        !proofFiles.isEmpty(), "%s is an epoch chain, expected a receipt", chainName);
    Checks.checkArgument(!checksAgents || messageFile != null, "--check-agents needs --message");
    Bytes expected = instructionFile == null ? null : InstructionFiles.readFile(instructionFile);

    List<ReceiptResult> results = new ArrayList<>();
    List<EvidenceResult> evidence = new ArrayList<>();
    List<QueryFileResult> queries = new ArrayList<>();
    for (Path file : proofFiles) {
      switch (ProofFile.read(file)) {
        case ReceiptFile content ->
            results.add(verifyReceipt(verifier, file, expandReceipt(file, content), expected));
        case QueryFile content -> {
          Checks.checkArgument(
              expected == null && messageFile == null,
              "%s answers a query, but --instruction and --message need a receipt",
              file);
          queries.add(QueryFileResult.verifyFile(verifier, file, content));
        }
        case EvidenceFile content -> {
          Checks.checkArgument(
              expected == null && messageFile == null,
              "%s is evidence, but --instruction and --message need a receipt",
              file);
          evidence.add(verifyEvidence(verifier, file, content));
        }
      }
    }
    boolean isValid =
        results.stream().allMatch(ReceiptResult::valid)
            && evidence.stream().allMatch(EvidenceResult::valid)
            && queries.stream().allMatch(QueryFileResult::valid);
    output.printResult(
        new Report(isValid, results, evidence, queries),
        () ->
            Streams.concat(
                    results.stream().map(ReceiptResult::formatText),
                    evidence.stream().map(VerifyCommand::formatEvidence),
                    queries.stream().map(QueryFileResult::formatText))
                .collect(Collectors.joining("\n")));
    return isValid ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private ReceiptFile expandReceipt(Path file, ReceiptFile content) throws IOException {
    Path path =
        chainFile != null
            ? chainFile
            : EpochChainFile.resolvePath(file.resolveSibling(""), content.clusterId());
    return chains.computeIfAbsent(path, EpochChainFile::new).expandReceipt(content);
  }

  private ReceiptResult verifyReceipt(
      ReceiptVerifier verifier, Path file, ReceiptFile content, @Nullable Bytes expected)
      throws IOException {
    try {
      Receipt receipt = verifier.verifyReceipt(content);
      InvalidProofException.checkProof(
          expected == null || expected.equals(receipt.getInstruction()),
          "the receipt is of other bytes than the --instruction file");
      ApplicationHistory history =
          new ApplicationHistory(verifier.getEpoch(0).getGenesis(), content.epochBoundaries());
      if (messageFile != null) {
        checkMessage(receipt, messageFile, history);
      }
      if (exportDirectory != null) {
        new ReceiptWriter(verifier)
            .addToDirectory(
                Files.createDirectories(exportDirectory), "", receipt, /* isSelfContained= */ true);
      }
      return ReceiptResult.createValid(file, receipt, history.isLedgerIndex(receipt.getIndex()));
    } catch (InvalidProofException e) {
      return ReceiptResult.createInvalid(file, e.getMessage());
    }
  }

  private void checkMessage(Receipt receipt, Path file, ApplicationHistory history)
      throws IOException {
    Bytes instruction =
        new RecordCipher(readSecrets())
            .decryptRecord(receipt.getInstruction())
            .orElseThrow(VerifyCommand::createMissingKeyError)
            .instruction();
    Payment payment = GatewayRecord.parse(instruction).map(GatewayRecord::payment).orElse(null);
    SingleTransfer single = SingleTransfer.tryParse(instruction);
    Bytes message = single == null ? null : findAttachment(single, payment, file).orElse(null);
    if (single == null || message == null) {
      throw new InvalidProofException(
          "the receipt is not of a payment with the --message file attached");
    }
    String defaultCurrency = history.findDefaultCurrency();
    MessageCheck check =
        MessageCheck.checkAttachment(
            single,
            receipt
                .getOutcomeCode()
                .filter(_ -> history.isLedgerIndex(receipt.getIndex()))
                .map(code -> Outcome.fromCode((byte) code.code()))
                .orElse(null),
            message,
            new AgentHistory(history).findDirectory(receipt.getIndex()),
            defaultCurrency == null ? null : CurrencyCode.parse(defaultCurrency));
    InvalidProofException.checkProof(
        check != MessageCheck.DISAGREES,
        "the attached pacs.008 is ambiguous, or has another amount, currency or bank than the payment");
    InvalidProofException.checkProof(
        check == MessageCheck.AGREES || !checksAgents,
        "the attachment is not a valid pacs.008, or the receipt does not prove that its agents had the payment's accounts");
    if (check == MessageCheck.AMOUNT_ONLY) {
      output.printProgress(
          "The message's amount agrees, but it is invalid or its %s are NOT CHECKED."
              .formatted(
                  single.currency() == null && defaultCurrency == null
                      ? "banks and currency"
                      : "banks"));
    }
  }

  /**
   * Returns the attachment if {@code file} matches it. A gateway puts its own record before the
   * caller's attachment.
   */
  private Optional<Bytes> findAttachment(
      SingleTransfer single, @Nullable Payment payment, Path file) throws IOException {
    if (payment != null && payment.isEncrypted()) {
      try (InputStream input = Files.newInputStream(file)) {
        return Optional.of(decryptMessage(payment))
            .filter(message -> StoredMessage.isPartOfFile(message, input));
      }
    }
    return Optional.of(InstructionFiles.readFile(file))
        .filter(
            message ->
                (payment != null && payment.transfer().attachment().equals(message))
                    || single.transfer().attachment().equals(message));
  }

  private Bytes decryptMessage(Payment payment) throws IOException {
    return new AttachmentCipher(readSecrets())
        .decryptAttachment(payment.transfer())
        .orElseThrow(VerifyCommand::createMissingKeyError);
  }

  private List<Bytes> readSecrets() throws IOException {
    return keyFile == null ? List.of() : ClientKeys.readDecryptionSecrets(keyFile);
  }

  private static IllegalArgumentException createMissingKeyError() {
    return new IllegalArgumentException(
        "the payment's message is encrypted, so --message needs the payer's or the payee's --key of that time");
  }

  private static EvidenceResult verifyEvidence(
      ReceiptVerifier verifier, Path file, EvidenceFile content) {
    try {
      return new EvidenceResult(file.toString(), true, null, verifier.verifyEvidence(content));
    } catch (InvalidProofException e) {
      return new EvidenceResult(file.toString(), false, e.getMessage(), null);
    }
  }

  private static String formatEvidence(EvidenceResult result) {
    CorruptedLane lane = result.corruptedLane();
    return lane == null
        ? result.file() + ": INVALID: " + result.cause()
        : "%s: valid: lane %d of epoch %d is corrupted (%s), committee %s, double signers %s"
            .formatted(
                result.file(),
                lane.lane(),
                lane.epoch(),
                lane.cause(),
                lane.committee(),
                lane.doubleSigners());
  }
}
