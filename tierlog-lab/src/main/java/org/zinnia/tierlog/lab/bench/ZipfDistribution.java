package org.zinnia.tierlog.lab.bench;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.zinnia.tierlog.protocol.Checks;

/** Draws rank {@code r}, from 0, with a probability proportional to {@code (r + 1)^-exponent}. */
public final class ZipfDistribution {
  private final double[] cumulativeWeights;

  public ZipfDistribution(int rankCount, double exponent) {
    Checks.checkArgument(
        exponent >= 0 && Double.isFinite(exponent), "--zipf is %s, expected 0 or more", exponent);
    cumulativeWeights = new double[rankCount];
    double totalWeight = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      // StrictMath gives the same bits on every host, so all shards draw the same rows.
      totalWeight += StrictMath.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = totalWeight;
    }
  }

  public int drawRank(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int position = Arrays.binarySearch(cumulativeWeights, weight);
    return position >= 0 ? position + 1 : -position - 1;
  }
}
