package org.zinnia.tierlog.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.client.BoundaryFetcher;
import org.zinnia.tierlog.client.BoundaryOffers;
import org.zinnia.tierlog.client.ClientContext;
import org.zinnia.tierlog.client.TierlogClient;
import org.zinnia.tierlog.client.TierlogException;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.QuorumCertificate;
import org.zinnia.tierlog.protocol.api.RecoverRequest;
import org.zinnia.tierlog.protocol.api.RecoverResponse;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.NodeIds;
import org.zinnia.tierlog.protocol.cluster.Quorums;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.governance.RecoveryCertificate;
import org.zinnia.tierlog.protocol.governance.RecoveryPlan;
import org.zinnia.tierlog.protocol.governance.RecoveryPlanner;
import org.zinnia.tierlog.protocol.governance.RecoveryReport;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.protocol.proof.WireBytes;

/** Calls {@code Recover} on every replica of the current epoch, with or without a vote. */
final class RecoveryClient {
  /** Covers a TLS handshake with each member of the largest cluster. */
  private static final int MAX_CALL_TIMEOUT_S = 20;

  /** Leaves room for the plan in a request. */
  private static final int MAX_BOUNDARY_BYTES = Limits.MAX_BUNDLE_BYTES;

  private final ClientOptions options;
  private final Set<Integer> ignoredNodes;
  private final EpochChain epochs;
  private final Epoch epoch;
  private final List<OrderCertificate> boundaries;
  private final List<Integer> followers;

  /** Those that only a later epoch lists, whose boundaries no reachable replica has committed. */
  private final List<Integer> unlistedNodes;

  private final TierlogClient client;
  private final long timeoutMs;

  /** The epoch of each replica's last report. */
  private final Map<Integer, Long> epochsByNode = new ConcurrentHashMap<>();

  RecoveryClient(ClientOptions options, ClientContext context, Epoch epoch, LossConsentOptions loss)
      throws IOException {
    this.options = options;
    this.ignoredNodes = loss.getIgnoredNodes();
    this.epochs = context.getEpochs();
    this.epoch = epoch;
    this.boundaries = context.getEpochs().getBoundaries(epoch.getNumber());
    Configuration configuration = epoch.getConfiguration();
    List<Integer> knownNodes =
        BoundaryOffers.fetchKnownConfigurations(context.getEpochs()).stream()
            .flatMap(known -> known.listNodes().stream())
            .distinct()
            .toList();
    this.unlistedNodes =
        knownNodes.stream()
            .filter(node -> !configuration.hasNode(node) && !loss.ignoredFollowers.contains(node))
            .toList();
    for (int node : loss.ignoredFollowers) {
      Checks.checkArgument(
          (configuration.hasNode(node) || knownNodes.contains(node))
              && !configuration.isVoter(node),
          "--ignore-observer is %d, expected the id of a standby, an observer or a learner of epoch %d",
          node,
          epoch.getNumber());
    }
    this.followers =
        configuration.listNodes().stream()
            .filter(node -> !configuration.isVoter(node) && !loss.ignoredFollowers.contains(node))
            .toList();
    this.client = options.newClient(context).createStatusClient();
    this.timeoutMs = Math.min(options.timeoutS, MAX_CALL_TIMEOUT_S) * 1000L;
  }

  Epoch getEpoch() {
    return epoch;
  }

  /**
   * Returns a planner with the current reports of the replicas that answer, and prints those
   * without a vote that do not.
   */
  RecoveryPlanner createPlanner(Output output) throws IOException {
    Map<Integer, RecoveryReport> reports =
        callReplicas(
            Stream.concat(epoch.getValidators().getMembers().stream(), followers.stream()).toList(),
            _ -> RecoverRequest.getDefaultInstance());
    List<Integer> absent =
        Stream.concat(followers.stream(), unlistedNodes.stream())
            .filter(node -> !reports.containsKey(node))
            .toList();
    if (!absent.isEmpty()) {
      output.printProgress(
          "the standbys, observers or learners %s do not answer, and may hold later blocks"
              .formatted(absent));
    }
    return new RecoveryPlanner(epoch, reports);
  }

  /**
   * Returns the report of a site that later epochs of {@code discarded} list, or null without an
   * answer. The site may be in any of them, and accepts only a token for its node id in that one,
   * so each of its distinct entries is tried, the latest first.
   */
  @Nullable RecoveryReport fetchUnlistedReport(int site, EpochChain discarded) {
    if (ignoredNodes.contains(epoch.getConfiguration().getNodeId(site))) {
      return null;
    }
    record SiteEntry(int node, Address clientAddress, Bytes tlsCertificate) {}
    Set<SiteEntry> triedEntries = new HashSet<>();
    for (long number = discarded.getLatestEpoch().getNumber();
        number > epoch.getNumber();
        number--) {
      Configuration configuration = discarded.getEpoch(number).getConfiguration();
      Member listed = configuration.findSite(site);
      int node = configuration.getNodeId(site);
      if (listed != null
          && triedEntries.add(
              new SiteEntry(node, listed.clientAddress(), listed.tlsCertificate()))) {
        RecoveryReport report = fetchReport(node, discarded.getBoundaries(number));
        if (report != null) {
          return report;
        }
      }
    }
    return null;
  }

  /**
   * Asks {@code node} of the epoch after {@code knownBoundaries}, and returns null on a failure.
   */
  private @Nullable RecoveryReport fetchReport(int node, List<OrderCertificate> knownBoundaries) {
    try (ClientContext context = options.createContext()) {
      context.getEpochs().addVerifiedBoundaries(knownBoundaries);
      return options
          .newClient(context)
          .createStatusClient()
          .recoverReplica(node, RecoverRequest.getDefaultInstance(), timeoutMs)
          .thenApply(RecoveryClient::decodeReport)
          .join();
    } catch (IOException | CompletionException | IllegalArgumentException | TierlogException _) {
      // That epoch may have revoked this client's key. The plan's summary lists the site as absent.
      return null;
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the plan's carried changes would leave no quorum
   * with keys. No later plan could then be signed.
   */
  void checkNextKeys(RecoveryCertificate certificate) {
    RecoveryPlan plan = certificate.statement();
    Configuration current = epoch.getConfiguration();
    Configuration next = current.applyChange(plan.carried(), 0);
    List<Integer> nextVoters = next.listVoters();
    List<Integer> membersWithoutKeys = new ArrayList<>();
    List<Integer> silentMembers = new ArrayList<>();
    List<Integer> unnamedMembers = new ArrayList<>();
    Map<Integer, CompletableFuture<Optional<RecoverResponse>>> answers = new TreeMap<>();
    for (int member : nextVoters) {
      // The exchange of a member's two ids is its own inverse.
      int site = next.getNodeId(member);
      int node = current.getNodeId(site);
      if (!current.isVoter(node)
          && plan.promotedProcesses().stream().noneMatch(process -> process.siteId() == site)) {
        unnamedMembers.add(member);
      } else if (current.hasNode(node)) {
        // A site that only the carried changes list cannot be asked in this epoch.
        answers.put(
            member,
            client
                .recoverReplica(
                    node, createRequest(certificate, node).setIsDryRun(true).build(), timeoutMs)
                .handle((answer, _) -> Optional.ofNullable(answer)));
      }
    }
    answers.forEach(
        (member, future) -> {
          RecoverResponse answer = future.join().orElse(null);
          if (answer == null) {
            silentMembers.add(member);
          } else if (answer.getLacksNextKeys()) {
            membersWithoutKeys.add(member);
          } else if (!canVoteInTerm(plan, member, answer)) {
            unnamedMembers.add(member);
          }
        });
    int readyCount =
        nextVoters.size()
            - membersWithoutKeys.size()
            - silentMembers.size()
            - unnamedMembers.size();
    Checks.checkArgument(
        membersWithoutKeys.isEmpty() || readyCount >= Quorums.getQuorum(nextVoters.size()),
        "the replicas of members %s lack the keys that the carried changes give them, or move to another address%s%s, which leaves no quorum: put those keys in keys.next and submit again, or propose a new plan with --give-up-changes",
        membersWithoutKeys,
        silentMembers.isEmpty() ? "" : ", and members " + silentMembers + " do not answer",
        unnamedMembers.isEmpty()
            ? ""
            : ", and the plan names no running process of members " + unnamedMembers);
  }

  /** Returns whether the process of {@code member} that gave {@code answer} may vote at once. */
  private static boolean canVoteInTerm(RecoveryPlan plan, int member, RecoverResponse answer) {
    RecoveryReport report;
    try {
      report = WireBytes.decodeField(answer.getReport(), RecoveryReport::decode);
    } catch (DecodeException _) {
      return false;
    }
    boolean isNamedByNonce =
        plan.lostReplicas().stream().anyMatch(lost -> lost.member() == member)
            || plan.promotedProcesses().stream()
                .anyMatch(process -> NodeIds.getVoterId(process.siteId()) == member);
    return plan.containsNonce(report.nonce())
        || (report.isDiskTrusted()
            && (!isNamedByNonce || report.highest().getView().getTerm() >= plan.term()));
  }

  private RecoverRequest.Builder createRequest(RecoveryCertificate certificate, int node) {
    return RecoverRequest.newBuilder()
        .setCertificate(WireBytes.encodeField(certificate))
        .addAllBoundaries(listMissingBoundaries(node));
  }

  /** Returns those of the plan's term once its boundary is known, and else those of its epoch. */
  ValidatorSet getVoters(RecoveryPlan plan) {
    Epoch latest = epochs.getLatestEpoch();
    return (latest.getTerm().number() >= plan.term() ? latest : epoch).getValidators();
  }

  /**
   * Gives {@code certificate} to {@code voters} and to the sites that it promotes, and returns how
   * many of the voters then report a trusted disk.
   */
  int submitPlan(RecoveryCertificate certificate, ValidatorSet voters) throws IOException {
    RecoveryPlan plan = certificate.statement();

    Stream<Integer> promoted =
        plan.promotedProcesses().stream()
            .map(process -> epoch.getConfiguration().getNodeId(process.siteId()))
            .filter(followers::contains);
    Map<Integer, RecoveryReport> reports =
        callReplicas(
            Stream.concat(voters.getMembers().stream(), promoted).distinct().toList(),
            node -> createRequest(certificate, node).build());
    if (epochs.getLatestTerm() < plan.term()
        && reports.values().stream()
            .map(RecoveryReport::highest)
            .anyMatch(highest -> highest.getView().getTerm() >= plan.term())) {
      BoundaryFetcher.fetchOnce(epochs);
    }
    return (int)
        voters.getMembers().stream()
            .map(reports::get)
            .filter(report -> report != null && report.isDiskTrusted())
            .count();
  }

  /** Returns the boundaries that no voter had in its last report. */
  List<Bytes> listFollowerBoundaries() {
    long voterEpoch =
        epoch.getValidators().getMembers().stream()
            .mapToLong(member -> epochsByNode.getOrDefault(member, 0L))
            .max()
            .orElseThrow();
    return boundaries.stream().skip(voterEpoch).map(OrderCertificate::toBytes).toList();
  }

  /** No voter asks an observer for boundaries, and only an observer may have the last ones. */
  private List<ByteString> listMissingBoundaries(int member) {
    List<ByteString> fields = new ArrayList<>();
    long byteCount = 0;
    for (long number = epochsByNode.getOrDefault(member, epoch.getNumber());
        number < boundaries.size();
        number++) {
      fields.add(WireBytes.encodeField(boundaries.get((int) number)));
      byteCount += fields.getLast().size();
      if (byteCount > MAX_BOUNDARY_BYTES) {
        return List.of();
      }
    }
    return fields;
  }

  /** Returns how many voters report a trusted disk. */
  int countTrustedDisks() throws IOException {
    return (int)
        callReplicas(epoch.getValidators().getMembers(), _ -> RecoverRequest.getDefaultInstance())
            .values()
            .stream()
            .filter(RecoveryReport::isDiskTrusted)
            .count();
  }

  /** Returns once a nonce of this client has committed. Nothing proves a replica's report. */
  void checkLogCommits(String errorPrefix, String errorSuffix) throws IOException {
    try {
      client.refreshFloor().join();
    } catch (CompletionException e) {
      throw new IOException(
          errorPrefix
              + ", but the log gives no proof of freshness. It may still resume: "
              + ErrorReporter.findRootCause(e).getMessage()
              + errorSuffix,
          e);
    }
  }

  private static RecoveryReport decodeReport(RecoverResponse answer) {
    return WireBytes.decodeField(answer.getReport(), RecoveryReport::decode)
        .withProofs(
            answer.getLastCommit().isEmpty()
                ? null
                : WireBytes.decodeField(answer.getLastCommit(), OrderCertificate::decode),
            answer.getHeldBlock().isEmpty()
                ? null
                : WireBytes.decodeField(answer.getHeldBlock(), Proposal::decodeBlock));
  }

  private Map<Integer, RecoveryReport> callReplicas(
      List<Integer> nodes, IntFunction<RecoverRequest> requests) throws IOException {
    Map<Integer, RecoveryReport> reports = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (int node : nodes) {
      calls.add(
          client
              .recoverReplica(node, requests.apply(node), timeoutMs)
              .thenApply(RecoveryClient::decodeReport)
              .thenAccept(
                  report -> {
                    reports.put(node, report);
                    QuorumCertificate held = report.highestHeld();
                    epochsByNode.put(node, held == null ? 0 : held.statement().engine().epoch());
                  }));
    }
    try {
      CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException e) {
      if (reports.isEmpty()) {
        throw new IOException(
            "no replica answered: " + ErrorReporter.findRootCause(e).getMessage(), e);
      }
    }
    return reports;
  }
}
