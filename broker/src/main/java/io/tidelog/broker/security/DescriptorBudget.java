package io.tidelog.broker.security;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The file descriptors that client connections and tunnels share. Neither kind can take all of
 * them, and new clients are refused first, because admitted ones may need further tunnels.
 */
record DescriptorBudget(int totalCount) {
  /** For the volumes, the object store and the other nodes. */
  private static final int MAX_RESERVED_COUNT = 2000;

  static DescriptorBudget createForProcess() {
    long fileCount =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    return new DescriptorBudget(
        Math.clamp(fileCount - Math.min(fileCount / 2, MAX_RESERVED_COUNT), 0, Integer.MAX_VALUE));
  }

  int getMaxClientCount(int tunnelCount) {
    return Math.max(getMinShareCount(), totalCount - getMinShareCount() - tunnelCount);
  }

  int getMaxTunnelCount(int clientCount) {
    return totalCount - Math.max(getMinShareCount(), clientCount);
  }

  private int getMinShareCount() {
    return totalCount / 8;
  }
}
