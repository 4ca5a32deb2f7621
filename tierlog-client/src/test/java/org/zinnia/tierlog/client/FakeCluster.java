package org.zinnia.tierlog.client;

import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.util.MutableHandlerRegistry;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.zinnia.tierlog.application.Row;
import org.zinnia.tierlog.application.Table;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.ApplicationSpec;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.GovernanceProposal;
import org.zinnia.tierlog.protocol.cluster.GovernanceRecord;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberChange;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecordBatch;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.Parameters;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.cluster.SiteSwitch;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.BlstScheme;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.NativeEd25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.ledger.Outcome;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.proof.ClientToken;

/** Eight {@link FakeReplica}s in two committees, on loopback ports with TLS and token checks. */
public final class FakeCluster implements AutoCloseable {
  static final int MEMBER_COUNT = 8;
  static final Crypto CRYPTO = new Crypto(new BlstScheme(), new NativeEd25519Scheme());

  record Keys(
      Signer vote,
      Signer reply,
      Signer client,
      Bytes possessionProof,
      KeyPair tls,
      X509Certificate certificate) {}

  private static final Map<Integer, Keys> KEYS = new ConcurrentHashMap<>();

  private final List<Server> servers = new ArrayList<>();
  private final List<FakeReplica> replicas = new ArrayList<>();
  private final Genesis genesis;
  private FakeLog log;

  /** Starts a cluster in which a client does not leave a slow replica within the time of a test. */
  public FakeCluster() throws IOException, GeneralSecurityException {
    this(60_000);
  }

  FakeCluster(int resendTimeoutMs) throws IOException, GeneralSecurityException {
    this(new Parameters(10, 10, 10, 100, 100, resendTimeoutMs, 20, 8 << 20, 1000, ""));
  }

  private FakeCluster(Parameters parameters) throws IOException, GeneralSecurityException {
    this(parameters, ProtocolVersion.LATEST, null);
  }

  private FakeCluster(Parameters parameters, int protocolVersion, ApplicationSpec application)
      throws IOException, GeneralSecurityException {
    List<MutableHandlerRegistry> registries = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (int id = 0; id < MEMBER_COUNT; id++) {
      registries.add(new MutableHandlerRegistry());
      servers.add(startServer(getKeys(id), registries.getLast()));
      members.add(createMember(id, servers.getLast().getPort()));
    }
    Genesis base = new Genesis("test", createHash("seed"), 2, parameters, members, protocolVersion);
    genesis = application == null ? base : base.withApplication(application);
    Epoch epoch = Epoch.createFirst(genesis, CRYPTO);
    log = new FakeLog(epoch);
    for (int id = 0; id < MEMBER_COUNT; id++) {
      replicas.add(new FakeReplica(log));
      registries
          .get(id)
          .addService(
              ServerInterceptors.intercept(
                  replicas.getLast(), createTokenCheck(replicas.getLast(), id)));
    }
  }

  /** A call for boundaries has four block timeouts, which then cover a cold TLS handshake. */
  public static FakeCluster createWithLongTimeouts() throws IOException, GeneralSecurityException {
    return new FakeCluster(
        new Parameters(1000, 1000, 1000, 20_000, 20_000, 60_000, 500, 8 << 20, 3_600_000, ""));
  }

  public static FakeCluster createWithVersion(int protocolVersion)
      throws IOException, GeneralSecurityException {
    return new FakeCluster(
        new Parameters(10, 10, 10, 100, 100, 60_000, 20, 8 << 20, 1000, ""), protocolVersion, null);
  }

  public static FakeCluster createWithApplication(int protocolVersion, ApplicationSpec application)
      throws IOException, GeneralSecurityException {
    return new FakeCluster(
        new Parameters(10, 10, 10, 100, 100, 60_000, 20, 8 << 20, 1000, ""),
        protocolVersion,
        application);
  }

  public static FakeCluster createWithRetention(long retentionS)
      throws IOException, GeneralSecurityException {
    return new FakeCluster(
        new Parameters(10, 10, 10, 100, 100, 60_000, 20, 8 << 20, 1000, "")
            .withRetentionS(retentionS));
  }

  public void advanceTime(long durationMs) {
    log.timeOffsetMs = log.getLatest().order.checkpoint().timestampMs() + durationMs;
    log.commitEmptyBlocks(1);
  }

  /** Advances the log's time by the retention period, and returns the state that has expired. */
  FakeLog.Snapshot expireHistory() {
    FakeLog.Snapshot base = log.getLatest();
    advanceTime(1000 * genesis.parameters().retentionS());
    return base;
  }

  void pruneHistory() {
    FakeLog.Snapshot base = expireHistory();
    replicas.forEach(replica -> replica.horizon = base);
  }

  /** Makes every replica report a healthy status, and refuse all other calls. */
  public void refuseAllCalls() {
    setBehaviorOfAll(FakeReplica.Behavior.REFUSING);
  }

  public Genesis getGenesis() {
    return genesis;
  }

  public static Bytes getClientSecret(int member) {
    return createHash("client " + member).toBytes();
  }

  public static Bytes getVoteSecret(int member) {
    return createHash("vote " + member).toBytes();
  }

  static Hash createHash(String text) {
    return Hash.compute(Bytes.encodeUtf8(text));
  }

  static Keys getKeys(int siteId) {
    return KEYS.computeIfAbsent(siteId, FakeCluster::createKeys);
  }

  FakeLog getLog() {
    return log;
  }

  FakeReplica getReplica(int member) {
    return replicas.get(member);
  }

  void setBehaviorOfAll(FakeReplica.Behavior behavior) {
    replicas.forEach(replica -> replica.behavior = behavior);
  }

  /** Sets the outcome that later blocks certify for every instruction. */
  public void setOutcome(Outcome outcome) {
    log.outcome = outcome;
  }

  /** Makes later blocks certify these rows, of which each answer has one or two pages. */
  public void setRows(Map<Table, List<Row>> rowsByTable) {
    log.rows = new FakeRows(rowsByTable);
  }

  /** While set, clients can connect and read, but no instruction is ordered. */
  public void setRefusingBundles(boolean isRefusing) {
    for (FakeReplica replica : replicas) {
      replica.retryAfterMs = 20;
      replica.remainingRefusals.set(isRefusing ? Integer.MAX_VALUE : 0);
    }
  }

  /** Orders a governance record after which {@code secret} is the member's only client key. */
  public void replaceClientKey(int member, Bytes secret) {
    changeMember(
        member,
        log.getLatest()
            .epoch
            .getConfiguration()
            .getMember(member)
            .withClientKeys(List.of(CRYPTO.ed25519().createSigner(secret).getPublicKey())));
  }

  public void replaceDecryptionKey(int member, Bytes secret) {
    changeKeys(member, null, CRYPTO.ed25519().createSigner(secret).getPublicKey());
  }

  /** Lists a certificate for {@code member} that its replica does not present. */
  void listOtherCertificate(int member) {
    changeKeys(member, Bytes.encodeUtf8("certificate " + member), null);
  }

  /** A null argument keeps that key. */
  private void changeKeys(int member, Bytes certificate, Bytes encryptionKey) {
    Member old = log.getLatest().epoch.getConfiguration().getMember(member);
    changeMember(
        member,
        new Member(
            old.name(),
            old.region(),
            old.peerAddress(),
            old.clientAddress(),
            old.voteKey(),
            old.possessionProof(),
            old.replyKey(),
            certificate == null ? old.tlsCertificate() : certificate,
            old.clientKeys(),
            old.accountCount(),
            old.openingBalance(),
            old.governanceKey(),
            encryptionKey == null ? old.encryptionKey() : encryptionKey));
  }

  private void changeMember(int member, Member changed) {
    Configuration current = log.getLatest().epoch.getConfiguration();
    GovernanceProposal proposal =
        new GovernanceProposal(
            current.number() + 1,
            1_000_000,
            List.of(new MemberChange(member, changed)),
            List.of(),
            current.committeeCount(),
            current.parameters());
    commitProposal(proposal);
  }

  /** Retires every vote key in one record. Later certificates of this log are invalid. */
  void rotateVoteKeys() throws GeneralSecurityException {
    Configuration current = log.getLatest().epoch.getConfiguration();
    List<MemberChange> changes = new ArrayList<>();
    for (int id = 0; id < MEMBER_COUNT; id++) {
      changes.add(new MemberChange(id, createMember(MEMBER_COUNT + id, servers.get(id).getPort())));
    }
    commitProposal(
        new GovernanceProposal(
            current.number() + 1,
            1_000_000,
            changes,
            List.of(),
            current.committeeCount(),
            current.parameters()));
  }

  public void changeApplication(ApplicationSpec application) {
    Configuration current = log.getLatest().epoch.getConfiguration();
    commitProposal(
        new GovernanceProposal(
            current.number() + 1,
            1_000_000,
            List.of(),
            List.of(),
            current.committeeCount(),
            current.parameters(),
            null,
            application));
  }

  /** Registers a secondary site of {@code member}, which the server of replica 0 stands in for. */
  public void addSecondarySite(int member) throws GeneralSecurityException {
    Configuration current = log.getLatest().epoch.getConfiguration();
    int id = NodeIds.getStandbyId(member);
    Member site = createMember(id, servers.getFirst().getPort());
    commitProposal(
        new GovernanceProposal(
            current.number() + 1,
            1_000_000,
            List.of(),
            List.of(),
            current.committeeCount(),
            current.parameters(),
            null,
            null,
            List.of(new ObserverChange(id, site))));
  }

  public void switchSite(int member) {
    log.endEpoch(
        new MemberRecordBatch(
            List.of(
                new MemberRecord(
                    member,
                    0,
                    new SiteSwitch(new Nonce(1, 2)),
                    0,
                    getKeys(member).client().sign(Bytes.EMPTY)))));
  }

  public void activateNextVersion() {
    Configuration current = log.getLatest().epoch.getConfiguration();
    commitProposal(
        new GovernanceProposal(
            current.number() + 1,
            1_000_000,
            List.of(),
            List.of(),
            current.committeeCount(),
            current.parameters(),
            current.version() + 1));
  }

  private void commitProposal(GovernanceProposal proposal) {
    Epoch epoch = log.getLatest().epoch;
    Map<Integer, Bytes> signatures = new HashMap<>();
    for (int id = 0; id < MEMBER_COUNT; id++) {
      signatures.put(id, getKeys(id).vote().sign(proposal.createMessage(epoch.getClusterId())));
    }
    log.endEpoch(GovernanceRecord.assemble(epoch, proposal, signatures));
  }

  /** Leaves only replicas that refuse every call with {@code errorText}. */
  public void refuseCalls(String errorText) {
    replicas.forEach(replica -> replica.errorText = errorText);
    setBehaviorOfAll(FakeReplica.Behavior.REFUSING);
  }

  public void startTerm(long number) {
    log.startTerm(number);
  }

  public void runBeforeOutcomeReads(Runnable task) {
    replicas.forEach(replica -> replica.beforeOutcomes = task);
  }

  public void endEpoch() {
    log.endEpoch();
  }

  public FakeLog copyLog() {
    return log.copy();
  }

  /**
   * Resumes from {@code backup} by a recovery plan. The first {@code holderCount} replicas miss it.
   */
  public void resumeLog(FakeLog backup, long term, int holderCount) {
    backup.startTerm(term);
    restoreLog(backup, holderCount);
  }

  /** Gives {@code backup} to all but the first {@code holderCount} replicas. */
  public void restoreLog(FakeLog backup, int holderCount) {
    log = backup;
    replicas.stream().skip(holderCount).forEach(replica -> replica.log = backup);
  }

  /** Makes the current log commit no further nonce. */
  public void stopLog() {
    log.isStopped = true;
  }

  public void stopReplica(int member) throws InterruptedException {
    servers.get(member).shutdownNow().awaitTermination();
  }

  public int countArrivals() {
    return replicas.stream().mapToInt(replica -> replica.arrivals.size()).sum();
  }

  /** Returns the token of the writer that {@link #commitBundle} acts as. */
  static RetryToken createToken(String id) {
    return new RetryToken(InstructionId.parse(id), 7);
  }

  /** Signs a bundle of text instructions. */
  Bundle createBundle(RetryToken firstToken, String... texts) {
    InstructionId firstId = firstToken.id();
    List<Bytes> instructions = Stream.of(texts).map(Bytes::encodeUtf8).toList();
    BundleHeader header =
        Bundle.createHeader(
            new StreamId(firstId.member(), firstId.stream()),
            BundleHeader.getRequiredTerm(log.getLatest().epoch),
            firstId.sequence(),
            firstToken.writerId(),
            instructions);
    return new Credentials(
            genesis.computeClusterId(), firstId.member(), 0, getKeys(firstId.member()).client())
        .signBundle(header, instructions);
  }

  /** Orders text instructions in a block of their own, as another client would. */
  public void commitBundle(String firstId, String... texts) {
    log.commitBlock(List.of(createBundle(createToken(firstId), texts)));
  }

  @Override
  public void close() {
    servers.forEach(Server::shutdownNow);
  }

  private static Server startServer(Keys keys, MutableHandlerRegistry registry) throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .sslContext(
            GrpcSslContexts.configure(
                    SslContextBuilder.forServer(keys.tls().getPrivate(), keys.certificate()))
                .build())
        .fallbackHandlerRegistry(registry)
        .build()
        .start();
  }

  private static ServerInterceptor createTokenCheck(FakeReplica replica, int member) {
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!Set.of("GetBoundaries", "ProveFreshness")
            .contains(call.getMethodDescriptor().getBareMethodName())) {
          Decoder.decodeAll(Bytes.wrap(headers.get(ClientToken.METADATA_KEY)), ClientToken::decode)
              .verify(replica.log.getLatest().epoch, member, System.currentTimeMillis());
        }
        return next.startCall(call, headers);
      }
    };
  }

  private static Member createMember(int id, int port) throws GeneralSecurityException {
    Keys keys = getKeys(id);
    Address address = new Address(InetAddress.getLoopbackAddress().getHostAddress(), port);
    return new Member(
        "bank-" + id,
        id % 2 == 0 ? "east" : "west",
        NodeIds.isObserver(id) ? new Address(address.host(), id) : address,
        address,
        keys.vote().getPublicKey(),
        keys.possessionProof(),
        keys.reply().getPublicKey(),
        Bytes.wrap(keys.certificate().getEncoded()),
        List.of(keys.client().getPublicKey()),
        NodeIds.isObserver(id) ? 0 : 1,
        0);
  }

  private static Keys createKeys(int member) {
    Bytes voteSecret = getVoteSecret(member);
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      KeyPair tls = generator.generateKeyPair();
      X500Name name = new X500Name("CN=replica");
      Date expired = Date.from(Instant.EPOCH);
      return new Keys(
          CRYPTO.bls().createSigner(voteSecret),
          CRYPTO.ed25519().createSigner(createHash("reply " + member).toBytes()),
          CRYPTO.ed25519().createSigner(getClientSecret(member)),
          CRYPTO.bls().provePossession(voteSecret),
          tls,
          new JcaX509CertificateConverter()
              .getCertificate(
                  new JcaX509v3CertificateBuilder(
                          name, BigInteger.ONE, expired, expired, name, tls.getPublic())
                      .build(
                          new JcaContentSignerBuilder("SHA256withECDSA").build(tls.getPrivate()))));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new AssertionError(e);
    }
  }
}
