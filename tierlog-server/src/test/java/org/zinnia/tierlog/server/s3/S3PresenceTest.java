package org.zinnia.tierlog.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.tierlog.core.port.HistoryUnavailableException;
import org.zinnia.tierlog.storage.Archiver;
import org.zinnia.tierlog.storage.TieredDisk;
import org.zinnia.tierlog.storage.memory.MemoryDisk;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Bug 1112: when a missing object means that the whole archive is missing. */
class S3PresenceTest {
  /** Lists {@code keys}, and finds no other object. */
  private record FakeClient(List<String> keys) implements S3Client {
    @Override
    public ListObjectsV2Response listObjectsV2(ListObjectsV2Request request) {
      return ListObjectsV2Response.builder()
          .contents(keys.stream().map(key -> S3Object.builder().key(key).build()).toList())
          .build();
    }

    @Override
    public HeadObjectResponse headObject(HeadObjectRequest request) {
      assertThat(keys).doesNotContain(request.key());
      throw S3Exception.builder().statusCode(S3Reader.NOT_FOUND).build();
    }

    @Override
    public String serviceName() {
      return SERVICE_NAME;
    }

    @Override
    public void close() {}
  }

  private final MemoryDisk local = new MemoryDisk();

  @Test
  void createsAnEventFileBelowArchivedOnesBeforeAnySegmentIsArchived() {
    openDisk(List.of("events-9")).openFile("events-5").close();

    assertThat(local.hasFile("events-5")).isTrue();
  }

  @Test
  void anEmptyPrefixIsUnavailableAndNotDamaged() {
    TieredDisk disk = openDisk(List.of());

    assertThatThrownBy(() -> disk.getSize("events-9"))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  /** Bug 1253: after one upload to a wrong prefix, the archived parts counted as lost. */
  @Test
  void uploadsNothingToAnEmptyPrefixWhilePartsAreArchived() {
    local.createEmptyFile("00000000.log");
    local.createEmptyFile("00000001.log");
    Archiver archiver = new Archiver(openDisk(List.of()), 2, 1 << 16);

    assertThatThrownBy(archiver::runStep).hasMessageContaining("is not mounted");
  }

  @Test
  void aNewArchiveIsNotExpectedToHaveThePartsOfALostOne() {
    local.createEmptyFile("00000000.log");
    local.createEmptyFile("events.archived-below-10");
    TieredDisk disk = openUnlinkedDisk(List.of());

    assertThat(new Archiver(disk, 2, 1 << 16).runStep()).isFalse();
    assertThat(disk.getSize("events-9")).isZero();
  }

  private TieredDisk openDisk(List<String> keys) {
    local.createEmptyFile("archive-0123456789abcdef");
    local.createEmptyFile("events.archived-below-10");
    return openUnlinkedDisk(keys);
  }

  private TieredDisk openUnlinkedDisk(List<String> keys) {
    S3Client client = new FakeClient(keys);
    S3Prefix objects = new S3Prefix(client, () -> client, "bucket", "");
    return new TieredDisk(local, _ -> new S3Archive(objects, Duration.ofSeconds(1)));
  }
}
