package io.tidelog.broker.network;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the part of a budget that requests hold while they wait for a quota: half for one tenant,
 * and three quarters for all. The rest remains for clients that are not throttled. Thread-safe.
 */
public final class ThrottledMemoryShares {
  private final long budgetBytes;
  private final Map<Object, Long> bytesByTenant = new HashMap<>();
  private long totalBytes;

  ThrottledMemoryShares(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** The last reservation may exceed a limit, so that its size alone never refuses it. */
  synchronized boolean tryReserveBytes(Object tenant, long sizeBytes) {
    long tenantBytes = bytesByTenant.getOrDefault(tenant, 0L);
    if (tenantBytes >= budgetBytes / 2 || totalBytes >= budgetBytes / 4 * 3) {
      return false;
    }
    bytesByTenant.put(tenant, tenantBytes + sizeBytes);
    totalBytes += sizeBytes;
    return true;
  }

  synchronized void releaseBytes(Object tenant, long sizeBytes) {
    bytesByTenant.merge(tenant, -sizeBytes, Long::sum);
    bytesByTenant.remove(tenant, 0L);
    totalBytes -= sizeBytes;
  }
}
