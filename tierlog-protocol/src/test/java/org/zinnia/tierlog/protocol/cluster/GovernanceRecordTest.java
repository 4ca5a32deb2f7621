package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.OrderCertificate;

class GovernanceRecordTest {
  private static final Crypto CRYPTO = Crypto.createNative();
  private static final int MEMBER_COUNT = 7;
  private static final long EXPIRY_MS = 1000;
  private static final Epoch FIRST =
      Epoch.createFirst(
          new Genesis(
              "test",
              Hash.ZERO,
              1,
              Parameters.derive(100, 2, 1),
              IntStream.range(0, MEMBER_COUNT)
                  .mapToObj(GovernanceRecordTest::createMember)
                  .toList()),
          CRYPTO);
  private static final List<Integer> QUORUM = List.of(0, 1, 2, 3, 4);

  @Test
  void aRecordNeedsAQuorumsSignaturesOfItsOwnProposalAndCluster() {
    GovernanceProposal proposal = createProposal(FIRST, List.of(), List.of(6));
    GovernanceRecord valid = sign(FIRST, proposal, QUORUM);
    GovernanceRecord partial = sign(FIRST, proposal, QUORUM.subList(0, 4));
    Genesis genesis = FIRST.getGenesis();
    Epoch otherCluster =
        Epoch.createFirst(
            new Genesis("other", Hash.ZERO, 1, genesis.parameters(), genesis.members()), CRYPTO);

    assertThat(valid.findFault(FIRST, EXPIRY_MS)).isNull();
    assertThat(valid.findFault(FIRST, EXPIRY_MS + 1)).contains("expired");
    assertThat(valid.findFault(otherCluster, 0)).contains("do not match");
    assertThat(partial.findFault(FIRST, 0)).contains("has 4 signatures, expected at least 5");
    assertThat(
            new GovernanceRecord(
                    proposal,
                    new AggregateSignature(
                        valid.signature().signers(), partial.signature().signature()))
                .findFault(FIRST, 0))
        .contains("do not match");
    assertThat(
            new GovernanceRecord(createProposal(FIRST, List.of(), List.of(5)), valid.signature())
                .findFault(FIRST, 0))
        .contains("do not match");
  }

  /** Bug 1108. */
  @Test
  void theRecordThatActivatesLearnersAddsVotersOnlyIfTheOthersAreTooFew() {
    Genesis genesis = FIRST.getGenesis();
    Configuration released =
        Epoch.createFirst(
                new Genesis("test", Hash.ZERO, 1, genesis.parameters(), genesis.members(), 3),
                CRYPTO)
            .getConfiguration();
    List<MemberChange> added = List.of(new MemberChange(MEMBER_COUNT, createMember(MEMBER_COUNT)));
    Function<List<Integer>, List<Integer>> listVotersAfter =
        removed ->
            released
                .applyProposal(
                    new GovernanceProposal(
                        1, EXPIRY_MS, added, removed, 1, genesis.parameters(), 4))
                .listVoters();

    assertThat(listVotersAfter.apply(List.of(4, 5, 6))).containsExactly(0, 1, 2, 3);
    assertThat(listVotersAfter.apply(List.of(3, 4, 5, 6))).containsExactly(0, 1, 2, 7);
  }

  @Test
  void onceAMemberHasAGovernanceKeyItsVoteKeyApprovesNothing() {
    Epoch epoch = apply(FIRST, List.of(addGovernanceKey(0, deriveGovernanceKey(20))), List.of());
    GovernanceProposal proposal = createProposal(epoch, List.of(), List.of(6));

    assertThat(sign(epoch, proposal, QUORUM).findFault(epoch, 0)).contains("do not match");
    assertThat(
            sign(epoch, proposal, QUORUM, id -> createKey(id == 0 ? 20 : id)).findFault(epoch, 0))
        .isNull();
    assertRejected(epoch, List.of(new MemberChange(0, createMember(0))), List.of(), "not dropped");
    assertRejected(
        epoch, List.of(addGovernanceKey(1, deriveGovernanceKey(20))), List.of(), "repeats a key");
    GovernanceKey unproven =
        new GovernanceKey(
            deriveGovernanceKey(21).publicKey(), deriveGovernanceKey(22).possessionProof());
    assertRejected(epoch, List.of(addGovernanceKey(1, unproven)), List.of(), "proof of possession");
  }

  @Test
  void theProtocolVersionRisesByOneAndEnablesGovernanceKeys() {
    Epoch epoch =
        Epoch.createFirst(
            new Genesis(
                "test",
                Hash.ZERO,
                1,
                FIRST.getParameters(),
                FIRST.getMembers(),
                ProtocolVersion.FIRST),
            CRYPTO);
    List<MemberChange> changes = List.of(addGovernanceKey(0, deriveGovernanceKey(20)));
    IntFunction<GovernanceRecord> signUpgrade =
        version ->
            sign(
                epoch,
                new GovernanceProposal(
                    1, EXPIRY_MS, changes, List.of(), 1, epoch.getParameters(), version),
                QUORUM);

    assertRejected(epoch, changes, List.of(), "a governance key needs protocol version 2");
    assertThat(signUpgrade.apply(1).findFault(epoch, 0)).contains("the next one is 2");
    assertThat(signUpgrade.apply(3).findFault(epoch, 0)).contains("the next one is 2");
    GovernanceRecord upgrade = signUpgrade.apply(2);
    assertThat(upgrade.findFault(epoch, 0)).isNull();
    CodecAssertions.assertCanonical(upgrade, GovernanceRecord::decode);
    assertThat(startNext(epoch, upgrade, List.of()).getConfiguration().version()).isEqualTo(2);
  }

  /** The record removes member 3 and replaces the keys of member 5. */
  @Test
  void aGenesisAndARecordOfTheFirstReleaseKeepTheirHashAndSignatures() throws IOException {
    Path directory = Path.of("src/test/resources/release-0.1.0");
    Epoch first = Epoch.createFirst(GenesisFile.read(directory.resolve("genesis.json")), CRYPTO);
    Bytes encoding = Bytes.parseHex(Files.readString(directory.resolve("boundary.hex")).strip());
    OrderCertificate boundary = Decoder.decodeAll(encoding, OrderCertificate::decode);

    assertThat(first.getClusterId().toHex())
        .isEqualTo("b3f7dfe0cf8fbbe9534d20d9e0d3bff5ee9562efa954f54c0f9120b162907654");
    assertThat(boundary.verify(first)).isTrue();
    assertThat(boundary.checkpoint().getGovernanceRecord().findFault(first, 0)).isNull();
    assertThat(first.createNext(boundary.checkpoint()).getConfiguration().version())
        .isEqualTo(ProtocolVersion.FIRST);
  }

  @Test
  void anAppliedRecordCannotBeReplayed() {
    GovernanceRecord record =
        sign(
            FIRST,
            createProposal(FIRST, List.of(new MemberChange(7, createMember(7))), List.of()),
            List.of(0, 1, 2, 3, 4, 5));

    assertThat(record.findFault(startNext(FIRST, record, List.of()), 0))
        .contains("the next one is 2");
  }

  @Test
  void aRemovedMemberNeitherVotesNorGetsItsIdBack() {
    Epoch next = apply(FIRST, List.of(new MemberChange(7, createMember(7))), List.of(1));

    assertThat(next.getValidators().getMembers()).containsExactly(0, 2, 3, 4, 5, 6);
    assertThat(next.getCommittees().getFirst().getMembers())
        .hasSameElementsAs(next.getValidators().getMembers());

    assertThat(next.getConfiguration().findClientKey(1, 0)).isNull();
    assertRejected(
        next,
        List.of(new MemberChange(1, createMember(8))),
        List.of(),
        "member 1 has been removed");
    assertRejected(next, List.of(), List.of(1), "member 1 has been removed");
    assertRejected(
        next, List.of(new MemberChange(8, createMember(1))), List.of(), "repeats a replica key");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void beforeVersion4ANewMemberVotesAtOnce(int version) {
    Epoch first =
        Epoch.createFirst(
            new Genesis("test", Hash.ZERO, 1, FIRST.getParameters(), FIRST.getMembers(), version),
            CRYPTO);

    Epoch next = apply(first, List.of(new MemberChange(7, createMember(7))), List.of(1));

    assertThat(next.getValidators().getMembers()).containsExactly(0, 2, 3, 4, 5, 6, 7);
    assertThat(next.getValidators().getCandidates(0).getLast()).isEqualTo(7);
    assertThat(signPromotion(next, 7).findFault(next, 0)).contains("not a learner");
  }

  @Test
  void aLearnerCountsTowardNoQuorumUntilItsPromotion() {
    Epoch admitted = apply(FIRST, List.of(new MemberChange(7, createMember(7))), List.of());
    GovernanceProposal proposal = createProposal(admitted, List.of(), List.of(6));
    assertThat(admitted.getValidators().getQuorum()).isEqualTo(5);
    assertThat(admitted.getCommittees().getFirst().contains(7)).isFalse();
    assertThat(admitted.getConfiguration().findClientKey(7, 0)).isNotNull();
    assertThatThrownBy(() -> sign(admitted, proposal, List.of(0, 1, 2, 3, 7)))
        .hasMessageContaining("member 7 is a learner");

    Epoch promoted = startNext(admitted, signPromotion(admitted, 7), List.of());

    assertThat(promoted.getValidators().getQuorum()).isEqualTo(6);
    assertThat(promoted.getCommittees().getFirst().contains(7)).isTrue();
    assertThat(sign(promoted, proposal, List.of(0, 1, 2, 3, 4, 7)).findFault(promoted, 0)).isNull();
  }

  /** Bug 1185: the record is valid until the promotion, so no signer may accept its proposal. */
  @Test
  void signersRefuseAProposalThatRotatesALearnersKeysUnlessItIsSplit() {
    Epoch admitted = apply(FIRST, List.of(new MemberChange(7, createMember(7))), List.of());
    Epoch promoted = startNext(admitted, signPromotion(admitted, 7), List.of());
    Configuration current = admitted.getConfiguration();
    List<MemberChange> rotations =
        IntStream.of(5, 6, 7).mapToObj(id -> new MemberChange(id, createMember(10 + id))).toList();
    GovernanceProposal whole = createProposal(admitted, rotations, List.of());
    GovernanceProposal part = createProposal(admitted, rotations.subList(1, 3), List.of());
    List<Integer> signers = List.of(0, 1, 2, 3, 4, 7);

    assertThat(sign(admitted, whole, QUORUM).findFault(admitted, 0)).isNull();
    assertThat(sign(promoted, whole, signers).findFault(promoted, 0)).contains("keep their keys");
    assertThatThrownBy(() -> current.checkValidAfterPromotions(current.applyProposal(whole)))
        .hasMessageContaining("split the proposal");

    current.checkValidAfterPromotions(current.applyProposal(part));
    assertThat(sign(promoted, part, signers).findFault(promoted, 0)).isNull();
  }

  /** Bug 1140. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void onlyVotesOfVersion5SignTheRecordsOfAClusterFoundedWithoutTerms(int firstVersion) {
    Epoch first =
        Epoch.createFirst(
            new Genesis(
                "test", Hash.ZERO, 1, FIRST.getParameters(), FIRST.getMembers(), firstVersion),
            CRYPTO);
    Epoch epoch = first;
    List<ConfigurationChange> records = new ArrayList<>();
    for (int version = firstVersion + 1; version <= ProtocolVersion.BOUND_RECORDS; version++) {
      assertThat(epoch.getVoteContext()).isEqualTo(first.getClusterId());
      assertThat(epoch.startsBindingRecords()).isFalse();
      GovernanceProposal proposal =
          new GovernanceProposal(
              records.size() + 1,
              EXPIRY_MS,
              List.of(),
              List.of(),
              1,
              first.getParameters(),
              version);
      records.add(signByQuorum(epoch, proposal));
      epoch = startNext(epoch, sign(epoch, proposal, QUORUM), List.of());
    }
    records.add(signParameters(epoch, epoch.getParameters()));
    Epoch later = startNext(epoch, records.getLast(), List.of());
    Epoch carried = startNext(first, new CarriedChanges(records), List.of());

    boolean isBound = firstVersion < ProtocolVersion.PLAN_TERMS;
    assertThat(!epoch.getVoteContext().equals(first.getClusterId())).isEqualTo(isBound);
    assertThat(List.of(later, carried, epoch.copyWithoutAssignment()))
        .extracting(Epoch::getVoteContext)
        .containsOnly(epoch.getVoteContext());
    assertThat(List.of(epoch, carried, later))
        .extracting(Epoch::startsBindingRecords)
        .containsExactly(isBound, isBound, false);
  }

  /** Bug 1501: a client of an earlier release must not follow a log with encrypted records. */
  @Test
  void anUpgradeToVersion6ChangesWhatVotesSign() {
    Epoch first =
        Epoch.createFirst(
            new Genesis(
                "test",
                Hash.ZERO,
                1,
                FIRST.getParameters(),
                FIRST.getMembers(),
                ProtocolVersion.ENCRYPTED_RECORDS - 1),
            CRYPTO);
    GovernanceProposal proposal =
        new GovernanceProposal(
            1,
            EXPIRY_MS,
            List.of(),
            List.of(),
            1,
            first.getParameters(),
            ProtocolVersion.ENCRYPTED_RECORDS);

    Epoch upgraded = startNext(first, sign(first, proposal, QUORUM), List.of());

    assertThat(first.getVoteContext()).isEqualTo(first.getClusterId());
    assertThat(upgraded.getVoteContext())
        .isEqualTo(Domain.UPGRADED_CLUSTER.computeHash(first.getClusterId()));
  }

  /** Bug 1185. Each bit of a mask selects one of the voters 4 to 6 or the learners 7 to 9. */
  @Test
  void signersRefuseExactlyTheProposalsThatPromotionsCanVoid() {
    List<MemberChange> learners =
        IntStream.of(7, 8, 9).mapToObj(id -> new MemberChange(id, createMember(id))).toList();
    Epoch admitted = apply(FIRST, learners, List.of());
    List<Epoch> successors = new ArrayList<>(List.of(admitted));
    for (MemberChange learner : learners) {
      for (Epoch epoch : List.copyOf(successors)) {
        successors.add(startNext(epoch, signPromotion(epoch, learner.id()), List.of()));
      }
    }
    List<MemberChange> rotations =
        IntStream.range(4, 10).mapToObj(id -> new MemberChange(id, createMember(10 + id))).toList();
    Configuration current = admitted.getConfiguration();

    for (int mask = 1; mask < 1 << rotations.size(); mask++) {
      List<MemberChange> selected =
          BitSet.valueOf(new long[] {mask}).stream().mapToObj(rotations::get).toList();
      List<Integer> ids = selected.stream().map(MemberChange::id).toList();
      for (GovernanceProposal proposal :
          List.of(
              createProposal(admitted, selected, List.of()),
              createProposal(admitted, List.of(), ids))) {
        // A promotion can raise the quorum, so the signers are a quorum of that epoch's voters.
        boolean staysValid =
            successors.stream()
                .allMatch(epoch -> signByQuorum(epoch, proposal).findFault(epoch, 0) == null);
        Throwable refusal =
            catchThrowable(
                () -> {
                  proposal.verify(admitted);
                  current.checkValidAfterPromotions(current.applyProposal(proposal));
                });

        assertThat(refusal == null).as("members %s", ids).isEqualTo(staysValid);
      }
    }
  }

  @Test
  void aPromotionIsRecentAndSignedByALearnerInItsEpoch() {
    Epoch epoch = apply(FIRST, List.of(new MemberChange(7, createMember(7))), List.of());
    Promotion promotion = signPromotion(epoch, 7);
    long lifetimeMs = Promotion.getLifetimeMs(epoch);

    assertThat(promotion.findFault(epoch, lifetimeMs)).isNull();
    assertThat(promotion.findFault(epoch, lifetimeMs + 1)).contains("behind the log");
    assertThat(promotion.findFault(startNext(epoch, null, List.of()), 0))
        .contains("has not signed");
    assertThat(promotion.findFault(apply(epoch, List.of(), List.of(7)), 0))
        .contains("not a learner");
    assertThat(new Promotion(7, 1, promotion.nonce(), promotion.signature()).findFault(epoch, 0))
        .contains("has not signed");
    assertThat(signPromotion(epoch, 6).findFault(epoch, 0)).contains("not a learner");
    CodecAssertions.assertCanonical(
        new NextEpoch(Hash.ZERO, List.of(), promotion), NextEpoch::decode);
  }

  /** Bug 1135. */
  @Test
  void aPromotionFromTheFutureIsInvalid() {
    Epoch epoch = apply(FIRST, List.of(new MemberChange(7, createMember(7))), List.of());
    Promotion promotion =
        Promotion.sign(epoch, 7, 5, new Nonce(1, 2), CRYPTO.ed25519().createSigner(createKey(7)));

    assertThat(promotion.findFault(epoch, 4)).contains("ahead of the log");
    assertThat(promotion.findFault(epoch, 5)).isNull();
  }

  @Test
  void anInvalidProposalIsRejectedWithItsCause() {
    Member unproven = createMember(7, createMember(8).possessionProof(), 1);
    List<MemberChange> threeRotations =
        IntStream.range(0, 3).mapToObj(id -> new MemberChange(id, createMember(10 + id))).toList();

    assertRejected(FIRST, List.of(), List.of(), "changes nothing");
    assertRejected(
        FIRST, List.of(new MemberChange(7, unproven)), List.of(), "invalid proof of possession");
    assertRejected(
        FIRST,
        List.of(new MemberChange(8, createMember(8))),
        List.of(),
        "member is 8, expected 0 to 6");
    assertRejected(
        FIRST, List.of(new MemberChange(1, createMember(2))), List.of(), "repeats a replica key");
    assertRejected(
        FIRST,
        List.of(new MemberChange(1, createMember(7))),
        List.of(1),
        "both changed and removed");
    assertRejected(
        FIRST,
        List.of(new MemberChange(1, createMember(1, FIRST.getMember(1).possessionProof(), 2))),
        List.of(),
        "cannot change");
    assertRejected(FIRST, List.of(), List.of(0, 1, 2, 3), "member count is 3");
    assertRejected(FIRST, List.of(), List.of(2, 2), "distinct ids");
    assertRejected(FIRST, threeRotations, List.of(), "only 4 replicas keep their keys");
    assertRejected(FIRST, List.of(), List.of(0, 1, 2), "expected 5, a quorum before and after");
  }

  @Test
  void aClientKeyKeepsItsIndexAndANewOneTakesTheLowestFreeIndex() {
    Epoch epoch = FIRST;
    for (List<Integer> keys : List.of(List.of(0, 10), List.of(10), List.of(12, 11, 10))) {
      Member member =
          epoch
              .getMember(0)
              .withClientKeys(keys.stream().map(GovernanceRecordTest::createClientKey).toList());
      epoch = apply(epoch, List.of(new MemberChange(0, member)), List.of());
      assertThat(epoch.getConfiguration().findClientKeyIndex(0, createClientKey(10))).isOne();
    }

    assertThat(epoch.getConfiguration().memberships().getFirst().clientKeySlots())
        .containsExactly(createClientKey(12), createClientKey(10), createClientKey(11));
  }

  @Test
  void onlyANewVoteKeyLiftsTheBarOfADoubleSigner() {
    Epoch barred = startNext(FIRST, null, List.of(5, 6));
    Member sameVoteKey = FIRST.getMember(5).withClientKeys(List.of(createClientKey(11)));

    Epoch next =
        apply(
            barred,
            List.of(new MemberChange(5, sameVoteKey), new MemberChange(6, createMember(10))),
            List.of());

    assertThat(next.getBarredMembers()).containsExactly(5);
  }

  @Test
  void aRecordHasOneEncodingOfLimitedSize() {
    GovernanceRecord record =
        sign(
            FIRST,
            createProposal(FIRST, List.of(new MemberChange(7, createMember(7))), List.of(1)),
            QUORUM);
    Member member = createMember(7);
    Bytes oversized =
        createProposal(
                FIRST,
                IntStream.range(7, 107).mapToObj(id -> new MemberChange(id, member)).toList(),
                List.of())
            .toBytes();

    CodecAssertions.assertCanonical(record, GovernanceRecord::decode);
    assertThatThrownBy(() -> Decoder.decodeAll(oversized, GovernanceProposal::decode))
        .hasMessageContaining("proposal size in bytes");
  }

  /** Bug 50. */
  @ParameterizedTest
  @CsvSource({
    "round_trip_ms, 1, 1, 5, 1000, 50",
    "block_timeout_ms, 100, 100, 500, 1000, 50",
    "block_timeout_ms, 100, 100, 600000, 1000, 50",
    "block_interval_ms, 100, 50000, 60000, 120000, 50",
    "resend_timeout_ms, 100, 100, 700, 2, 50",
    "resend_timeout_ms, 100, 5000, 6000, 1000, 50",
    "bundle_linger_ms, 100, 100, 700, 1000, 600000"
  })
  void aTimeOutsideItsLimitsIsRefusedAndIsClampedIfALogHoldsIt(
      String name,
      int roundTripMs,
      int blockIntervalMs,
      int blockTimeoutMs,
      int resendTimeoutMs,
      int lingerMs) {
    Parameters parameters =
        new Parameters(
            roundTripMs,
            50,
            blockIntervalMs,
            700,
            blockTimeoutMs,
            resendTimeoutMs,
            lingerMs,
            8 << 20,
            60_000,
            "");
    GovernanceRecord record = signParameters(FIRST, parameters);
    assertThat(record.findFault(FIRST, 0)).startsWith(name);

    Epoch affected =
        startNext(FIRST, Decoder.decodeAll(record.toBytes(), GovernanceRecord::decode), List.of());
    assertThat(affected.getConfiguration().parameters()).isEqualTo(parameters);
    assertThat(affected.getTiming().blockTimeoutMs()).isBetween(700, 60_000);
    assertThat(affected.getTiming().idleBlockIntervalMs()).isLessThanOrEqualTo(6000);
    assertThat(signParameters(affected, affected.getParameters()).findFault(affected, 0)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 4", "154, 2, 300", "2000, 2, 1000", "352, 0.032, 1000"})
  void derivedParametersAreWithinTheLimits(
      int roundTripMs, double coresPerReplica, int memberCount) {
    Parameters parameters =
        Parameters.derive(roundTripMs, coresPerReplica, 1).scaleForMembers(memberCount);

    assertThat(signParameters(FIRST, parameters).findFault(FIRST, 0)).isNull();
  }

  /** The last voters sign, so that every promoted learner does. */
  private static GovernanceRecord signByQuorum(Epoch epoch, GovernanceProposal proposal) {
    List<Integer> voters = epoch.getConfiguration().listVoters().reversed();
    return sign(epoch, proposal, voters.subList(0, epoch.getValidators().getQuorum()));
  }

  private static GovernanceRecord signParameters(Epoch epoch, Parameters parameters) {
    long number = epoch.getConfiguration().number() + 1;
    return sign(
        epoch,
        new GovernanceProposal(number, EXPIRY_MS, List.of(), List.of(), 1, parameters),
        QUORUM);
  }

  private static Promotion signPromotion(Epoch epoch, int member) {
    return Promotion.sign(
        epoch, member, 0, new Nonce(1, 2), CRYPTO.ed25519().createSigner(createKey(member)));
  }

  private static void assertRejected(
      Epoch epoch, List<MemberChange> changes, List<Integer> removed, String cause) {
    assertThatThrownBy(() -> createProposal(epoch, changes, removed).verify(epoch))
        .hasMessageContaining(cause);
  }

  private static Epoch apply(Epoch epoch, List<MemberChange> changes, List<Integer> removed) {
    GovernanceRecord record = sign(epoch, createProposal(epoch, changes, removed), QUORUM);
    assertThat(record.findFault(epoch, 0)).isNull();
    return startNext(epoch, record, List.of());
  }

  private static Epoch startNext(
      Epoch epoch, ConfigurationChange change, List<Integer> doubleSigners) {
    return epoch.createNext(
        new Checkpoint(
            epoch.getNumber(),
            epoch.getNumber() + 1,
            0,
            0,
            Hash.ZERO,
            0,
            Hash.ZERO,
            new NextEpoch(Hash.ZERO, doubleSigners, change)));
  }

  private static GovernanceProposal createProposal(
      Epoch epoch, List<MemberChange> changes, List<Integer> removed) {
    return new GovernanceProposal(
        epoch.getConfiguration().number() + 1,
        EXPIRY_MS,
        changes,
        removed,
        1,
        epoch.getParameters());
  }

  private static GovernanceRecord sign(
      Epoch epoch, GovernanceProposal proposal, List<Integer> signers) {
    return sign(epoch, proposal, signers, GovernanceRecordTest::createKey);
  }

  private static GovernanceRecord sign(
      Epoch epoch, GovernanceProposal proposal, List<Integer> signers, IntFunction<Bytes> secrets) {
    Bytes message = proposal.createMessage(epoch.getClusterId());
    return GovernanceRecord.assemble(
        epoch,
        proposal,
        signers.stream()
            .collect(
                Collectors.toMap(
                    id -> id, id -> CRYPTO.bls().createSigner(secrets.apply(id)).sign(message))));
  }

  private static GovernanceKey deriveGovernanceKey(int keyIndex) {
    return GovernanceKey.deriveFromSecret(createKey(keyIndex), CRYPTO.bls());
  }

  private static MemberChange addGovernanceKey(int id, GovernanceKey key) {
    return new MemberChange(id, createMember(id, FIRST.getMember(id).possessionProof(), 1, key));
  }

  private static Bytes createClientKey(int index) {
    return CRYPTO.ed25519().createSigner(createKey(index)).getPublicKey();
  }

  private static Bytes createKey(int index) {
    return SigningCluster.createHash(index).toBytes();
  }

  private static Member createMember(int keyIndex) {
    return createMember(keyIndex, CRYPTO.bls().provePossession(createKey(keyIndex)), 1);
  }

  private static Member createMember(int keyIndex, Bytes possessionProof, int accountCount) {
    return createMember(keyIndex, possessionProof, accountCount, null);
  }

  private static Member createMember(
      int keyIndex, Bytes possessionProof, int accountCount, GovernanceKey governanceKey) {
    Address address = new Address("127.0.0.1", 1000 + keyIndex);
    return new Member(
        "bank-" + keyIndex,
        "east",
        address,
        address,
        CRYPTO.bls().createSigner(createKey(keyIndex)).getPublicKey(),
        possessionProof,
        CRYPTO.ed25519().createSigner(createKey(keyIndex)).getPublicKey(),
        createKey(-1 - keyIndex),
        List.of(createClientKey(keyIndex)),
        accountCount,
        0,
        governanceKey);
  }
}
