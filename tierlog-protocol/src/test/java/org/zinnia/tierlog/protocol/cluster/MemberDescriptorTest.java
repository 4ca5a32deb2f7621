package org.zinnia.tierlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;

class MemberDescriptorTest {
  private static final BlsScheme BLS = SampleCluster.CRYPTO.bls();
  private static final Member MEMBER = SampleCluster.createMember(0, "east");
  private static final MemberDescriptor DESCRIPTOR =
      MemberDescriptor.sign(MEMBER, SampleCluster.createVoteSigner(0));

  private Path file;

  @BeforeEach
  void writeDescriptor(@TempDir Path directory) throws IOException {
    file = directory.resolve("member.json");
    MemberDescriptorFile.write(file, DESCRIPTOR);
  }

  @Test
  void aReformattedFileHoldsTheSameDescriptor() throws IOException {
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n\r\n"));
    assertThat(MemberDescriptorFile.read(file, BLS)).isEqualTo(DESCRIPTOR);
  }

  @ParameterizedTest
  @CsvSource({
    "bank-0,bank-1",
    "east,west",
    ":1000,:1001",
    ":3000,:3001",
    "'balance\" : 0','balance\" : 9'",
    "'signature\" : \"','signature\" : \"00'"
  })
  void aChangedValueIsRejected(String original, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replace(original, replacement));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MemberDescriptorFile.read(file, BLS))
        .withMessageContainingAll(file.toString(), "changed after signing");
  }

  @Test
  void aProofOfAnotherKeyIsRejected() {
    Member member =
        SampleCluster.createMember(
            0, "east", MEMBER.voteKey(), SampleCluster.createMember(1, "east").possessionProof());
    MemberDescriptor descriptor = MemberDescriptor.sign(member, SampleCluster.createVoteSigner(0));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> descriptor.verify(BLS))
        .withMessageContaining("invalid proof of possession");
  }

  @Test
  void anotherMembersKeyCannotSign() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MemberDescriptor.sign(MEMBER, SampleCluster.createVoteSigner(1)))
        .withMessageContaining("not the vote key");
  }
}
