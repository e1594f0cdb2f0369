package io.tidelog.broker.reader;

import io.tidelog.common.ClusterClock;

/** A reader stamps and expires nothing, so its clock takes no part in the cluster's time. */
public final class ReaderClock implements ClusterClock {
  @Override
  public long getTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getAgreedTimeMs() {
    return 0;
  }
}
