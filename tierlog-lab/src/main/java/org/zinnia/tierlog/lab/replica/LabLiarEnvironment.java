package org.zinnia.tierlog.lab.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.lab.cluster.FileTrees;
import org.zinnia.tierlog.lab.cluster.LabDirectory;
import org.zinnia.tierlog.lab.cluster.ReplicaDirectory;
import org.zinnia.tierlog.lab.liar.Deviation;
import org.zinnia.tierlog.lab.liar.Liar;
import org.zinnia.tierlog.lab.liar.LiarEnvironment;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.KeyFile;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.runtime.jar.ApplicationDirectory;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import org.zinnia.tierlog.storage.Disk;
import org.zinnia.tierlog.storage.FileDisk;

/** Gives a liar the keys in its lab's directory, and logs the first deviation of each kind. */
final class LabLiarEnvironment implements LiarEnvironment {
  private static final System.Logger LOGGER = System.getLogger(Liar.class.getName());

  private final Path labRoot;
  private final Path twinDirectory;
  private final Set<Deviation> loggedDeviations = ConcurrentHashMap.newKeySet();

  LabLiarEnvironment(Path labRoot, ReplicaDirectory directory) {
    this.labRoot = labRoot;
    this.twinDirectory = directory.getRunDirectory().resolve("twin");
  }

  @Override
  public ReplicaKeys loadKeys(int member, Crypto crypto) {
    return new ReplicaKeys(
        member,
        crypto.bls().createSigner(readSecret(member, KeyFile.Kind.VOTE)),
        crypto.ed25519().createSigner(readSecret(member, KeyFile.Kind.REPLY)));
  }

  @Override
  public Signer loadClientSigner(int member, Crypto crypto) {
    return crypto.ed25519().createSigner(readSecret(member, KeyFile.Kind.CLIENT));
  }

  @Override
  public Disk createTwinDisk() {
    try {
      FileTrees.deleteTree(twinDirectory);
      return new FileDisk(Files.createDirectories(twinDirectory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public ApplicationLoader createApplicationLoader() {
    return ApplicationDirectory.resolveBeside(labRoot.resolve(LabDirectory.GENESIS_FILE));
  }

  @Override
  public void onDeviation(Deviation deviation) {
    if (loggedDeviations.add(deviation)) {
      LOGGER.log(System.Logger.Level.INFO, "lying: first " + deviation);
    }
  }

  private Bytes readSecret(int member, KeyFile.Kind kind) {
    Path keyDirectory = LabDirectory.resolveReplica(labRoot, member).getKeyDirectory();
    try {
      return KeyFile.read(kind.resolveFile(keyDirectory), kind);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
