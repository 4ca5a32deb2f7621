package org.zinnia.tierlog.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/** Bug 1170. */
class StartNoncesTest {
  private static final long DIRECTORY_ID = 7;
  private static final Checkpoint BLOCK =
      new Checkpoint(0, 2000, 0, 0, Hash.ZERO, 0, Hash.ZERO, null);

  private final SigningCluster cluster = new SigningCluster(4, 1);
  private final SplittableRandom random = new SplittableRandom(1);

  /** A tag of 16 bits would take about six of them for the directory's own. */
  @Test
  void noNonceOfAnotherStartPassesForAPredecessors() {
    StartNonces own = createNonces(List.of(1L, 2L));
    StartNonces other = createNonces(List.of(1L, 3L));

    assertThat(
            LongStream.range(0, 400_000)
                .map(count -> count % 1000)
                .filter(base -> findRival(own, other.drawNonce(0, base, random)).isPredecessor())
                .count())
        .isZero();
  }

  @Test
  void aNonceOfARecordedStartIsAPredecessors() {
    Nonce nonce = createNonces(List.of(1L)).drawNonce(0, 1, random);

    assertThat(findRival(createNonces(List.of(1L, 2L)), nonce))
        .isEqualTo(new StartNonces.Rival(1, true));
  }

  @Test
  void aNonceOfRelease040IsAPredecessorsUntilANonceHasCommitted() {
    Nonce released = new Nonce(0x10EB50AFD4EL, 0x3B64CB97A07B9756L);

    assertThat(findRival(createNonces(List.of(DIRECTORY_ID, 2L)), released).isPredecessor())
        .isTrue();
    assertThat(findRival(createNonces(List.of(2L)), released).isPredecessor()).isFalse();
  }

  private static StartNonces.Rival findRival(StartNonces nonces, Nonce nonce) {
    return nonces.findRival(BLOCK, nonce);
  }

  private StartNonces createNonces(List<Long> startIds) {
    Genesis latest = cluster.getEpoch().getGenesis();
    Genesis released =
        new Genesis(latest.name(), latest.seed(), 1, latest.parameters(), latest.members(), 4);
    return new StartNonces(
        new ReplicaKeys(0, cluster.getVoteSigner(0), cluster.getEd25519Signer(0)),
        new EpochChain(Epoch.createFirst(released, cluster.getEpoch().getCrypto())),
        DIRECTORY_ID,
        startIds);
  }
}
