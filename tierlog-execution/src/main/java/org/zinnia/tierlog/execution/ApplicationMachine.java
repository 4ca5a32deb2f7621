package org.zinnia.tierlog.execution;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.application.ApplicationConfiguration;
import org.zinnia.tierlog.application.ApplicationFactory;
import org.zinnia.tierlog.application.MemberInfo;
import org.zinnia.tierlog.application.OutcomeCode;
import org.zinnia.tierlog.application.Query;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.Membership;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.merkle.MerkleAccumulator;
import org.zinnia.tierlog.protocol.state.FeedBatch;
import org.zinnia.tierlog.protocol.state.FeedEvent;
import org.zinnia.tierlog.protocol.state.FeedHead;
import org.zinnia.tierlog.protocol.state.FeedLeaf;
import org.zinnia.tierlog.protocol.state.JarInstruction;
import org.zinnia.tierlog.protocol.state.QuotaTable;
import org.zinnia.tierlog.runtime.ApplicationRuntime;
import org.zinnia.tierlog.runtime.state.ChunkVerifier;
import org.zinnia.tierlog.runtime.state.StateSnapshot;

/**
 * Runs the application that the configuration pins. It runs none of its code before a block needs
 * it, so restoring or verifying a state needs no jar, and cannot hang.
 */
public final class ApplicationMachine implements StateMachine {
  private static final System.Logger LOGGER = System.getLogger(ApplicationMachine.class.getName());

  private final BiFunction<ApplicationSpec, Integer, ApplicationFactory> factories;
  private Configuration configuration;
  private @Nullable ApplicationSpec override;

  /** The rows, with a reference, while {@link #runtime} is null. */
  private @Nullable StateSnapshot idleState;

  private @Nullable ApplicationRuntime runtime;
  private boolean isConfigurationDue = true;
  private long timestampMs;
  private long logSize;
  private final List<FeedLeaf> events = new ArrayList<>();
  private long exceptionCount;

  /** Starts from {@code state}, to which {@code configuration} has not been applied yet. */
  public ApplicationMachine(
      BiFunction<ApplicationSpec, Integer, ApplicationFactory> factories,
      Configuration configuration,
      StateSnapshot state) {
    this.factories = factories;
    this.configuration = configuration;
    this.idleState = retainState(state);
  }

  /** Returns what the application of {@code spec} sees of {@code configuration}. */
  public static ApplicationConfiguration convertConfiguration(
      Configuration configuration, ApplicationSpec spec) {
    Map<String, String> settings = new HashMap<>(spec.settings());
    if (hasQuota(configuration, spec)) {
      settings.remove(QuotaTable.SETTING);
    }
    return new ApplicationConfiguration(
        configuration.memberships().stream().map(ApplicationMachine::convertMembership).toList(),
        settings);
  }

  /** The built-in ledger has limits of its own. */
  public static boolean hasQuota(Configuration configuration, ApplicationSpec spec) {
    return configuration.version() >= ProtocolVersion.ROW_TREES && spec.jarSha256() != null;
  }

  private static MemberInfo convertMembership(Membership membership) {
    Member member = membership.member();
    Map<String, String> attributes = new HashMap<>();
    attributes.put(MemberInfo.ACCOUNT_COUNT, Integer.toString(member.accountCount()));
    attributes.put(MemberInfo.OPENING_BALANCE, Long.toString(member.openingBalance()));
    Bytes encryptionKey = member.encryptionKey();
    if (encryptionKey != null) {
      attributes.put(MemberInfo.ENCRYPTION_KEY, encryptionKey.toHex());
    }
    return new MemberInfo(
        member.name(),
        membership.isActive(),
        member.clientKeys().stream().map(Bytes::toHex).toList(),
        attributes);
  }

  private <T> T callRuntime(Function<ApplicationRuntime, T> call) {
    try {
      return call.apply(runtime == null ? startRuntime() : runtime);
    } catch (OutOfMemoryError e) {
      // Any other thread may have failed too, so the process must end.
      throw e;
    } catch (RuntimeException | Error e) {
      throw new ApplicationFailedException(e.toString(), e);
    }
  }

  /** Like {@link #callRuntime}, for a call whose exception may quote an instruction. */
  private <T> T callInBlock(Function<ApplicationRuntime, T> call) {
    ApplicationRuntime started = callRuntime(Function.identity());
    try {
      return call.apply(started);
    } catch (OutOfMemoryError e) {
      throw e;
    } catch (Throwable e) {
      throw new ApplicationFailedException(e.getClass().getName(), new RedactedException(e));
    }
  }

  private ApplicationRuntime startRuntime() {
    ApplicationSpec spec = Objects.requireNonNullElse(override, configuration.application());
    ApplicationConfiguration converted = convertConfiguration(configuration, spec);
    StateSnapshot state = Objects.requireNonNull(idleState);
    ApplicationRuntime started =
        new ApplicationRuntime(
            factories.apply(spec, configuration.version()),
            converted,
            configuration.version(),
            state,
            this::logException);
    started.setUnnamedTerm(configuration.unnamedTerm());
    if (hasQuota(configuration, spec)) {
      started.setQuota(QuotaTable.readQuotaBytes(spec.settings()), converted.members().size());
    }
    runtime = started;
    idleState = null;
    state.release();
    started.beginBlock(timestampMs, logSize);
    if (isConfigurationDue) {
      isConfigurationDue = false;
      events.addAll(started.applyConfiguration(converted));
    }
    return started;
  }

  private void scheduleConfiguration() {
    if (runtime != null) {
      idleState = runtime.createFinalSnapshot();
      runtime = null;
    }
    isConfigurationDue = true;
  }

  /** A member may be able to cause an exception with every instruction, so few are logged. */
  private void logException(long index, RuntimeException exception) {
    if (Long.bitCount(++exceptionCount) == 1) {
      String call = index == FeedEvent.NO_INDEX ? "the end of a block" : "index " + index;
      LOGGER.log(
          System.Logger.Level.ERROR,
          "Rolled back " + call + ", after application exception number " + exceptionCount,
          new RedactedException(exception));
    }
  }

  @Override
  public void overrideApplication(@Nullable ApplicationSpec application) {
    if (application != null && !application.equals(override)) {
      scheduleConfiguration();
    }
    override = application;
  }

  @Override
  public void beginBlock(long blockTimestampMs, long firstIndex, long endIndex) {
    logSize = firstIndex;
    // The genesis is applied at time 0, and an override at the time of its first block.
    timestampMs = override == null ? 0 : blockTimestampMs;
    callRuntime(Function.identity()).beginBlock(blockTimestampMs, endIndex);
    logSize = endIndex;
    timestampMs = blockTimestampMs;
  }

  @Override
  public byte[] executeInstructions(long firstIndex, int member, List<Bytes> instructions) {
    return callInBlock(current -> current.executeRun(firstIndex, member, instructions));
  }

  /** A signed bundle may be ordered after an upgrade, so only execution can make this check. */
  @Override
  public byte[] executeRun(long firstIndex, BundleHeader bundle, List<Bytes> instructions) {
    StreamId stream = bundle.stream();
    // Each of a gateway's records names its own application.
    boolean isGatewayStream = StreamId.isGatewayStream(stream.stream());
    if (!isGatewayStream && !acceptsApplication(bundle.applicationId())) {
      byte[] codes = new byte[instructions.size()];
      Arrays.fill(codes, (byte) OutcomeCode.WRONG_APPLICATION.code());
      return codes;
    }
    callRuntime(Function.identity()).setTerm(bundle.term());
    return isGatewayStream
        ? executeGatewayRecords(firstIndex, stream.member(), instructions)
        : executeInstructions(firstIndex, stream.member(), instructions);
  }

  /** A retroactive jar also executes the saved instructions of the jar that it corrects. */
  private boolean acceptsApplication(long applicationId) {
    ApplicationSpec recorded = configuration.application();
    ApplicationSpec running = Objects.requireNonNullElse(override, recorded);
    return configuration.version() < ProtocolVersion.BUNDLE_APPLICATIONS
        || applicationId == configuration.computeApplicationId(running)
        || (applicationId == configuration.computeApplicationId()
            && recorded.jarSha256() != null
            && running.jarSha256() != null);
  }

  private byte[] executeGatewayRecords(long firstIndex, int member, List<Bytes> records) {
    Hash jarSha256 = Objects.requireNonNullElse(override, configuration.application()).jarSha256();
    byte[] codes = new byte[records.size()];
    List<Bytes> payloads = new ArrayList<>(codes.length);
    for (int offset = 0; offset <= codes.length; offset++) {
      Bytes payload =
          offset < codes.length
              ? JarInstruction.selectPayload(records.get(offset), jarSha256)
              : null;
      if (payload != null) {
        payloads.add(payload);
        continue;
      }
      int start = offset - payloads.size();
      byte[] runCodes = executeInstructions(firstIndex + start, member, payloads);
      System.arraycopy(runCodes, 0, codes, start, runCodes.length);
      payloads.clear();
      if (offset < codes.length) {
        codes[offset] = (byte) OutcomeCode.WRONG_APPLICATION.code();
      }
    }
    return codes;
  }

  @Override
  public void endBlock() {
    events.addAll(callInBlock(ApplicationRuntime::endBlock));
  }

  @Override
  public List<FeedLeaf> takeEvents() {
    List<FeedLeaf> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  @Override
  public void applyConfiguration(Configuration next) {
    applyConfiguration(next, timestampMs, logSize);
  }

  /** Applies {@code next} after a block that another state machine has executed. */
  public void applyConfiguration(Configuration next, long blockTimestampMs, long blockEndIndex) {
    logSize = blockEndIndex;
    configuration = next;
    timestampMs = blockTimestampMs;
    scheduleConfiguration();
    var _ = callRuntime(Function.identity());
  }

  @Override
  public Snapshot createSnapshot() {
    return new RowSnapshot(
        idleState == null || isConfigurationDue
            ? callRuntime(ApplicationRuntime::createSnapshot)
            : retainState(idleState));
  }

  @Override
  public void restoreSnapshot(List<Bytes> chunks, Hash expectedDigest, Configuration restored) {
    StateSnapshot loaded = StateSnapshot.loadChunks(chunks.iterator(), expectedDigest);
    shareSnapshot(wrapSnapshot(loaded), restored);
    loaded.release();
  }

  @Override
  public void shareSnapshot(Snapshot snapshot, Configuration restored) {
    idleState = retainState(((RowSnapshot) snapshot).state());
    configuration = restored;
    runtime = null;
    isConfigurationDue = false;
  }

  @Override
  public Consumer<Bytes> createChunkCheck(Hash expectedDigest, Configuration restored) {
    return new ChunkVerifier(expectedDigest)::verifyChunk;
  }

  @Override
  public void verifySnapshot(List<Bytes> chunks, Hash expectedDigest, Configuration restored) {
    ChunkVerifier verifier = new ChunkVerifier(expectedDigest);
    chunks.forEach(verifier::verifyChunk);
    verifier.checkComplete();
  }

  public static Snapshot wrapSnapshot(StateSnapshot state) {
    return new RowSnapshot(state);
  }

  private static StateSnapshot retainState(StateSnapshot state) {
    Checks.checkState(state.tryRetain(), "the snapshot has been released");
    return state;
  }

  private record RowSnapshot(StateSnapshot state) implements Snapshot {
    @Override
    public boolean tryRetain() {
      return state.tryRetain();
    }

    @Override
    public void release() {
      state.release();
    }

    @Override
    public Hash getDigest() {
      return state.getDigest();
    }

    @Override
    public long getChangedBytes() {
      return state.getChangedBytes();
    }

    @Override
    public long getEncodedBytes() {
      return state.getEncodedBytes();
    }

    @Override
    public Bytes proveRows(Query query) {
      return state.proveQuery(query);
    }

    @Override
    public MerkleAccumulator getFeed(int member) {
      return FeedHead.parseRow(
              state.getValue(FeedBatch.ACCUMULATORS, FeedBatch.createAccumulatorKey(member)))
          .accumulator();
    }

    @Override
    public List<Bytes> toChunks() {
      return state.listChunks();
    }
  }
}
