package org.zinnia.tierlog.lab.simulation.cluster;

/** How a machine's stored state is replaced. */
public enum DiskLoss {
  /** The data directory is empty. */
  EMPTIED,
  /** The data directory is an old copy, which the high-water mark exposes. */
  RESTORED,
  /** The whole machine is as it was earlier, with its mark. It counts among the f faulty ones. */
  ROLLED_BACK
}
