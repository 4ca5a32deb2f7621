package org.zinnia.tierlog.lab.bench;

import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.zinnia.tierlog.client.attachment.AttachmentCipher;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.protocol.Checks;
import org.zinnia.tierlog.protocol.cluster.Configuration;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.Transfer;

/**
 * Writes a pacs.008 from member 0 to member 1, and prints the size and the CPU time of encrypting
 * and decrypting as many messages. Arguments: {@code LAB_DIRECTORY TRANSACTION_COUNT OUTPUT_FILE}
 */
public final class Pacs008Benchmark {
  private static final int MAX_AMOUNT = 1_000_000;

  private Pacs008Benchmark() {}

  public static void main(String[] arguments) throws IOException {
    Path lab = Path.of(arguments[0]);
    int count = Integer.parseInt(arguments[1]);
    Pacs008Generator generator = new Pacs008Generator(new SplittableRandom());
    try (Writer file = Files.newBufferedWriter(Path.of(arguments[2]))) {
      generator.writeFile(file, count, 0, 1, MAX_AMOUNT);
    }
    measureCipher(lab, generator, count);
  }

  private static void measureCipher(Path lab, Pacs008Generator generator, int count)
      throws IOException {
    Configuration configuration = Configuration.createFirst(LabDirectory.open(lab).getGenesis());
    AttachmentCipher cipher =
        new AttachmentCipher(
            List.of(KeyFile.read(lab.resolve("replicas/1/keys/client.key"), KeyFile.Kind.CLIENT)));
    long messageBytes = 0;
    long encryptedBytes = 0;
    long encryptNs = 0;
    long decryptNs = 0;
    for (int i = 0; i < count; i++) {
      Bytes message = Bytes.encodeUtf8(generator.createMessage(0, 1, MAX_AMOUNT));
      long startNs = readCpuTimeNs();
      Bytes encrypted = cipher.encryptAttachment(createTransfer(message), configuration);
      long middleNs = readCpuTimeNs();
      Bytes decrypted = cipher.decryptAttachment(createTransfer(encrypted)).orElseThrow();
      decryptNs += readCpuTimeNs() - middleNs;
      encryptNs += middleNs - startNs;
      Checks.checkState(decrypted.equals(message), "message %d has changed", i);
      messageBytes += message.getLength();
      encryptedBytes += encrypted.getLength();
    }
    System.out.printf(
        "message %d B, attachment %d B, compression and encryption %d ns, the reverse %d ns%n",
        messageBytes / count, encryptedBytes / count, encryptNs / count, decryptNs / count);
  }

  private static Transfer createTransfer(Bytes attachment) {
    return new Transfer(new AccountId(0, 0), new AccountId(1, 0), MAX_AMOUNT, attachment);
  }

  private static long readCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
