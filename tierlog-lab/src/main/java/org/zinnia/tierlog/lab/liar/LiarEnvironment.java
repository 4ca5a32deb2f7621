package org.zinnia.tierlog.lab.liar;

import org.zinnia.tierlog.core.port.ReplicaKeys;
import org.zinnia.tierlog.protocol.crypto.Crypto;
import org.zinnia.tierlog.protocol.crypto.Signer;
import org.zinnia.tierlog.runtime.jar.ApplicationLoader;
import org.zinnia.tierlog.storage.Disk;

/** What differs between a liar in a lab process and one in the simulator. */
public interface LiarEnvironment {
  /** Returns the keys of a member of the coalition. */
  ReplicaKeys loadKeys(int member, Crypto crypto);

  /** Returns the first client key of a member of the coalition. */
  Signer loadClientSigner(int member, Crypto crypto);

  /** Returns an empty disk, and discards the one returned before. */
  Disk createTwinDisk();

  default ApplicationLoader createApplicationLoader() {
    return ApplicationLoader.NONE;
  }

  /** Called on any thread. */
  void onDeviation(Deviation deviation);
}
