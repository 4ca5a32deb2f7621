package org.zinnia.tierlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmSizingTest {
  private static final String LOWER_THRESHOLDS = "-XX:CompileThresholdScaling=0.1";

  @Test
  void onlyReplicasThatShareCoresLowerTheCompileThresholds() {
    assertThat(new JvmSizing(32, 128L << 30, 100).createOptions()).contains(LOWER_THRESHOLDS);
    assertThat(new JvmSizing(32, 128L << 30, 28).createOptions()).doesNotContain(LOWER_THRESHOLDS);
  }
}
