package org.zinnia.tierlog.cli;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.ClientBuilder;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.ConflictException;
import org.zinnia.tierlog.client.PreparedSubmission;
import org.zinnia.tierlog.client.PrunedHistoryException;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.RetryToken;
import org.zinnia.tierlog.client.RevokedException;
import org.zinnia.tierlog.client.Submission;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.client.attachment.RecordCipher;
import org.zinnia.tierlog.client.key.ClientKeys;
import org.zinnia.tierlog.gateway.payment.StreamSet;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Transfer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves a transfer or raw instructions, in order, and writes a receipt for each. */
@Command(
    name = "submit",
    sortOptions = false,
    description =
        "Save an instruction of the ledger, or raw instructions from files, and write the receipts.")
final class SubmitCommand implements Callable<Integer> {
  /** The command draws its stream from here up, away from the SDK's defaults. */
  private static final int FIRST_DEFAULT_STREAM = Limits.MAX_STREAMS_PER_MEMBER / 2;

  private static final long MAX_TOTAL_BYTES = 256 << 20;

  /**
   * What became of one instruction. {@code status} is saved, conflict, token_reused,
   * attachment_unreadable, pruned, revoked or timeout. {@code reservation} is the value of {@code
   * --post} and {@code --void}.
   */
  record Result(
      String id,
      String status,
      @Nullable Long index,
      @Nullable String outcome,
      @Nullable String receipt,
      @Nullable String reservation) {
    Result(
        String id,
        String status,
        @Nullable Long index,
        @Nullable String outcome,
        @Nullable String receipt) {
      this(id, status, index, outcome, receipt, null);
    }
  }

  /** {@code retryToken} is the value of {@code --retry} that repeats the run. */
  record Report(String retryToken, List<Result> instructions) {}

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin Output output = new Output();

  @Mixin TransferOptions transferOptions = new TransferOptions();

  @Option(
      names = "--hex",
      paramLabel = "HEX",
      description = "The bytes of an instruction, instead of a file. Repeatable.")
  List<String> hexInstructions = new ArrayList<>();

  @Option(
      names = "--stream",
      paramLabel = "S",
      description = "The stream to write (default: a random free one from 512).")
  @Nullable Integer stream;

  @Option(
      names = "--retry",
      paramLabel = "TOKEN",
      description = "Repeat the earlier run that printed this token.")
  @Nullable String retryToken;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Repeat the run whose token is in FILE, or else store this run's there before sending.")
  @Nullable Path tokenFile;

  @Option(
      names = "--allow-transfers",
      description = "Accept instruction files that are encoded transfers, which move money.")
  boolean allowsTransfers;

  @Option(
      names = "--lock-file",
      paramLabel = "FILE",
      description = "Where concurrent runs lock their streams (default: the key file + .lock).")
  @Nullable Path lockFile;

  @Option(
      names = "--receipts",
      paramLabel = "DIR",
      description = "Where to write the receipts (default: ${DEFAULT-VALUE}).")
  Path receiptDirectory = Path.of("receipts");

  @Option(
      names = "--wait-outcome",
      description = "Add the certified outcomes to the receipts, and fail if one is a rejection.")
  boolean waitsForOutcome;

  @Option(
      names = "--self-contained",
      description = "Put the epoch chain into each receipt, instead of one file beside them.")
  boolean isSelfContained;

  @Parameters(
      paramLabel = "FILE",
      description = "Files that each hold the bytes of one instruction.")
  List<Path> files = new ArrayList<>();

  private boolean hasRejection;

  /** Whether the token has saved this transfer with an attachment that no key at hand decrypts. */
  private volatile boolean isEarlierAttachmentUnreadable;

  /** The time spent on outcomes that did not come. */
  private long failedOutcomeWaitNs;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    clientOptions.checkMayWrite();
    Checks.checkArgument(
        stream == null || retryToken == null,
        "--retry names the stream, so --stream is not allowed");
    RetryToken firstToken = readEarlierToken();
    Encodable fromOptions =
        files.isEmpty() && hexInstructions.isEmpty()
            ? transferOptions.createInstruction(clientOptions.member)
            : null;
    List<Bytes> instructions =
        fromOptions == null ? readInstructions() : List.of(fromOptions.toBytes());
    // The lock precedes the query for the stream's next sequence, and outlasts the client.
    try (StreamLock lock =
            StreamLock.acquireFirstFree(resolveLockFile(), listCandidateStreams(firstToken));
        ClientContext context = clientOptions.createContext();
        UnfinishedRuns unfinishedRuns =
            new UnfinishedRuns(
                resolveLockFile(),
                receiptDirectory,
                context.getGenesis().computeClusterId(),
                clientOptions.member,
                instructions,
                fromOptions)) {
      ClientBuilder builder = clientOptions.newClient(context).setStreams(lock.getStream(), 1);
      // An unusable directory must show before anything is submitted.
      Files.createDirectories(receiptDirectory);
      Checks.checkArgument(
          Files.isWritable(receiptDirectory), "--receipts %s is not writable", receiptDirectory);
      if (firstToken == null && tokenFile == null) {
        unfinishedRuns.excludeEqualRuns();
      }
      TierlogClient client = builder.setMaxBufferedBytes(2 * MAX_TOTAL_BYTES).connect().get();
      // A retry must find its instruction, even if the replicas asked so far lag behind it.
      if (fromOptions != null && firstToken == null) {
        TransferOptions.checkInstruction(fromOptions, context.getEpochs());
      }
      List<Bytes> signed =
          fromOptions == null
              ? instructions
              : List.of(
                  transferOptions.encodeInstruction(
                      fromOptions, context.getEpochs().getLatestEpoch().getConfiguration()));
      List<Submission> submissions =
          firstToken == null
              ? submitAll(client, signed, unfinishedRuns)
              : retryAll(client, signed, firstToken, context.getEpochs().getLatestTerm() > 0);
      if (firstToken != null && !signed.equals(instructions)) {
        submissions =
            List.of(acceptEqualPlaintext(submissions.getFirst(), instructions.getFirst()));
      }
      RetryToken token = submissions.getFirst().retryToken();
      output.printProgress("Submitted.");

      long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(clientOptions.timeoutS);
      ReceiptWriter writer = new ReceiptWriter(context.getVerifier());
      List<Result> results = new ArrayList<>();
      for (Submission submission : submissions) {
        results.add(awaitResult(client, writer, submission, deadlineNs));
      }
      output.printResult(
          new Report(token.toString(), results),
          () ->
              results.stream().map(SubmitCommand::formatResult).collect(Collectors.joining("\n")));
      if (results.stream().allMatch(this::isFinal) && !Output.hasWriteFailed(output.getOut())) {
        try {
          unfinishedRuns.removeRun(token);
        } catch (IOException e) {
          output.printProgress(
              "Cannot delete this run's record, so an equal payment stays refused: " + e);
        }
      }
      return !hasRejection && results.stream().allMatch(this::isSuccess)
          ? ExitCodes.SUCCESS
          : ExitCodes.FAILURE;
    }
  }

  private @Nullable RetryToken readEarlierToken() throws IOException {
    Checks.checkArgument(
        retryToken == null || tokenFile == null, "expected only one of --retry and --token-file");
    if (tokenFile != null) {
      return TokenFile.readToken(tokenFile);
    }
    return retryToken == null ? null : RetryToken.parse(retryToken);
  }

  private Path resolveLockFile() throws IOException {
    return lockFile != null
        ? lockFile
        : Path.of(clientOptions.resolveKeyFile().toRealPath() + ".lock");
  }

  private List<Integer> listCandidateStreams(@Nullable RetryToken firstToken) {
    Integer chosenStream = firstToken == null ? stream : Integer.valueOf(firstToken.id().stream());
    if (chosenStream != null) {
      Checks.checkRange("--stream", chosenStream, 0, Limits.MAX_STREAMS_PER_MEMBER - 1);
      Checks.checkArgument(
          !StreamSet.isGatewayStream(chosenStream),
          "stream %d is reserved for a gateway, which another writer would stop",
          chosenStream);
      return List.of(chosenStream);
    }
    // A random order spreads the runs of hosts that share no lock file.
    List<Integer> streams =
        IntStream.range(FIRST_DEFAULT_STREAM, Limits.MAX_STREAMS_PER_MEMBER)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(streams);
    return streams;
  }

  private List<Bytes> readInstructions() throws IOException {
    Checks.checkArgument(
        transferOptions.isEmpty(),
        "expected either instruction files or the options of a transfer, not both");
    List<Bytes> instructions = new ArrayList<>();
    Checks.checkArgument(
        files.isEmpty() || hexInstructions.isEmpty(),
        "expected either instruction files or --hex, not both");
    for (String hex : hexInstructions) {
      instructions.add(InstructionFiles.parseHex("--hex", hex));
      Checks.checkRange(
          "size in bytes of --hex",
          instructions.getLast().getLength(),
          1,
          Limits.MAX_INSTRUCTION_BYTES);
      checkTransferAllowed("--hex " + hex, instructions.getLast());
    }
    long totalBytes = 0;
    for (Path file : files) {
      instructions.add(InstructionFiles.readFile(file));
      checkTransferAllowed(file.toString(), instructions.getLast());
      totalBytes += instructions.getLast().getLength();
      Checks.checkRange(
          "total size in bytes of the instruction files", totalBytes, 0, MAX_TOTAL_BYTES);
    }
    return instructions;
  }

  private void checkTransferAllowed(String source, Bytes instruction) {
    Checks.checkArgument(
        allowsTransfers || !Transfer.isPaymentBy(clientOptions.member, instruction),
        "%s decodes as a transfer from member %d, and would move money. Pass --allow-transfers if it is one, or else put a zero byte before it",
        source,
        clientOptions.member);
  }

  /** Nothing is sent before the token that repeats the run is stored and printed. */
  private List<Submission> submitAll(
      TierlogClient client, List<Bytes> instructions, UnfinishedRuns unfinishedRuns)
      throws IOException {
    List<PreparedSubmission> prepared =
        instructions.stream().map(Bytes::markForLedger).map(client::prepare).toList();
    RetryToken firstToken = prepared.getFirst().getRetryToken();
    if (tokenFile != null) {
      TokenFile.storeToken(tokenFile, firstToken);
    } else {
      unfinishedRuns.addRun(firstToken);
    }
    output.printProgress(unfinishedRuns.formatAdvice(firstToken));
    return prepared.stream()
        .map(next -> new Submission(next.getRetryToken(), next.send()))
        .toList();
  }

  private List<Submission> retryAll(
      TierlogClient client, List<Bytes> instructions, RetryToken firstToken, boolean hasHadPlan) {
    output.printProgress("If interrupted, repeat the command with --retry " + firstToken);
    Map<RetryToken, Bytes> byToken = new LinkedHashMap<>();
    instructions.forEach(
        instruction -> byToken.put(firstToken.advanceSequence(byToken.size()), instruction));
    Map<RetryToken, CompletableFuture<Receipt>> receipts = new LinkedHashMap<>();
    // A plan may have dropped earlier runs of the stream. A typed token may instead be wrong.
    if (tokenFile != null && hasHadPlan) {
      receipts.putAll(client.retryAll(byToken));
    } else {
      byToken.forEach(
          (token, instruction) -> receipts.put(token, client.retry(token, instruction)));
    }
    return receipts.entrySet().stream()
        .map(receipt -> new Submission(receipt.getKey(), receipt.getValue()))
        .toList();
  }

  /** Each run encrypts anew, so an earlier run's transfer is a conflict to the SDK. */
  private Submission acceptEqualPlaintext(Submission retry, Bytes plaintext) throws IOException {
    RecordCipher cipher =
        new RecordCipher(ClientKeys.readDecryptionSecrets(clientOptions.resolveKeyFile()));
    return new Submission(
        retry.retryToken(),
        retry
            .receipt()
            .exceptionallyCompose(
                failure -> {
                  if (Throwables.getRootCause(failure) instanceof ConflictException conflict
                      && conflict.isOwnToken()) {
                    Bytes logged = conflict.getWinner().getInstruction();
                    RecordCipher.Plaintext earlier = cipher.decryptRecord(logged).orElse(null);
                    if (earlier != null && earlier.instruction().equals(plaintext)) {
                      return CompletableFuture.completedFuture(conflict.getWinner());
                    }
                    isEarlierAttachmentUnreadable =
                        earlier == null
                            && Objects.equals(
                                Transfer.parseHeader(logged), Transfer.parseHeader(plaintext));
                  }
                  return CompletableFuture.failedFuture(failure);
                }));
  }

  private Result awaitResult(
      TierlogClient client, ReceiptWriter writer, Submission submission, long deadlineNs)
      throws InterruptedException, ExecutionException {
    String id = submission.id().toString();
    Receipt receipt;
    try {
      receipt = submission.receipt().get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      output.printProgress(
          id + " has no receipt after " + clientOptions.timeoutS + " s. It may still be ordered.");
      return new Result(id, "timeout", null, null, null);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RevokedException revoked) {
        output.printProgress(id + ": " + revoked.getMessage());
        return new Result(id, "revoked", null, null, null);
      }
      if (e.getCause() instanceof PrunedHistoryException pruned) {
        output.printProgress(
            pruned.getMessage()
                + ". An earlier run with this token may have saved it. Do not submit it again.");
        return new Result(id, "pruned", null, null, null);
      }
      if (!(e.getCause() instanceof ConflictException conflict)) {
        throw e;
      }
      if (isEarlierAttachmentUnreadable) {
        output.printProgress(
            "An earlier run with this token has saved this transfer. Do not submit it again."
                + " To compare the attachments, put the decryption key of that time beside --key.");
        Receipt earlier = conflict.getWinner();
        return new Result(
            id,
            "attachment_unreadable",
            earlier.getIndex(),
            null,
            writeReceipt(writer, earlier, ""));
      }
      output.printProgress(Objects.toString(conflict.getMessage()));
      String winnerFile =
          conflict
              .findWinner()
              .map(winner -> writeReceipt(writer, winner, ".conflict"))
              .orElse(null);
      if (!conflict.isOwnToken()) {
        return new Result(id, "conflict", null, null, winnerFile);
      }
      output.printProgress(
          "An earlier run with this token has saved that instruction. Do not submit it again.");
      return new Result(id, "token_reused", conflict.getWinner().getIndex(), null, winnerFile);
    }
    String file = writeReceipt(writer, receipt, "");
    Receipt executed = waitsForOutcome ? awaitOutcome(client, receipt) : null;
    String reservation =
        LedgerInstruction.tryParse(receipt.getInstruction()) instanceof LedgerInstruction.Reserve
            ? new ReservationId(receipt.getIndex(), receipt.getTerm()).toString()
            : null;
    if (executed == null) {
      return new Result(id, "saved", receipt.getIndex(), null, file, reservation);
    }
    OutcomeCode code = executed.getOutcomeCode().orElseThrow();
    hasRejection |= code.isRejection();
    String outcome = code.name();
    return new Result(
        id, "saved", receipt.getIndex(), outcome, writeReceipt(writer, executed, ""), reservation);
  }

  /**
   * Returns null on a failure, which must not hide that the instruction is saved. Failures that
   * total half a timeout end all waiting, so one timeout does despite rounding.
   */
  private @Nullable Receipt awaitOutcome(TierlogClient client, Receipt receipt)
      throws InterruptedException {
    String cause = "it was not requested, since earlier outcomes have not come";
    long startNs = System.nanoTime();
    try {
      if (failedOutcomeWaitNs < TimeUnit.SECONDS.toNanos(clientOptions.timeoutS) / 2) {
        return client.proveOutcome(receipt).get();
      }
    } catch (ExecutionException e) {
      failedOutcomeWaitNs += System.nanoTime() - startNs;
      cause = e.getMessage();
    }
    output.printProgress(receipt.getId() + " is saved, but its outcome is unknown: " + cause);
    return null;
  }

  /** Returns null on a failure, which must not hide what became of the instruction. */
  private @Nullable String writeReceipt(ReceiptWriter writer, Receipt receipt, String suffix) {
    try {
      return writer.addToDirectory(receiptDirectory, suffix, receipt, isSelfContained).toString();
    } catch (IOException | IllegalArgumentException e) {
      output.printProgress("Cannot write the receipt of " + receipt.getId() + ": " + e);
      return null;
    }
  }

  private boolean isFinal(Result result) {
    return (result.receipt() != null || result.status().equals("conflict"))
        && !result.status().equals("token_reused")
        && !isEarlierAttachmentUnreadable
        && (result.index() == null || !waitsForOutcome || result.outcome() != null);
  }

  private boolean isSuccess(Result result) {
    return result.status().equals("saved")
        && result.receipt() != null
        && (!waitsForOutcome || result.outcome() != null);
  }

  private static String formatResult(Result result) {
    return result.id()
        + " "
        + result.status()
        + (result.index() == null ? "" : " at index " + result.index())
        + (result.outcome() == null ? "" : ", " + result.outcome())
        + (result.reservation() == null || !result.reservation().contains("@")
            ? ""
            : ", reservation " + result.reservation())
        + (result.receipt() == null ? "" : ", receipt " + result.receipt());
  }
}
