package org.zinnia.tierlog.lab.simulation.invariant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.tierlog.core.port.BlockContents;
import org.zinnia.tierlog.core.port.CommittedBlock;
import org.zinnia.tierlog.core.port.StoredRun;
import org.zinnia.tierlog.lab.simulation.cluster.Machine;
import org.zinnia.tierlog.protocol.agreement.ProposalRef;
import org.zinnia.tierlog.protocol.log.Run;

/** All honest replicas commit the same block, with the same runs, at each height. */
public final class LogsAgree implements Invariant {
  private final Map<Long, Entry> entries = new HashMap<>();

  private record Entry(ProposalRef block, List<Run> runs) {}

  @Override
  public void onCommitted(Machine machine, BlockContents contents) {
    checkBlock(machine, contents.block());
  }

  @Override
  public void checkFinalLog(Machine machine) {
    for (long height = machine.getLog().getHorizonHeight() + 1;
        height <= machine.getLog().getCommittedHeight();
        height++) {
      checkBlock(machine, machine.getLog().readBlock(height));
    }
  }

  private void checkBlock(Machine machine, CommittedBlock block) {
    Entry entry =
        new Entry(block.proposal().getRef(), block.runs().stream().map(StoredRun::run).toList());
    Entry expected = entries.putIfAbsent(block.getHeight(), entry);
    if (expected != null && !expected.equals(entry)) {
      throw createViolation(
          "%s has committed %s, but another replica %s", machine, entry, expected);
    }
  }
}
