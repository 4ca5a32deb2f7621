package org.zinnia.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.consensus.EngineState;
import org.zinnia.tierlog.core.port.BatchRecord;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredBatch;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.protocol.agreement.View;
import org.zinnia.tierlog.protocol.cluster.Checkpoint;
import org.zinnia.tierlog.protocol.cluster.SigningCluster;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.DecodeException;
import org.zinnia.tierlog.protocol.codec.Decoder;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.codec.MutationFuzzer;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Block;
import org.zinnia.tierlog.protocol.log.LaneTip;
import org.zinnia.tierlog.protocol.log.Proposal;
import org.zinnia.tierlog.protocol.log.Run;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** The decoder behind the checksums, which DamageTest covers. */
class RecordCodecTest {
  @Test
  void aMutatedRecordDecodesCanonicallyOrNotAtAll() {
    SigningCluster cluster = new SigningCluster(4, 1);
    ValidatorSet validators = cluster.getEpoch().getValidators();
    VerifiedBundle bundle = cluster.createBundle(new StreamId(0, 0), 0, 2, 3);
    BatchBody body = BatchBody.concatenate(List.of(bundle));
    Proposal batch = cluster.createBatch(0, cluster.getLaneGenesis(0), body.getBatch());
    Block payload =
        new Block(
            List.of(new LaneTip(batch.getRef(), cluster.certifyCommit(batch))),
            Checkpoint.GENESIS,
            null);
    Proposal block =
        new Proposal(
            View.FIRST, batch.getRef(), validators.getGenesisCertificate(), List.of(), payload);
    CommittedBlock commit =
        new CommittedBlock(
            block,
            cluster.certifyCommit(block),
            List.of(block),
            List.of(new StoredBatch(0, batch.getRef(), 64)),
            List.of(new StoredRun(new Run(bundle.getHeader(), 1, 9), 0, 0, bundle.getByteCount())));

    MutationFuzzer.assertOnlyThrows(
        DecodeException.class,
        Stream.<LogRecord>of(
                new LogRecord.SegmentHeader(Hash.ZERO, 3),
                new LogRecord.SegmentEnd(),
                new LogRecord.BatchEntry(new BatchRecord(batch, body.getEncoding())),
                new LogRecord.BlockEntry(block),
                new LogRecord.CommitEntry(commit),
                new LogRecord.SafetyEntry(
                    SafetyState.INITIAL.withEngineState(EngineState.createInitial(validators))))
            .map(RecordCodecTest::encode)
            .toList(),
        input ->
            assertThat(encode(Decoder.decodeAll(input, RecordCodec::decodeRecord)))
                .isEqualTo(input));
  }

  private static Bytes encode(LogRecord record) {
    Encoder encoder = new Encoder();
    RecordCodec.encodeRecord(record).forEach(encoder::writeFixedBytes);
    return encoder.toBytes();
  }
}
