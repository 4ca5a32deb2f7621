package org.zinnia.tierlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.tierlog.protocol.cluster.Address;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Genesis;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.cluster.MemberRecord;
import org.zinnia.tierlog.protocol.cluster.MemberRecordBatch;
import org.zinnia.tierlog.protocol.cluster.NextEpoch;
import org.zinnia.tierlog.protocol.cluster.ObserverChange;
import org.zinnia.tierlog.protocol.cluster.ProtocolVersion;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Ed25519Scheme;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.proof.EpochChain;
import org.zinnia.tierlog.server.TestCluster;
import org.zinnia.tierlog.server.config.KeyGenerator;
import org.zinnia.tierlog.server.config.MemberProfile;

/** Bug 1138: three members list the same description for their observers. */
@Timeout(120)
class SharedCertificateTest extends TransportFixture {
  @ParameterizedTest
  @ValueSource(ints = {2000, 2001, 2002})
  void theHolderOfTheKeyIsKnownByItsOwnId(int observerId) throws Exception {
    List<Address> addresses = TestCluster.findFreeAddresses(2);
    Path keys = directory.resolve("observer");
    Member description =
        KeyGenerator.generateMember(
            new MemberProfile("reports", "local", addresses.get(0), addresses.get(1), 0, 0),
            keys,
            TestCluster.CRYPTO);
    Bytes tlsKey = KeyFile.read(KeyFile.Kind.TLS.resolveFile(keys), KeyFile.Kind.TLS);
    TestNode voter =
        closeAfterTest(
            new TestNode(
                createEpochs(description), 0, cluster.readKey(0, KeyFile.Kind.TLS), SETTINGS));
    TestNode observer =
        closeAfterTest(new TestNode(createEpochs(description), observerId, tlsKey, SETTINGS));

    observer.transport.send(0, createControlMessage(1));
    assertThat(voter.takeMessage().sender()).isEqualTo(observerId);

    voter.transport.send(observerId, createControlMessage(2));
    assertThat(observer.takeMessage().message()).isEqualTo(createControlMessage(2));
  }

  private EpochChain createEpochs(Member description) {
    Epoch first =
        Epoch.createFirst(
            new Genesis(
                "test",
                Hash.ZERO,
                1,
                cluster.getEpoch().getParameters(),
                cluster.getEpoch().getMembers(),
                ProtocolVersion.SHARED_OBSERVER_CERTIFICATES),
            TestCluster.CRYPTO);
    Bytes signature = Bytes.wrap(new byte[Ed25519Scheme.SIGNATURE_BYTES]);
    List<MemberRecord> records =
        IntStream.range(0, 3)
            .mapToObj(
                member ->
                    new MemberRecord(
                        member, 0, new ObserverChange(2000 + member, description), 0, signature))
            .toList();
    NextEpoch next = new NextEpoch(Hash.ZERO, List.of(), new MemberRecordBatch(records));
    Checkpoint boundary = new Checkpoint(0, 1, 0, 0, Hash.ZERO, 0, Hash.ZERO, next);
    EpochChain epochs = new EpochChain(first);
    epochs.addVerifiedBoundaries(
        List.of(
            new OrderCertificate(
                boundary, Hash.ZERO, first.getValidators().getGenesisCertificate())));
    return epochs;
  }
}
