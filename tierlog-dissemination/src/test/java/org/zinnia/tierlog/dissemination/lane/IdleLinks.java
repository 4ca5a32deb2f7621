package org.zinnia.tierlog.dissemination.lane;

import org.zinnia.tierlog.dissemination.fetch.CongestionControl;

/** Links without a queue, which afford any repair. */
final class IdleLinks implements CongestionControl {
  @Override
  public void onBatch(int lane, long height, boolean hasBundles, boolean isOwn) {}

  @Override
  public void onDuplicateBatch(long byteCount) {}

  @Override
  public void onUploadQueueDelay(int delayMs) {}

  @Override
  public boolean hasRepairCredit() {
    return true;
  }

  @Override
  public boolean tryChargeRepair(long byteCount) {
    return true;
  }

  @Override
  public boolean hasUploadQueue() {
    return false;
  }

  @Override
  public boolean isOverloaded() {
    return false;
  }

  @Override
  public boolean isLaneOverloaded(int lane) {
    return false;
  }

  @Override
  public boolean isCpuSaturated() {
    return false;
  }

  @Override
  public long getTransferTimeoutExtensionMs() {
    return 0;
  }
}
