package org.zinnia.tierlog.replica.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.crypto.Hash;

class BatchAnswerTest {
  private static final int BRANCH = 1;
  private static final int OTHER_BRANCH = 2;
  private static final List<ProposalRef> CHAIN =
      IntStream.rangeClosed(11, 15).mapToObj(height -> createRef(BRANCH, height)).toList();

  @Test
  void startsAfterTheHeldBatch() {
    assertThat(findStartIndex(createRef(BRANCH, 12), 30)).isEqualTo(2);
  }

  @Test
  void sendsNothingToARequesterThatIsAhead() {
    assertThat(findStartIndex(createRef(BRANCH, 20), 30)).isEqualTo(CHAIN.size());
  }

  @Test
  void sendsEverythingToARequesterOnAnotherBranch() {
    assertThat(findStartIndex(createRef(OTHER_BRANCH, 15), 30)).isZero();
    assertThat(findStartIndex(createRef(OTHER_BRANCH, 20), 15)).isZero();
  }

  private static int findStartIndex(ProposalRef held, int targetHeight) {
    return HistoryReader.findStartIndex(CHAIN, held, createRef(BRANCH, targetHeight));
  }

  private static ProposalRef createRef(int branch, int height) {
    return new ProposalRef(height, Hash.parseHex("%032x%032x".formatted(branch, height)));
  }
}
