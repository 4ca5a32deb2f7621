package org.zinnia.tierlog.gateway.api;

import static org.zinnia.tierlog.gateway.api.ApiException.awaitResult;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.client.EpochChainFile;
import org.zinnia.tierlog.client.Receipt;
import org.zinnia.tierlog.client.ReceiptFile;
import org.zinnia.tierlog.client.StatementReader;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.gateway.access.Caller;
import org.zinnia.tierlog.gateway.api.ApiException.Kind;
import org.zinnia.tierlog.gateway.payment.FoundPayments;
import org.zinnia.tierlog.gateway.payment.KeyGap;
import org.zinnia.tierlog.gateway.payment.KeyedInstruction;
import org.zinnia.tierlog.gateway.payment.KeyedRecord;
import org.zinnia.tierlog.gateway.payment.LogAccess;
import org.zinnia.tierlog.gateway.payment.MessageCipher;
import org.zinnia.tierlog.gateway.payment.Payment;
import org.zinnia.tierlog.gateway.payment.SavedPayment;
import org.zinnia.tierlog.gateway.payment.SubmitResult;
import org.zinnia.tierlog.gateway.writer.CoalescedRead;
import org.zinnia.tierlog.gateway.writer.MemberIdentity;
import org.zinnia.tierlog.gateway.writer.PaymentStore;
import org.zinnia.tierlog.gateway.writer.WriterElection;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.LedgerInstruction;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * The operations of a gateway that has recovered its keys. A large answer goes to a sink, and
 * counts toward its limit until that returns. Thread-safe.
 */
public final class GatewayService {
  public static final int MAX_PAYMENTS_PER_REQUEST = PaymentStore.MAX_PAYMENTS_PER_CALL;

  private static final int MAX_KEYS_PER_REQUEST = 100_000;

  /** A key's objects take up to a hundred times the bytes for which its request is charged. */
  private static final int MAX_KEYS_IN_PROGRESS = 5 * MAX_KEYS_PER_REQUEST;

  private static final Duration WRITER_RETRY_DELAY = Duration.ofMillis(100);

  /** Each reads a member's feed from its start to the present. */
  private static final int MAX_STATEMENTS = 4;

  /** An account takes up to 400 B until it is sent, and statements may use half of the heap. */
  private static final int MAX_STATEMENT_ACCOUNTS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 800, 0, Limits.MAX_ACCOUNTS);

  /**
   * A receipt takes about four times the size of its instruction and boundaries while it is encoded
   * and sent.
   */
  private static final int MAX_RECEIPT_INSTRUCTION_BYTES = 32 << 20;

  /** Small, since a slow caller holds one part, and no quota counts it. */
  private static final int EPOCH_CHAIN_PART_CHARS = 4 << 10;

  private final Quota receiptBytes =
      new Quota(
          MAX_RECEIPT_INSTRUCTION_BYTES,
          "bytes of instructions and epoch boundaries in receipts in progress");
  private final Quota statementAccounts =
      new Quota(MAX_STATEMENT_ACCOUNTS, "accounts of statements in progress");
  private final Quota statements = new Quota(MAX_STATEMENTS, "statements in progress");
  private final Quota requestKeys = new Quota(MAX_KEYS_IN_PROGRESS, "keys of requests in progress");
  private final ReadLimiter reads = new ReadLimiter();
  private final CoalescedRead<Checkpoint> floorRefreshes;
  private final MemberIdentity identity;
  private final int member;
  private final TierlogClient client;
  private final LogTermGuard termGuard;
  private final WriterElection election;
  private final WriterRouter router;
  private final AuditLog auditLog;
  private final PaymentAudit audit;
  private final MessageCipher cipher;

  private final FileSettlement files;
  private final Duration timeout;
  private final LogFeeds feeds;
  private final ApplicationReads application;

  /** {@code timeout} limits each request, and the wait for each page of a feed. */
  public GatewayService(
      MemberIdentity identity,
      TierlogClient client,
      LogAccess log,
      WriterElection election,
      GatewayMetrics metrics,
      AuditLog auditLog,
      MessageCipher cipher,
      Duration timeout) {
    this.identity = identity;
    this.member = identity.member();
    this.client = client;
    this.floorRefreshes = new CoalescedRead<>(client::refreshFloor);
    this.termGuard = LogTermGuard.create(log, timeout);
    this.election = election;
    this.router = new WriterRouter(election, client::getFloor, metrics, WRITER_RETRY_DELAY);

    this.cipher = cipher;
    this.auditLog = auditLog;
    this.audit = new PaymentAudit(auditLog);
    this.files =
        new FileSettlement(
            identity.epochs(),
            member,
            cipher,
            router,
            audit,
            client,
            termGuard,
            new FreshCheckpoints(floorRefreshes),
            timeout);
    this.timeout = timeout;
    this.application =
        new ApplicationReads(
            client, identity, new FreshCheckpoints(floorRefreshes), reads, timeout);
    this.feeds = new LogFeeds(identity, cipher, client, termGuard, timeout);
  }

  /** Returns why a payment could not be saved or an incoming message read now, or else empty. */
  public Optional<String> findUnreadyReason() {
    return election.getWriter().isDone()
        ? election.findFailure().or(auditLog::findStall).or(() -> cipher.findMissingKey(member))
        : election.findFailure().or(() -> Optional.of("the member's writer is being replaced"));
  }

  boolean isWriter() {
    return election.isWriter();
  }

  public int getMember() {
    return member;
  }

  public LogFeeds getFeeds() {
    return feeds;
  }

  public ApplicationReads getApplication() {
    return application;
  }

  public FileSettlement getFileSettlement() {
    return files;
  }

  /** Returns one answer for each payment. If any is invalid, or on overload, none is submitted. */
  public List<SubmitAnswer> submitPayments(
      Caller caller, List<Payment> payments, boolean waitsForOutcomes) {
    Checks.checkRange("number of payments", payments.size(), 1, MAX_PAYMENTS_PER_REQUEST);
    for (Payment payment : payments) {
      Checks.checkArgument(
          payment.transfer().payer().member() == member,
          "from is %s in payment %s, expected an account of member %d",
          payment.transfer().payer(),
          payment.idempotencyKey(),
          member);
    }
    // An attachment is encrypted for its payee, which may have joined since the last read.
    int memberCount = identity.getConfiguration().memberships().size();
    if (payments.stream().anyMatch(payment -> payment.transfer().payee().member() >= memberCount)) {
      awaitResult(floorRefreshes.requestRead(), createDeadlineNs());
    }
    return submitRecords(caller, payments, waitsForOutcomes);
  }

  /** Like {@link #submitPayments}. */
  public List<SubmitAnswer> submitInstructions(
      Caller caller, List<KeyedInstruction> instructions, boolean waitsForOutcomes) {
    Checks.checkRange("number of instructions", instructions.size(), 1, MAX_PAYMENTS_PER_REQUEST);
    return submitRecords(caller, instructions, waitsForOutcomes);
  }

  private List<SubmitAnswer> submitRecords(
      Caller caller, List<? extends KeyedRecord> records, boolean waitsForOutcomes) {
    try (Quota.Lease _ = requestKeys.acquireLease(records.size())) {
      caller.checkRole();
      long deadlineNs = createDeadlineNs();
      Runnable termCheck = termGuard.createTermCheck();
      List<SubmitResult> results =
          audit.runSubmission(
              caller,
              records,
              deadlineNs,
              () ->
                  termGuard.runInOneTerm(
                      () -> router.submitPayments(records, caller.getName(), deadlineNs)));
      Map<Long, OutcomeCode> outcomes = new HashMap<>();
      if (waitsForOutcomes) {
        List<Long> indexes =
            results.stream().filter(SubmitResult::isInLog).map(SubmitResult::index).toList();
        ApiException.runAfterSubmission(
            () ->
                outcomes.putAll(
                    reads.runOutcomeRead(
                        indexes.size(),
                        () -> RetainedOutcomes.fetchOutcomes(client, indexes),
                        deadlineNs)));
      }
      List<SubmitAnswer> answers = new ArrayList<>(results.size());
      for (SubmitResult result : results) {
        boolean isReservation =
            records.get(answers.size()) instanceof KeyedInstruction keyed
                && keyed.instruction() instanceof LedgerInstruction.Reserve;
        answers.add(
            result.isInLog()
                ? new SubmitAnswer(
                    result,
                    outcomes.get(result.index()),
                    isReservation ? fetchTerm(result.index(), deadlineNs) : null)
                : new SubmitAnswer(result, null, null));
      }
      termCheck.run();
      return answers;
    }
  }

  /** The writer may have ordered {@code index} in an epoch that this gateway has not seen yet. */
  private long fetchTerm(long index, long deadlineNs) {
    if (index >= client.getFloor()) {
      ApiException.runAfterSubmission(() -> awaitResult(floorRefreshes.requestRead(), deadlineNs));
    }
    return identity.epochs().findTermOfIndex(index);
  }

  private PaymentState createState(String key, SavedPayment saved, OutcomeCode outcome) {
    return new PaymentState(
        key,
        saved.id(),
        saved.index(),
        outcome,
        outcome.equals(Outcome.RESERVED.toOutcomeCode())
            ? identity.epochs().findTermOfIndex(saved.index())
            : null);
  }

  /** Returns the outcomes by index, without those below the retention horizon. */
  private Map<Long, OutcomeCode> readRetainedOutcomes(List<Long> indexes, long deadlineNs) {
    return reads.runRead(
        indexes.size(), () -> RetainedOutcomes.fetchOutcomes(client, indexes), deadlineNs);
  }

  public PaymentState getPayment(String key) {
    return termGuard.runInOneTerm(() -> readState(key));
  }

  private PaymentState readState(String key) {
    long deadlineNs = createDeadlineNs();
    SavedPayment saved = findPayment(key, deadlineNs);
    return createState(
        key, saved, reads.runRead(1, () -> client.getOutcomeCode(saved.index()), deadlineNs));
  }

  public void getPayments(List<String> keys, Consumer<PaymentStates> sink) {
    Checks.checkRange("number of idempotency_keys", keys.size(), 1, MAX_KEYS_PER_REQUEST);
    keys.forEach(Payment::checkKey);
    try (Quota.Lease _ = requestKeys.acquireLease(keys.size())) {
      sink.accept(termGuard.runInOneTerm(() -> readStates(keys)));
    }
  }

  private PaymentStates readStates(List<String> keys) {
    long deadlineNs = createDeadlineNs();
    Instant asOf =
        Instant.ofEpochMilli(awaitResult(floorRefreshes.requestRead(), deadlineNs).timestampMs());
    FoundPayments found = router.lookUpKeys(keys, deadlineNs);
    Map<String, SavedPayment> payments = found.payments();
    Map<Long, OutcomeCode> outcomes =
        readRetainedOutcomes(
            payments.values().stream()
                .filter(SavedPayment::hasIndex)
                .map(SavedPayment::index)
                .toList(),
            deadlineNs);
    List<PaymentState> states = new ArrayList<>();
    List<String> unknownKeys = new ArrayList<>();
    List<String> outcomeUnknownKeys = new ArrayList<>();
    for (String key : keys) {
      SavedPayment saved = payments.get(key);
      OutcomeCode outcome = saved == null ? null : outcomes.get(saved.index());
      if (saved != null && outcome != null) {
        states.add(createState(key, saved, outcome));
      } else if (saved != null || found.isOutcomeUnknown(key)) {
        outcomeUnknownKeys.add(key);
      } else {
        unknownKeys.add(key);
      }
    }
    return new PaymentStates(
        states,
        unknownKeys,
        outcomeUnknownKeys,
        asOf,
        found.gap().flatMap(KeyGap::findPrefix).orElse(null));
  }

  /**
   * Each bound is an index or a time. {@code asOf} defaults to now, and {@code since} to it. A long
   * history outlasts the timeout, but only until {@code isAbandoned} holds.
   */
  public void getStatement(
      int owner,
      @Nullable String since,
      @Nullable String asOf,
      BooleanSupplier isAbandoned,
      Consumer<MemberStatement> sink) {
    Runnable termCheck = termGuard.createTermCheck();
    long deadlineNs = createDeadlineNs();
    Runnable checkCaller =
        () -> {
          if (System.nanoTime() - deadlineNs >= 0 && isAbandoned.getAsBoolean()) {
            throw new ApiException(Kind.TIMEOUT, "the caller no longer waits for the statement");
          }
        };
    try (Quota.Lease _ = statements.acquireLease(1);
        Quota.Lease accounts = statementAccounts.acquireLease(countAccounts(owner, deadlineNs))) {
      long endIndex =
          asOf == null
              ? awaitResult(floorRefreshes.requestRead(), deadlineNs).logSize()
              : StatementReader.resolveIndex(client, owner, "as_of", asOf);
      long firstIndex =
          since == null ? endIndex : StatementReader.resolveIndex(client, owner, "since", since);
      IntConsumer onOpenedAccounts =
          count -> {
            checkAccountCount(owner, accounts.getHeldAmount() + count);
            accounts.acquireMore(count);
          };
      MemberStatement statement =
          new MemberStatement(
              firstIndex,
              endIndex,
              termGuard.logTerm().getAsLong(),
              StatementReader.readStatement(
                  client, owner, firstIndex, endIndex, _ -> {}, checkCaller, onOpenedAccounts));
      termCheck.run();
      sink.accept(statement);
    }
  }

  /**
   * With {@code omitsChain}, the receipt verifies only with the result of {@link #getEpochChain}.
   */
  public void getReceipt(
      String key, boolean provesOutcome, boolean omitsChain, Consumer<ReceiptFile> sink) {
    try (Quota.Lease lease = receiptBytes.acquireLease(0)) {
      sink.accept(termGuard.runInOneTerm(() -> readReceipt(key, provesOutcome, omitsChain, lease)));
    }
  }

  /**
   * Passes the epoch chain file from {@code firstEpoch} on to {@code sink}, in parts of whole
   * lines. It covers every receipt that any gateway has returned before this call.
   */
  public void getEpochChain(long firstEpoch, Consumer<String> sink) {
    awaitResult(floorRefreshes.requestRead(), createDeadlineNs());
    EpochChain epochs = identity.epochs().copy();
    List<OrderCertificate> boundaries = epochs.getBoundaries(epochs.getLatestEpoch().getNumber());
    Checks.checkRange("first_epoch", firstEpoch, 0, boundaries.size());
    StringBuilder part = new StringBuilder();
    for (OrderCertificate boundary : boundaries.subList((int) firstEpoch, boundaries.size())) {
      if (part.length() >= EPOCH_CHAIN_PART_CHARS) {
        sink.accept(part.toString());
        part.setLength(0);
      }
      part.append(EpochChainFile.formatLine(boundary));
    }
    sink.accept(part.toString());
  }

  private ReceiptFile readReceipt(
      String key, boolean provesOutcome, boolean omitsChain, Quota.Lease lease) {
    long deadlineNs = createDeadlineNs();
    SavedPayment saved = findPayment(key, deadlineNs);
    if (saved.index() >= client.getFloor()) {
      awaitResult(floorRefreshes.requestRead(), deadlineNs);
    }
    Receipt receipt =
        reads
            .runRead(1, () -> client.lookUp(saved.id()), deadlineNs)
            .orElseThrow(
                () -> new ApiException(Kind.UNAVAILABLE, "no replica has returned " + saved.id()));
    lease.acquireMore(
        receipt.getInstruction().getLength()
            + (omitsChain
                ? 0
                : ApplicationReads.countBoundaryBytes(receipt.toFile().epochBoundaries())));
    ReceiptFile file =
        (provesOutcome ? reads.runRead(2, () -> client.proveOutcome(receipt), deadlineNs) : receipt)
            .toFile();
    return omitsChain ? file.withBoundaries(List.of()) : file;
  }

  /** Refreshes the floor first, because another gateway may have saved a payment. */
  public AccountBalance getBalance(AccountId account) {
    long deadlineNs = createDeadlineNs();
    awaitResult(floorRefreshes.requestRead(), deadlineNs);
    return AccountBalance.fromAccount(
        reads.runRead(1, () -> client.getAccount(account), deadlineNs));
  }

  private int countAccounts(int owner, long deadlineNs) {
    if (owner >= identity.getConfiguration().memberships().size()) {
      awaitResult(floorRefreshes.requestRead(), deadlineNs);
    }
    Checks.checkRange("member", owner, 0, identity.getConfiguration().memberships().size() - 1);
    int accountCount = identity.getConfiguration().getMember(owner).accountCount();
    checkAccountCount(owner, accountCount);
    return accountCount;
  }

  private static void checkAccountCount(int owner, int accountCount) {
    Checks.checkArgument(
        accountCount <= MAX_STATEMENT_ACCOUNTS,
        "member %d has at least %d accounts, and this gateway's heap holds a statement of %d",
        owner,
        accountCount,
        MAX_STATEMENT_ACCOUNTS);
  }

  private SavedPayment findPayment(String key, long deadlineNs) {
    Payment.checkKey(key);
    SavedPayment saved = router.findPayments(List.of(key), deadlineNs).get(key);
    if (saved == null) {
      throw new ApiException(Kind.NOT_FOUND, "no payment has the key " + key);
    }
    return saved;
  }

  private long createDeadlineNs() {
    return System.nanoTime() + timeout.toNanos();
  }
}
