package org.zinnia.tierlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.message.TimeoutStatement;
import org.zinnia.tierlog.protocol.agreement.Statement;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.AggregateSignature;

class SignatureCollectorTest {
  private static final int SIZE = 7;

  private final SigningCluster cluster = new SigningCluster(SIZE, 1);
  private final ValidatorFixture fixture = new ValidatorFixture(cluster, Tier.TOP_LAYER, 0);
  private final Statement statement = new TimeoutStatement(fixture.validators.getEngine(), 0);
  private final Peers peers = fixture.createPeers();
  private final SignatureCollector collector =
      new SignatureCollector(fixture.validators, peers, statement);

  @Test
  void aQuorumOfValidSharesCostsOneVerification() {
    assertThat(addValidShares(0, 4)).isNull();
    AggregateSignature signature = addValidShares(4, 5);

    assertThat(cluster.getBls().getVerificationCount()).isOne();
    assertThat(fixture.validators.verifySignature(statement, signature)).isTrue();
  }

  @Test
  void aRepeatedShareCountsOnce() {
    assertThat(addValidShares(0, 4)).isNull();
    assertThat(addValidShares(0, 4)).isNull();
  }

  @Test
  void findsExactlyTheInvalidSharesWhereverTheyArrive() {
    Bytes wellFormed = cluster.sign(0, new TimeoutStatement(statement.engine(), 1));
    Bytes malformed = AggregateSignature.NONE.signature();
    for (int first = 0; first < SIZE - 1; first++) {
      for (int second = 0; second < SIZE - 1; second++) {
        Map<Integer, Bytes> invalidShares = new HashMap<>(Map.of(first, wellFormed));
        invalidShares.put(second, malformed);
        assertInvalidSharesAreExcluded(invalidShares);
      }
    }
  }

  @Test
  void theShareOfAKnownFaultyMemberIsDroppedWithoutASearch() {
    collector.addShare(6, cluster.sign(0, statement));
    peers.markFaulty(6, "an invalid certificate");

    assertThat(addValidShares(0, 4)).isNull();
    assertThat(addValidShares(4, 5)).isNotNull();
    assertThat(cluster.getBls().getVerificationCount()).isOne();
  }

  @Test
  void aFaultyMembersShareAfterTheQuorumChangesNothing() {
    AggregateSignature signature = addValidShares(0, 5);
    peers.markFaulty(6, "an invalid certificate");

    assertThat(addValidShares(6, 7)).isEqualTo(signature);
  }

  private void assertInvalidSharesAreExcluded(Map<Integer, Bytes> invalidShares) {
    fixture.host.accusedMembers.clear();
    SignatureCollector fresh =
        new SignatureCollector(fixture.validators, fixture.createPeers(), statement);
    AggregateSignature signature = null;
    int addedCount = 0;
    while (signature == null) {
      int member = addedCount++;
      signature =
          fresh.addShare(
              member, invalidShares.getOrDefault(member, cluster.sign(member, statement)));
    }

    List<Integer> expected =
        IntStream.range(0, addedCount).filter(invalidShares::containsKey).boxed().toList();
    assertThat(fixture.host.accusedMembers).isEqualTo(expected);
    assertThat(signature.signers().cardinality()).isEqualTo(fixture.validators.getQuorum());
    assertThat(fixture.validators.verifySignature(statement, signature)).isTrue();
  }

  /**
   * Adds the shares of the members from {@code start} up to {@code end}, and returns the last
   * result.
   */
  private AggregateSignature addValidShares(int start, int end) {
    AggregateSignature result = null;
    for (int member = start; member < end; member++) {
      result = collector.addShare(member, cluster.sign(member, statement));
    }
    return result;
  }
}
