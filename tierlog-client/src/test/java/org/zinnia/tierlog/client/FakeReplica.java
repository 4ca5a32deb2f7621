package org.zinnia.tierlog.client;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.zinnia.tierlog.client.FakeLog.Snapshot;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.api.FindBlockRequest;
import org.zinnia.tierlog.protocol.api.FindBlockResponse;
import org.zinnia.tierlog.protocol.api.FollowRequest;
import org.zinnia.tierlog.protocol.api.GetBalanceRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesRequest;
import org.zinnia.tierlog.protocol.api.GetBoundariesResponse;
import org.zinnia.tierlog.protocol.api.GetHorizonRequest;
import org.zinnia.tierlog.protocol.api.GetHorizonResponse;
import org.zinnia.tierlog.protocol.api.GetNextSequencesRequest;
import org.zinnia.tierlog.protocol.api.GetNextSequencesResponse;
import org.zinnia.tierlog.protocol.api.GetOutcomesRequest;
import org.zinnia.tierlog.protocol.api.GetStatusRequest;
import org.zinnia.tierlog.protocol.api.GetStatusResponse;
import org.zinnia.tierlog.protocol.api.LogGrpc;
import org.zinnia.tierlog.protocol.api.LookUpRequest;
import org.zinnia.tierlog.protocol.api.LookUpResponse;
import org.zinnia.tierlog.protocol.api.ProveFreshnessRequest;
import org.zinnia.tierlog.protocol.api.ProveFreshnessResponse;
import org.zinnia.tierlog.protocol.api.QueryStateRequest;
import org.zinnia.tierlog.protocol.api.RangeResponse;
import org.zinnia.tierlog.protocol.api.ReadEventsRequest;
import org.zinnia.tierlog.protocol.api.ReadRangeRequest;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.api.StateResponse;
import org.zinnia.tierlog.protocol.api.SubmitRequest;
import org.zinnia.tierlog.protocol.api.SubmitResponse;
import org.zinnia.tierlog.protocol.api.SubmitResult;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encodable;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.ledger.LedgerTables;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.BundleSummary;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Reply;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.SavedCheckpoint;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleProof;
import org.zinnia.tierlog.protocol.proof.BlockBoundsProof;
import org.zinnia.tierlog.protocol.proof.BlockOutcomesProof;
import org.zinnia.tierlog.protocol.proof.BlockSlice;
import org.zinnia.tierlog.protocol.proof.FreshnessProof;
import org.zinnia.tierlog.protocol.proof.HorizonProof;
import org.zinnia.tierlog.protocol.proof.InstructionProof;
import org.zinnia.tierlog.protocol.proof.OutcomePages;
import org.zinnia.tierlog.protocol.proof.RunProof;
import org.zinnia.tierlog.protocol.proof.WireBytes;
import org.zinnia.tierlog.protocol.state.FeedCursor;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedProof;

/** Serves a {@link FakeLog} over the client API, correctly or with one kind of fault. */
final class FakeReplica extends LogGrpc.LogImplBase {
  enum Behavior {
    CORRECT,
    NOT_ACTIVE,
    /** Reports a healthy status and refuses every other call. */
    REFUSING,
    /** Accepts calls and answers none. */
    PAUSED,
    /** Reports a healthy status and drops every bundle. */
    CENSORING,
    /** Orders one bundle, or sends a follower one run, for each {@link #TRICKLE_INTERVAL_MS}. */
    TRICKLING,
    WRONG_INDEX,
    TOO_FEW_REPLIES,
    REPEATED_REPLY,
    MIXED_COMMITTEES,
    ALTERED_PAYLOAD,
    /** Alters only the bundle that accompanies the valid proof of a look-up. */
    ALTERED_BUNDLE,
    /** Answers with a valid proof of something that was not asked for. */
    WRONG_SUBJECT,
    /** Says that each bundle is superseded without ordering it. */
    FALSE_SUPERSEDED,
    /** Says that each bundle is invalid. */
    FALSE_INVALID,
    /** Answers from the first checkpoint, whatever the floor is. */
    STALE,
    /** Shows the latest checkpoint, but denies every instruction in look-ups and last runs. */
    DENYING,
    /** Like {@link #DENYING}, and shows the counters of a member without instructions. */
    FALSE_COUNTERS,
    /** Leaves out the first slice of a range, and the second instruction of a feed's page. */
    OMITTED_ENTRIES,
    /** Starts a feed's page one batch too late. */
    OMITTED_BATCH,
    ALTERED_STATE
  }

  static final int TRICKLE_INTERVAL_MS = 100;

  /** Keeps a page within the size of a message, as a real replica does. */
  private static final int MAX_PAGE_ENTRIES = 16_000;

  /** The headers of all bundles that arrived, and when. */
  record Arrival(BundleHeader header, long timeNs) {}

  final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
  final List<Hash> nonceLeaves = new CopyOnWriteArrayList<>();
  final AtomicInteger statusCount = new AtomicInteger();
  final AtomicInteger openSubmitCount = new AtomicInteger();
  final AtomicInteger readCount = new AtomicInteger();
  final AtomicInteger remainingRefusals = new AtomicInteger();
  volatile int retryAfterMs;
  volatile Runnable beforeRead = () -> {};
  volatile Runnable beforeOutcomes = () -> {};

  /** If set, it runs after the counters of an answer are taken, and before its certificate. */
  volatile Runnable afterCounters;

  volatile long maxFollowedCount = Long.MAX_VALUE;
  volatile String errorText = "not active";
  volatile boolean isLogStalled;
  volatile boolean isLogOverloaded;
  volatile Behavior behavior = Behavior.CORRECT;

  /** If set, the replica is cut off, and has nothing later. */
  volatile Snapshot lastSnapshot;

  /** If set, look-ups of the instructions in this state are answered as pruned. */
  volatile Snapshot horizon;

  /** If set, it is served in place of the boundary of epoch 0. */
  volatile OrderCertificate firstBoundary;

  /** If set, it is served as the certificate of the first requested boundary. */
  volatile QuorumCertificate firstQuorumCertificate;

  volatile FakeLog log;

  FakeReplica(FakeLog log) {
    this.log = log;
  }

  @Override
  public StreamObserver<SubmitRequest> submit(StreamObserver<SubmitResponse> responses) {
    ((ServerCallStreamObserver<SubmitResponse>) responses).setOnCancelHandler(() -> {});
    boolean isServed = admitCall(responses);
    openSubmitCount.incrementAndGet();
    TreeMap<Long, SubmitRequest> waiting = new TreeMap<>();
    return new StreamObserver<>() {
      @Override
      public void onNext(SubmitRequest request) {
        Bundle bundle = WireBytes.decodeField(request.getBundle(), Bundle::decode);
        arrivals.add(new Arrival(bundle.computeHeader(), System.nanoTime()));
        if (!isServed || behavior == Behavior.PAUSED || behavior == Behavior.CENSORING) {
          return;
        }
        SubmitResult.Builder result =
            SubmitResult.newBuilder().setRequestId(request.getRequestId());
        if (remainingRefusals.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
          result.setRefused(SubmitResult.Refused.newBuilder().setRetryAfterMs(retryAfterMs));
          responses.onNext(SubmitResponse.newBuilder().addResults(result.build()).build());
        } else if (behavior == Behavior.FALSE_INVALID
            || BundleSummary.compute(bundle).findFault(log.getLatest().epoch) != null) {
          responses.onNext(
              SubmitResponse.newBuilder().addResults(result.setInvalid("revoked")).build());
        } else if (behavior == Behavior.FALSE_SUPERSEDED) {
          result.setSuperseded(SubmitResult.Superseded.getDefaultInstance());
          responses.onNext(SubmitResponse.newBuilder().addResults(result.build()).build());
        } else {
          if (behavior == Behavior.TRICKLING) {
            LockSupport.parkNanos(TRICKLE_INTERVAL_MS * 1_000_000L);
          }
          waiting.put(request.getRequestId(), request);
          waiting.values().removeIf(next -> orderBundle(next, responses));
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {
        openSubmitCount.decrementAndGet();
      }
    };
  }

  /** Returns false if the bundle follows a gap. */
  private boolean orderBundle(SubmitRequest request, StreamObserver<SubmitResponse> responses) {
    Bundle bundle = WireBytes.decodeField(request.getBundle(), Bundle::decode);
    BundleHeader header = bundle.computeHeader();
    log.commitBlock(List.of(bundle));
    Snapshot snapshot = log.getLatest();
    RunProof proof = snapshot.proveRun(header.stream(), header.getEndSequence() - 1).orElse(null);
    if (proof == null) {
      return false;
    }
    SubmitResult.Builder result = SubmitResult.newBuilder().setRequestId(request.getRequestId());
    if (proof.run().bundle().equals(header)) {
      result.setOrdered(WireBytes.encodeField(falsifyRun(proof, snapshot)));
    } else {
      result.setSuperseded(SubmitResult.Superseded.getDefaultInstance());
    }
    responses.onNext(
        SubmitResponse.newBuilder()
            .setSavedCheckpoint(createSaved(snapshot))
            .addResults(result.build())
            .build());
    return true;
  }

  @Override
  public void proveFreshness(
      ProveFreshnessRequest request, StreamObserver<ProveFreshnessResponse> responses) {
    Hash root =
        FreshnessProof.computeLeafHash(WireBytes.decodeField(request.getNonce(), Nonce::decode));
    nonceLeaves.add(root);
    if (log.isStopped) {
      responses.onError(Status.UNAVAILABLE.asRuntimeException());
      return;
    }
    answerRead(
        responses,
        known -> {
          Snapshot snapshot =
              behavior == Behavior.STALE
                  ? known
                  : log.commitNonce(FreshnessProof.deriveBlockNonce(root));
          FreshnessProof proof =
              new FreshnessProof(new MerkleProof(0, 1, List.of()), List.of(snapshot.proposal));
          return ProveFreshnessResponse.newBuilder()
              .setOrderCertificate(WireBytes.encodeField(snapshot.order))
              .setProof(WireBytes.encodeField(proof))
              .build();
        });
  }

  @Override
  public void getHorizon(GetHorizonRequest request, StreamObserver<GetHorizonResponse> responses) {
    answerRead(
        responses,
        snapshot ->
            GetHorizonResponse.newBuilder()
                .setProof(
                    WireBytes.encodeField(
                        new HorizonProof(horizon.order, horizon.summary, snapshot.order)))
                .setCounters(WireBytes.encodeField(horizon.proveCounters(request.getMember())))
                .build());
  }

  @Override
  public void lookUp(LookUpRequest request, StreamObserver<LookUpResponse> responses) {
    if (horizon != null
        && request.getSequence()
            < horizon.proveCounters(request.getMember()).getNextSequence(request.getStream())) {
      responses.onError(Status.OUT_OF_RANGE.asRuntimeException());
      return;
    }
    answerRead(
        responses,
        snapshot -> {
          long sequence = request.getSequence() + (behavior == Behavior.WRONG_SUBJECT ? 1 : 0);
          return snapshot
              .proveInstruction(new StreamId(request.getMember(), request.getStream()), sequence)
              .filter(_ -> !isDenying())
              .map(
                  proof ->
                      behavior == Behavior.WRONG_SUBJECT
                          ? proof
                          : new InstructionProof(
                              falsifyPayload(proof.instruction()),
                              proof.path(),
                              falsifyRun(proof.runProof(), snapshot)))
              .map(
                  proof ->
                      LookUpResponse.newBuilder()
                          .setSavedCheckpoint(createSaved(snapshot))
                          .setInstructionProof(WireBytes.encodeField(proof))
                          .setBundle(
                              request.getIncludeBundle()
                                  ? encodeBundle(snapshot.getBundle(proof.runProof()))
                                  : ByteString.EMPTY)
                          .build())
              .orElse(LookUpResponse.getDefaultInstance());
        });
  }

  @Override
  public void getNextSequences(
      GetNextSequencesRequest request, StreamObserver<GetNextSequencesResponse> responses) {
    answerRead(
        responses,
        snapshot -> {
          GetNextSequencesResponse.Builder response = GetNextSequencesResponse.newBuilder();
          for (int number : request.getStreamsList()) {
            StreamId stream = new StreamId(request.getMember(), number);
            response.addLastRuns(
                snapshot
                    .proveRun(
                        run ->
                            behavior == Behavior.WRONG_SUBJECT
                                || run.bundle().stream().equals(stream))
                    .filter(_ -> !isDenying())
                    .map(WireBytes::encodeField)
                    .orElse(ByteString.EMPTY));
          }
          int member =
              behavior == Behavior.FALSE_COUNTERS
                  ? FakeCluster.MEMBER_COUNT - 1
                  : request.getMember();
          response.setCounters(createState(snapshot, snapshot.proveCounters(member)));
          Runnable action = afterCounters;
          if (action != null) {
            action.run();
          }
          return response
              .setOrderCertificate(
                  WireBytes.encodeField((action == null ? snapshot : getSnapshot()).order))
              .build();
        });
  }

  @Override
  public void readRange(ReadRangeRequest request, StreamObserver<RangeResponse> responses) {
    long firstIndex = request.getFirstIndex();
    answerRead(
        responses,
        snapshot -> createRange(snapshot, firstIndex, firstIndex + request.getMaxCount()));
  }

  @Override
  public void follow(FollowRequest request, StreamObserver<RangeResponse> responses) {
    // With a handler, gRPC discards what is sent on a cancelled call.
    ((ServerCallStreamObserver<RangeResponse>) responses).setOnCancelHandler(() -> {});
    if (!admitCall(responses)) {
      return;
    }
    if (horizon != null && request.getFirstIndex() < horizon.summary.logSize()) {
      responses.onError(Status.OUT_OF_RANGE.asRuntimeException());
      return;
    }
    if (behavior == Behavior.TRICKLING) {
      Snapshot snapshot = getSnapshot();
      for (long index = request.getFirstIndex();
          index < snapshot.summary.logSize() && !Context.current().isCancelled();
          index++) {
        responses.onNext(createRange(snapshot, index, index + 1));
        LockSupport.parkNanos(TRICKLE_INTERVAL_MS * 1_000_000L);
      }
      return;
    }
    AtomicLong nextIndex = new AtomicLong(request.getFirstIndex());
    Runnable sendRange =
        () -> {
          if (behavior != Behavior.PAUSED) {
            Snapshot snapshot = getSnapshot();
            long logSize = snapshot.order.checkpoint().logSize();
            long index = nextIndex.getAndAccumulate(logSize, Math::max);
            long endIndex = Math.min(logSize, maxFollowedCount);
            do {
              responses.onNext(
                  createRange(snapshot, index, Math.min(endIndex, index + MAX_PAGE_ENTRIES)));
              index += MAX_PAGE_ENTRIES;
            } while (index < endIndex);
          }
        };
    FakeLog followed = log;
    synchronized (followed) {
      sendRange.run();
      followed.addListener(sendRange);
    }
  }

  @Override
  public void getOutcomes(GetOutcomesRequest request, StreamObserver<StateResponse> responses) {
    beforeOutcomes.run();
    boolean isAltered = behavior == Behavior.ALTERED_STATE;
    answerRead(
        responses,
        snapshot -> {
          BlockOutcomesProof proof =
              Snapshot.proveOutcomes(
                  snapshot.summary.logSize(),
                  isAltered ? Outcome.INSUFFICIENT_FUNDS : snapshot.outcome);
          int codeOffset = behavior == Behavior.WRONG_INDEX ? 0 : request.getCodeOffset();
          return OutcomePages.addPage(createState(snapshot, proof), proof, codeOffset);
        });
  }

  @Override
  public void findBlock(FindBlockRequest request, StreamObserver<FindBlockResponse> responses) {
    Predicate<Checkpoint> condition =
        checkpoint ->
            behavior == Behavior.WRONG_SUBJECT
                || (request.hasIndex()
                    ? checkpoint.logSize() > request.getIndex()
                    : checkpoint.timestampMs() > request.getAfterTimeMs());
    BlockBoundsProof proof =
        log.proveBounds(condition, behavior == Behavior.OMITTED_ENTRIES ? 1 : 0);
    answerRead(
        responses,
        _ -> FindBlockResponse.newBuilder().setProof(WireBytes.encodeField(proof)).build());
  }

  @Override
  public void getBalance(GetBalanceRequest request, StreamObserver<StateResponse> responses) {
    int error = behavior == Behavior.ALTERED_STATE ? 1 : 0;
    answerRead(
        responses,
        snapshot ->
            createState(
                snapshot,
                snapshot.proveBalance(request.getMember(), snapshot.summary.logSize() + error)));
  }

  @Override
  public void queryState(QueryStateRequest request, StreamObserver<StateResponse> responses) {
    // A gateway reads the directory before it submits a payment.
    if (request.getTableId() != LedgerTables.AGENT_CHANGES.id()) {
      beforeOutcomes.run();
    }
    answerRead(
        responses,
        snapshot ->
            createState(
                snapshot,
                log.rows == null
                    ? snapshot.proveEvents(0, FeedCursor.createAtBatch(0)).accumulator()
                    : log.rows.proveRows(
                        request.getTableId(), request.getFirstKey().toByteArray())));
  }

  @Override
  public void readEvents(ReadEventsRequest request, StreamObserver<StateResponse> responses) {
    ((ServerCallStreamObserver<StateResponse>) responses).setOnCancelHandler(() -> {});
    beforeOutcomes.run();
    AtomicBoolean isAnswered = new AtomicBoolean();
    Runnable answerIfReached =
        () -> {
          if (log.getLatest().summary.block().height() >= request.getMinHeight()
              && !isAnswered.getAndSet(true)) {
            answerRead(responses, snapshot -> createFeedPage(snapshot, request));
          }
        };
    log.addListener(answerIfReached);
    answerIfReached.run();
  }

  private StateResponse createFeedPage(Snapshot snapshot, ReadEventsRequest request) {
    int member = request.getMember() + (behavior == Behavior.WRONG_SUBJECT ? 1 : 0);
    FeedProof proof = snapshot.proveEvents(member, FeedCursor.fromRequest(request));
    if (isDenying()) {
      proof = new FeedProof(proof.accumulator(), List.of(), null);
    } else if (behavior == Behavior.OMITTED_BATCH) {
      proof =
          snapshot.proveEvents(member, FeedCursor.createAtBatch(proof.range().first().index() + 1));
    }
    NavigableSet<Long> indexes =
        proof.batches().stream()
            .flatMap(batch -> batch.decodeEvents().stream())
            .map(FeedEvent::index)
            .filter(index -> index >= request.getFirstIndex() && index < request.getEndIndex())
            .limit(MAX_PAGE_ENTRIES)
            .collect(Collectors.toCollection(TreeSet::new));
    if (behavior == Behavior.OMITTED_ENTRIES) {
      indexes.remove(indexes.higher(indexes.first()));
    } else if (behavior == Behavior.CENSORING) {
      indexes.clear();
    } else if (behavior == Behavior.TRICKLING) {
      indexes = new TreeSet<>(indexes.headSet(indexes.first(), true));
      LockSupport.parkNanos(TRICKLE_INTERVAL_MS * 1_000_000L);
    }
    return createState(snapshot, proof).toBuilder()
        .setEntriesProof(
            ByteString.copyFrom(falsifyPayload(snapshot.proveEntries(indexes)).toArray()))
        .build();
  }

  @Override
  public void getBoundaries(
      GetBoundariesRequest request, StreamObserver<GetBoundariesResponse> responses) {
    // One at a time, so that the client must ask repeatedly.
    List<ByteString> fields =
        log.getBoundaries().stream()
            .skip(request.getFirstEpoch())
            .limit(1)
            .map(own -> firstBoundary != null && request.getFirstEpoch() == 0 ? firstBoundary : own)
            .map(WireBytes::encodeField)
            .toList();
    GetBoundariesResponse.Builder response =
        GetBoundariesResponse.newBuilder().addAllOrderCertificates(fields);
    log.getBoundaries().stream()
        .skip(request.getFirstEpoch())
        .findFirst()
        .ifPresent(
            first ->
                response.setFirstQuorumCertificate(WireBytes.encodeField(first.certificate())));
    if (firstQuorumCertificate != null) {
      response.setFirstQuorumCertificate(WireBytes.encodeField(firstQuorumCertificate));
    }
    answerRead(responses, _ -> response.build());
  }

  @Override
  public void recover(RecoverRequest request, StreamObserver<RecoverResponse> responses) {
    RecoveryReport report =
        new RecoveryReport(
            new Nonce(0, 0),
            !request.getCertificate().isEmpty(),
            getSnapshot().order.certificate(),
            true);
    answerRead(
        responses,
        _ -> RecoverResponse.newBuilder().setReport(WireBytes.encodeField(report)).build());
  }

  @Override
  public void getStatus(GetStatusRequest request, StreamObserver<GetStatusResponse> responses) {
    if (behavior != Behavior.PAUSED) {
      ByteString checkpoint = WireBytes.encodeField(log.getLatest().order.checkpoint());
      responses.onNext(
          GetStatusResponse.newBuilder()
              .setActive(behavior != Behavior.NOT_ACTIVE)
              .setCheckpoint(checkpoint)
              .setLogStalled(isLogStalled)
              .setLogOverloaded(isLogOverloaded)
              .build());
      statusCount.incrementAndGet();
      responses.onCompleted();
    }
  }

  private boolean admitCall(StreamObserver<?> responses) {
    Behavior current = behavior;
    boolean isRefused = current == Behavior.NOT_ACTIVE || current == Behavior.REFUSING;
    if (isRefused) {
      responses.onError(Status.UNAVAILABLE.withDescription(errorText).asRuntimeException());
    }
    return !isRefused && current != Behavior.PAUSED;
  }

  private <R> void answerRead(StreamObserver<R> responses, Function<Snapshot, R> createAnswer) {
    readCount.incrementAndGet();
    beforeRead.run();
    if (admitCall(responses)) {
      responses.onNext(createAnswer.apply(getSnapshot()));
      responses.onCompleted();
    }
  }

  private boolean isDenying() {
    return behavior == Behavior.DENYING || behavior == Behavior.FALSE_COUNTERS;
  }

  private Snapshot getSnapshot() {
    if (lastSnapshot != null) {
      return lastSnapshot;
    }
    return behavior == Behavior.STALE ? log.getFirst() : log.getLatest();
  }

  private ByteString createSaved(Snapshot snapshot) {
    Reply first = snapshot.signReply(0, 0);
    List<Reply> replies =
        switch (behavior) {
          case TOO_FEW_REPLIES -> List.of(first);
          case REPEATED_REPLY -> List.of(first, first);
          case MIXED_COMMITTEES -> List.of(first, snapshot.signReply(1, 0));
          default -> snapshot.createSaved().replies();
        };
    return WireBytes.encodeField(new SavedCheckpoint(snapshot.order, replies));
  }

  private RangeResponse createRange(Snapshot snapshot, long firstIndex, long endIndex) {
    return RangeResponse.newBuilder()
        .setOrderCertificate(WireBytes.encodeField(snapshot.order))
        .addAllSlices(
            snapshot.sliceRange(firstIndex, endIndex).stream()
                .skip(behavior == Behavior.OMITTED_ENTRIES ? 1 : 0)
                .map(slice -> WireBytes.encodeField(falsifySlice(slice)))
                .toList())
        .build();
  }

  private static StateResponse createState(Snapshot snapshot, Encodable proof) {
    return StateResponse.newBuilder()
        .setOrderCertificate(WireBytes.encodeField(snapshot.order))
        .setStateSummary(WireBytes.encodeField(snapshot.summary))
        .setProof(WireBytes.encodeField(proof))
        .build();
  }

  private RunProof falsifyRun(RunProof proof, Snapshot snapshot) {
    Run run = proof.run();
    return switch (behavior) {
      case WRONG_INDEX ->
          new RunProof(
              new Run(run.bundle(), run.skippedCount(), run.firstIndex() + 1),
              proof.runPath(),
              proof.blockPath());
      case WRONG_SUBJECT -> snapshot.proveRun(other -> other.firstIndex() == 0).orElseThrow();
      default -> proof;
    };
  }

  private BlockSlice falsifySlice(BlockSlice slice) {
    List<BlockSlice.Part> parts =
        slice.parts().stream()
            // A bundle's encoding ends with its last instruction.
            .map(
                part ->
                    new BlockSlice.Part(
                        Decoder.decodeAll(falsifyPayload(part.bundle().toBytes()), Bundle::decode),
                        part.skippedCount()))
            .toList();
    long firstIndex = slice.firstIndex() + (behavior == Behavior.WRONG_INDEX ? 1 : 0);
    return new BlockSlice(firstIndex, parts, slice.runsPath(), slice.blockPath());
  }

  private ByteString encodeBundle(Bundle bundle) {
    Bytes encoding = bundle.toBytes();
    return ByteString.copyFrom(
        (behavior == Behavior.ALTERED_BUNDLE ? flipLastBit(encoding) : encoding).toArray());
  }

  private static Bytes flipLastBit(Bytes bytes) {
    return CodecAssertions.flipBit(bytes, bytes.getLength() * Byte.SIZE - 1);
  }

  private Bytes falsifyPayload(Bytes payload) {
    return behavior == Behavior.ALTERED_PAYLOAD ? flipLastBit(payload) : payload;
  }
}
