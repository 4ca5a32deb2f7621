package org.zinnia.tierlog.lab.ingest;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.zinnia.tierlog.lab.bench.PayloadFactory;
import org.zinnia.tierlog.lab.bench.TraceRow;
import org.zinnia.tierlog.lab.bench.ZipfDistribution;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.Member;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.protocol.log.BatchBody;
import org.zinnia.tierlog.protocol.log.Bundle;
import org.zinnia.tierlog.protocol.log.BundleHeader;
import org.zinnia.tierlog.protocol.log.StreamId;
import org.zinnia.tierlog.protocol.log.VerifiedBundle;

/** Creates the bodies of one lane, from new transfers. Each member has one stream on the lane. */
final class BatchFactory {
  private final Epoch epoch;
  private final int lane;
  private final IngestOptions options;
  private final List<Signer> clientSigners;
  private final PayloadFactory payloads;
  private final ZipfDistribution members;
  private final SplittableRandom random;
  private final long[] nextSequences;

  BatchFactory(Epoch epoch, int lane, IngestOptions options, List<Signer> clientSigners) {
    this.epoch = epoch;
    this.lane = lane;
    this.options = options;
    this.clientSigners = clientSigners;
    List<Integer> accountCounts = epoch.getMembers().stream().map(Member::accountCount).toList();
    this.payloads = new PayloadFactory(accountCounts, options.zipfExponent(), lane);
    this.members = new ZipfDistribution(accountCounts.size(), options.zipfExponent());
    this.random = new SplittableRandom(lane);
    this.nextSequences = new long[accountCounts.size()];
  }

  BatchBody createBody(int bundleCount) {
    return BatchBody.concatenate(Stream.generate(this::createBundle).limit(bundleCount).toList());
  }

  private VerifiedBundle createBundle() {
    int member = members.drawRank(random);
    long firstSequence = nextSequences[member];
    nextSequences[member] += options.bundleInstructions();
    List<Bytes> transfers =
        LongStream.range(firstSequence, nextSequences[member])
            .mapToObj(
                key -> payloads.createPayload(new TraceRow(0, member, options.payloadBytes(), key)))
            .toList();
    BundleHeader header =
        Bundle.createHeader(epoch, new StreamId(member, lane), firstSequence, transfers);
    Bytes signature = clientSigners.get(member).sign(header.createMessage(epoch.getClusterId()));
    return VerifiedBundle.verify(Bundle.assemble(header, 0, signature, transfers), epoch);
  }
}
