package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmSizingTest {
  private static final String LOWER_THRESHOLDS = "-XX:CompileThresholdScaling=0.1";

  @Test
  void theLimitOnRowsGrowsWithTheMachine() {
    assertThat(new JvmSizing(4, 16L << 30, 1).createOptions())
        .contains("-Xmx4096m", "-XX:MaxDirectMemorySize=9011m");
    assertThat(new JvmSizing(4, 128L << 30, 1).createOptions())
        .contains("-Xmx4096m", "-XX:MaxDirectMemorySize=100761m");
  }

  @Test
  void onlyReplicasThatShareCoresLowerTheCompileThresholds() {
    assertThat(new JvmSizing(32, 128L << 30, 100).createOptions()).contains(LOWER_THRESHOLDS);
    assertThat(new JvmSizing(32, 128L << 30, 28).createOptions()).doesNotContain(LOWER_THRESHOLDS);
  }
}
