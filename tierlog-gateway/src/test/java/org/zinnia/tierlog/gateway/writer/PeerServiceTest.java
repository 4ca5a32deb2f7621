package org.zinnia.tierlog.gateway.writer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.BytesValue;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeerServiceTest {
  /** Bug 179: a standby of 0.2.0 stayed in a term that the writer had replaced. */
  @Test
  void refusesPingsOfThePreviousVersionOnceAnUpgradeIsRequired() {
    PeerService service = new PeerService(Optional::empty);
    service.setWriter(new CompletableFuture<>());
    assertThat(answersEmptyPing(service)).isTrue();

    service.requireUpgrade();

    assertThat(answersEmptyPing(service)).isFalse();
  }

  private static boolean answersEmptyPing(PeerService service) {
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    service.ping(
        BytesValue.getDefaultInstance(),
        new StreamObserver<>() {
          @Override
          public void onNext(BytesValue response) {}

          @Override
          public void onError(Throwable failure) {
            isAnswered.complete(false);
          }

          @Override
          public void onCompleted() {
            isAnswered.complete(true);
          }
        });
    return isAnswered.join();
  }
}
