package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.Limits;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.CodecAssertions;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Hash;

class MemberRecordTest {
  private static final Crypto CRYPTO = Crypto.createNative();
  private static final long DAY_MS = 86_400_000;
  private static final SiteSwitch SWITCH = new SiteSwitch(new Nonce(1, 2));
  private static final Member SECONDARY = createNode(10, 0);
  private static final Member OBSERVER = createNode(11, 0);

  private Epoch epoch = createFirstEpoch(ProtocolVersion.LATEST);
  private long timeMs = DAY_MS;

  @BeforeEach
  void registerSecondarySite() {
    applyChange(signProposal(List.of(), List.of(), new ObserverChange(1000, SECONDARY)));
  }

  @Test
  void aSwitchExchangesTheSitesAndKeepsTheVotersAndClientKeys() {
    Member primary = epoch.getMember(0);

    applyRecords(signRecord(0, SWITCH));

    assertThat(epoch.getMember(0).listReplicaKeys()).isEqualTo(SECONDARY.listReplicaKeys());
    assertThat(epoch.getMember(0).clientKeys()).isEqualTo(primary.clientKeys());
    assertThat(epoch.getMember(1000)).isEqualTo(primary);
    assertThat(epoch.getValidators().getMembers()).containsExactly(0, 1, 2, 3, 4);
    assertThat(isVoteOfMemberZeroValid(10)).isTrue();
    assertThat(isVoteOfMemberZeroValid(0)).isFalse();

    applyRecords(signRecord(0, SWITCH));

    assertThat(isVoteOfMemberZeroValid(10)).isFalse();
    assertThat(isVoteOfMemberZeroValid(0)).isTrue();
  }

  @Test
  void aRecordIsValidOnlyInItsEpochForItsLifetimeAndWithItsMembersKey() {
    MemberRecord record = signRecord(0, SWITCH);
    MemberRecordBatch batch = new MemberRecordBatch(List.of(record));
    long expiryMs = timeMs + MemberRecord.getLifetimeMs(epoch);

    assertThat(batch.findFault(epoch, expiryMs)).isNull();
    assertThat(batch.findFault(epoch, expiryMs + 1)).contains("expired");
    assertThat(
            new MemberRecord(0, timeMs, SWITCH, 0, signRecord(1, SWITCH).signature())
                .findFault(epoch))
        .contains("has not signed");

    applyRecords(record);
    applyRecords(signRecord(0, SWITCH));
    assertThat(record.findFault(epoch)).contains("has not signed");
  }

  /** Bug 1138. */
  @Test
  void aLiarCannotRegisterTheCertificateOfAnotherMembersObserverFirst() {
    MemberRecord copied = signRecord(2, new ObserverChange(2002, OBSERVER));
    if (copied.findFault(epoch) == null) {
      applyRecords(copied);
    }

    assertThat(signRecord(1, new ObserverChange(2001, OBSERVER)).findFault(epoch)).isNull();
  }

  @Test
  void onlyObserversOfDifferentMembersShareACertificateAndOnlyFromVersionFive() {
    applyRecords(
        signRecord(2, new ObserverChange(2002, OBSERVER)),
        signRecord(1, new ObserverChange(2001, OBSERVER)));
    assertThat(signRecord(1, new ObserverChange(3001, OBSERVER)).findFault(epoch))
        .contains("TLS certificate");

    epoch = createFirstEpoch(4);
    applyRecords(signRecord(2, new ObserverChange(2002, OBSERVER)));
    assertThat(signRecord(1, new ObserverChange(2001, OBSERVER)).findFault(epoch))
        .contains("TLS certificate");
  }

  /** Bug 1134. */
  @Test
  void fromVersionFiveNoRecordListsAMalformedOrSharedClientKey() {
    Member malformed = OBSERVER.withClientKeys(List.of(Bytes.wrap(new byte[32])));
    Member shared = createNode(12, 1).withClientKeys(epoch.getMember(1).clientKeys());
    List<MemberChange> changes = List.of(new MemberChange(0, shared));

    assertThat(signRecord(1, new ObserverChange(2001, malformed)).findFault(epoch))
        .contains("invalid client key");
    assertThat(
            signProposal(List.of(), List.of(), new ObserverChange(5000, malformed))
                .findFault(epoch, timeMs))
        .contains("invalid client key");
    assertThat(signProposal(changes, List.of()).findFault(epoch, timeMs))
        .contains("the same client key");

    epoch = createFirstEpoch(4);
    assertThat(signRecord(1, new ObserverChange(2001, malformed)).findFault(epoch)).isNull();
    assertThat(signProposal(changes, List.of()).findFault(epoch, timeMs)).isNull();
  }

  @Test
  void aMemberChangesOnlyItsOwnObserversAndSites() {
    for (int id : List.of(1001, 2000, 5000)) {
      assertThat(signRecord(1, new ObserverChange(id, OBSERVER)).findFault(epoch))
          .contains("expected one of [2001, 3001, 4001]");
    }
    assertThat(signRecord(1, SWITCH).findFault(epoch)).contains("no secondary site");
    assertThat(signRecord(1, new ObserverChange(2001, null)).findFault(epoch))
        .contains("no observer 2001");
    assertThat(signRecord(1, new ObserverChange(2001, SECONDARY)).findFault(epoch))
        .contains("TLS certificate");
  }

  @Test
  void aBatchListsNoCertificateTwiceAndKeepsItsDistanceFromTheLast() {
    epoch = createFirstEpoch(4);
    registerSecondarySite();
    MemberRecord first = signRecord(1, new ObserverChange(2001, OBSERVER));
    List<MemberRecord> records =
        List.of(signRecord(0, SWITCH), first, signRecord(2, new ObserverChange(2002, OBSERVER)));
    MemberRecordBatch selected = MemberRecordBatch.selectRecords(epoch, records, timeMs);

    assertThat(new MemberRecordBatch(records).findFault(epoch, timeMs))
        .contains("repeats a certificate");
    assertThat(selected.records()).isEqualTo(records.subList(0, 2));
    CodecAssertions.assertCanonical(
        new NextEpoch(Hash.ZERO, List.of(), selected), NextEpoch::decode);

    applyChange(selected);
    assertThat(isBatchDue(1, timeMs - 1)).isFalse();
    assertThat(isBatchDue(1, timeMs)).isTrue();
  }

  /** Bug 1383. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void blocksEndTheIntervalBetweenBatchesFromVersion5(int version) {
    epoch = createFirstEpoch(version);
    registerSecondarySite();
    applyRecords(signRecord(0, SWITCH));
    long startMs = epoch.getStartCheckpoint().timestampMs();
    Parameters parameters = epoch.getParameters();
    long blockCount = 4L * parameters.blockTimeoutMs() / parameters.blockIntervalMs();

    assertThat(isBatchDue(blockCount, startMs)).isFalse();
    assertThat(isBatchDue(blockCount + 1, startMs)).isEqualTo(version == 5);
  }

  private boolean isBatchDue(long blockNumber, long timestampMs) {
    long height = epoch.getStartCheckpoint().height() + blockNumber;
    return new MemberRecordBatch(List.of(signRecord(0, SWITCH)))
        .isDueAt(
            epoch,
            new Checkpoint(
                epoch.getNumber(), height, timestampMs, 0, Hash.ZERO, 0, Hash.ZERO, null));
  }

  @Test
  void switchesAndAdditionsHaveSeparateRateLimitsAndRevocationsHaveNone() {
    for (int index = 0; index < ObserverRegistry.MAX_BURST; index++) {
      applyRecords(signRecord(0, new ObserverChange(2000, createNode(20 + index, 0))));
    }
    assertThat(signRecord(0, new ObserverChange(3000, OBSERVER)).findTimeFault(epoch, timeMs))
        .contains("limit of observer changes");
    applyRecords(signRecord(0, new ObserverChange(2000, null)));

    for (int index = 0; index < ObserverRegistry.MAX_BURST; index++) {
      applyRecords(signRecord(0, SWITCH));
    }
    assertThat(new MemberRecordBatch(List.of(signRecord(0, SWITCH))).findFault(epoch, timeMs))
        .isNotNull();

    timeMs += DAY_MS / 4;
    applyRecords(signRecord(0, SWITCH));
    assertThat(signRecord(0, SWITCH).findTimeFault(epoch, timeMs))
        .contains("limit of site switches");
  }

  /** Bug 1124: a switch under the old duration counted as six under the new one. */
  @Test
  void aShorterEpochDurationDoesNotUseUpTheLimitOfSwitches() {
    applyRecords(signRecord(0, SWITCH));

    applyChange(
        signProposal(
            new GovernanceProposal(
                epoch.getConfiguration().number() + 1,
                Limits.MAX_COUNTER,
                List.of(),
                List.of(),
                1,
                epoch.getParameters().withEpochDurationMs(DAY_MS / 24))));

    assertThat(signRecord(0, SWITCH).findTimeFault(epoch, timeMs)).isNull();
  }

  @Test
  void noMemberRecordVoidsASignedProposal() {
    GovernanceRecord record =
        signProposal(
            List.of(new MemberChange(0, createNode(12, 1))),
            List.of(),
            new ObserverChange(5000, OBSERVER));
    CodecAssertions.assertCanonical(record, GovernanceRecord::decode);

    applyRecords(signRecord(0, SWITCH), signRecord(1, new ObserverChange(2001, OBSERVER)));
    applyChange(record);

    assertThat(epoch.getConfiguration().observers().listIds()).containsExactly(1000, 5000);
    assertThat(epoch.getMember(0).voteKey()).isEqualTo(SECONDARY.voteKey());
    assertThat(epoch.getMember(1000)).isEqualTo(createNode(12, 1));
  }

  @Test
  void aSwitchDoesNotLiftTheBarOfADoubleSigner() {
    startNextEpoch(new NextEpoch(Hash.ZERO, List.of(0), null));

    applyRecords(signRecord(0, SWITCH));

    assertThat(epoch.getBarredMembers()).containsExactly(0);
  }

  @Test
  void aRemovedMemberLosesItsSitesAndObservers() {
    applyRecords(signRecord(0, new ObserverChange(2000, OBSERVER)));
    applyRecords(signRecord(0, SWITCH));

    applyChange(signProposal(List.of(), List.of(0)));

    assertThat(epoch.getConfiguration().listNodes()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void removingAVotingSecondarySiteReturnsTheVoteToThePrimary() {
    applyRecords(signRecord(0, SWITCH));

    applyChange(signProposal(List.of(), List.of(), new ObserverChange(1000, null)));

    assertThat(isVoteOfMemberZeroValid(0)).isTrue();
  }

  @Test
  void observersNeedProtocolVersion4() {
    epoch = createFirstEpoch(3);

    assertThat(signRecord(0, new ObserverChange(2000, OBSERVER)).findFault(epoch))
        .contains("protocol version 4");
  }

  private boolean isVoteOfMemberZeroValid(int keyIndex) {
    ValidatorSet validators = epoch.getValidators();
    Statement vote = validators.getGenesisCertificate().statement();
    Bytes share =
        CRYPTO.bls().createSigner(createKey(keyIndex)).sign(validators.createMessage(vote));
    return validators.verifySignature(vote, validators.aggregate(Map.of(0, share)));
  }

  private MemberRecord signRecord(int member, MemberRecord.Action action) {
    return MemberRecord.sign(
        epoch, member, timeMs, action, CRYPTO.ed25519().createSigner(createKey(member)));
  }

  private GovernanceRecord signProposal(
      List<MemberChange> changes, List<Integer> removed, ObserverChange... observers) {
    GovernanceProposal proposal =
        new GovernanceProposal(
                epoch.getConfiguration().number() + 1,
                Limits.MAX_COUNTER,
                changes,
                removed,
                1,
                epoch.getParameters())
            .withObserverChanges(List.of(observers));
    return signProposal(proposal);
  }

  private GovernanceRecord signProposal(GovernanceProposal proposal) {
    Bytes message = proposal.createMessage(epoch.getClusterId());
    return GovernanceRecord.assemble(
        epoch,
        proposal,
        Stream.of(0, 1, 2, 3)
            .collect(
                Collectors.toMap(
                    id -> id, id -> CRYPTO.bls().createSigner(createKey(id)).sign(message))));
  }

  private void applyRecords(MemberRecord... records) {
    applyChange(new MemberRecordBatch(List.of(records)));
  }

  private void applyChange(ConfigurationChange change) {
    assertThat(change.findFault(epoch, timeMs)).isNull();
    startNextEpoch(new NextEpoch(Hash.ZERO, List.of(), change));
    timeMs = Math.max(timeMs, MemberRecordBatch.getEarliestTimeMs(epoch));
  }

  private void startNextEpoch(NextEpoch next) {
    epoch =
        epoch.createNext(
            new Checkpoint(
                epoch.getNumber(),
                epoch.getNumber() + 1,
                timeMs,
                0,
                Hash.ZERO,
                0,
                Hash.ZERO,
                next));
  }

  private static Epoch createFirstEpoch(int version) {
    List<Member> members = IntStream.range(0, 5).mapToObj(id -> createNode(id, 1)).toList();
    return Epoch.createFirst(
        new Genesis(
            "test",
            Hash.ZERO,
            1,
            Parameters.derive(100, 2, 1).withEpochDurationMs(DAY_MS),
            members,
            version),
        CRYPTO);
  }

  private static Bytes createKey(int index) {
    return SigningCluster.createHash(index).toBytes();
  }

  private static Member createNode(int keyIndex, int accountCount) {
    Bytes ed25519Key = CRYPTO.ed25519().createSigner(createKey(keyIndex)).getPublicKey();
    return new Member(
        "node-" + keyIndex,
        "east",
        new Address("127.0.0.1", 1000 + keyIndex),
        new Address("127.0.0.1", 2000 + keyIndex),
        CRYPTO.bls().createSigner(createKey(keyIndex)).getPublicKey(),
        CRYPTO.bls().provePossession(createKey(keyIndex)),
        ed25519Key,
        createKey(-1 - keyIndex),
        List.of(ed25519Key),
        accountCount,
        0);
  }
}
