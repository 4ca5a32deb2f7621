package org.zinnia.tierlog.protocol.governance;

import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/** The file in which a {@link RecoveryPlan} goes to the members that sign it. */
public record RecoveryPlanFile(Hash clusterId, Bytes plan) {
  public static final JsonFormat<RecoveryPlanFile> FORMAT =
      new JsonFormat<>("recovery plan file", RecoveryPlanFile.class, 3, 1 << 20);
}
