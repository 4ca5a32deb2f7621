package org.zinnia.tierlog.client;

/** Lets the tests of other modules order an instruction in the middle of a proof of absence. */
public final class LateInstruction {
  private LateInstruction() {}

  /** Replica 0 then answers with the counters before {@code id}, and the certificate after it. */
  public static void orderDuringLookUp(FakeCluster cluster, String id) {
    cluster.getReplica(0).afterCounters = () -> cluster.commitBundle(id, "late");
  }
}
