package org.zinnia.tierlog.server;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.zinnia.tierlog.core.port.LogStore;
import org.zinnia.tierlog.execution.BlockRunner;
import org.zinnia.tierlog.protocol.log.OrderCertificate;
import org.zinnia.tierlog.protocol.log.RetroactiveUpgrade;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Defers the blocks of a retroactive upgrade until its record is committed. A replica that catches
 * up learns the boundaries first, and would otherwise run the faulty jar on those blocks.
 */
record DeferringRunner(BlockRunner delegate, EpochChain epochs, LogStore log)
    implements BlockRunner {
  @Override
  public void runBlock(long height, Runnable task, BooleanSupplier isObsolete) {
    delegate.runBlock(height, task, isObsolete);
  }

  @Override
  public boolean isDeferred(long height) {
    long committedHeight = log.getCommittedHeight();
    EpochChain known = epochs.copy();
    List<OrderCertificate> uncommitted =
        known.getBoundaries(known.getLatestEpoch().getNumber()).reversed().stream()
            .takeWhile(boundary -> boundary.checkpoint().height() > committedHeight)
            .toList();
    return RetroactiveUpgrade.findApplication(RetroactiveUpgrade.listUpgrades(uncommitted), height)
        != null;
  }
}
