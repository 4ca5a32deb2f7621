package org.zinnia.tierlog.protocol.governance;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.cluster.JsonFormat;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Hash;

/**
 * The file in which a {@link RecoveryPlan} goes to the members that sign it.
 *
 * @param lastCommit the order certificate of a block that the plan keeps, or null for the boundary
 *     before its epoch
 * @param boundaries the last ones before its epoch, if only a replica without a vote has them. Not
 *     every member can reach that replica
 * @param baseBlock the block that the plan resumes from, which shows whether the voters change
 * @param discardedBoundaries those that prove the changes which the plan carries or gives up
 */
public record RecoveryPlanFile(
    Hash clusterId,
    Bytes plan,
    @JsonSetter(nulls = Nulls.SET) @Nullable Bytes lastCommit,
    @JsonSetter(nulls = Nulls.SET) @Nullable List<Bytes> boundaries,
    @JsonSetter(nulls = Nulls.SET) @Nullable List<Bytes> discardedBoundaries,
    @JsonSetter(nulls = Nulls.SET) @Nullable Bytes baseBlock) {
  public static final JsonFormat<RecoveryPlanFile> FORMAT =
      new JsonFormat<>("recovery plan file", RecoveryPlanFile.class, 3, 16 << 20);
}
