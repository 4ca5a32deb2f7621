package org.zinnia.tierlog.gateway.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CoalescedReadTest {
  /** Bug 59: each request made its own call to a replica. */
  @Test
  void sharesOnlyAReadThatStartsAfterTheCall() {
    List<CompletableFuture<Integer>> reads = new ArrayList<>();
    CoalescedRead<Integer> coalesced =
        new CoalescedRead<>(
            () -> {
              reads.add(new CompletableFuture<>());
              return reads.getLast();
            });
    CompletableFuture<Integer> first = coalesced.requestRead();
    CompletableFuture<Integer> second = coalesced.requestRead();
    coalesced.requestRead().cancel(false);
    CompletableFuture<Integer> fourth = coalesced.requestRead();
    assertThat(reads).hasSize(1);

    reads.getFirst().completeExceptionally(new TimeoutException());
    reads.getLast().complete(2);

    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedWithValue(2);
    assertThat(fourth).isCompletedWithValue(2);
    assertThat(reads).hasSize(2);
    assertThat(coalesced.requestRead()).isNotDone();
    assertThat(reads).hasSize(3);
  }
}
