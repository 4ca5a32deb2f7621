package org.zinnia.tierlog.protocol.cluster;

import java.io.IOException;
import java.nio.file.Path;
import org.zinnia.tierlog.protocol.crypto.BlsScheme;

/** The {@link JsonFormat} of a {@link MemberDescriptor}. */
public final class MemberDescriptorFile {
  private static final JsonFormat<MemberDescriptor> FORMAT =
      new JsonFormat<>("descriptor file", MemberDescriptor.class, 1, 64 << 10);

  private MemberDescriptorFile() {}

  /**
   * Reads a descriptor and verifies it.
   *
   * @throws IllegalArgumentException if the content or a signature is invalid
   */
  public static MemberDescriptor read(Path file, BlsScheme bls) throws IOException {
    MemberDescriptor descriptor = FORMAT.read(file);
    try {
      descriptor.verify(bls);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(FORMAT.label() + " " + file + ": " + e.getMessage(), e);
    }
    return descriptor;
  }

  /** Creates the file. It never replaces one. */
  public static void write(Path file, MemberDescriptor descriptor) throws IOException {
    FORMAT.write(file, descriptor);
  }
}
