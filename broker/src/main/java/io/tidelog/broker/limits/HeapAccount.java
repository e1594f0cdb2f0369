package io.tidelog.broker.limits;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The heap of one elastic use in a {@link HeapPlan}. While the plan's pool is full, a tenant grows
 * only within its reserve, and all tenants within one and a half reserves. What a tenant holds
 * beyond its reserve does not count for that, so one tenant cannot block the others. Thread-safe.
 */
public final class HeapAccount {
  private final long tenantReserveBytes;
  private final BooleanSupplier isPoolFull;
  private final AtomicLong usedBytes = new AtomicLong();

  @GuardedBy("this")
  private final Map<Object, Long> usedBytesByTenant = new HashMap<>();

  @GuardedBy("this")
  private long usedReserveBytes;

  HeapAccount(long tenantReserveBytes, BooleanSupplier isPoolFull) {
    this.tenantReserveBytes = tenantReserveBytes;
    this.isPoolFull = isPoolFull;
  }

  /** Returns an account that belongs to no plan, and admits everything. */
  public static HeapAccount createUnlimited() {
    return new HeapAccount(0, () -> false);
  }

  static long getTotalReserveBytes(long tenantReserveBytes) {
    return tenantReserveBytes + tenantReserveBytes / 2;
  }

  /** Returns whether {@code tenant} may make one more allocation, of any size. */
  public synchronized boolean admitsGrowth(Object tenant) {
    return (usedBytesByTenant.getOrDefault(tenant, 0L) < tenantReserveBytes
            && usedReserveBytes < getTotalReserveBytes(tenantReserveBytes))
        || !isPoolFull.getAsBoolean();
  }

  /** Records an allocation, or with a negative {@code deltaBytes} a release. */
  public synchronized void addUsage(Object tenant, long deltaBytes) {
    long tenantBytes = usedBytesByTenant.merge(tenant, deltaBytes, Long::sum);
    usedBytesByTenant.remove(tenant, 0L);
    usedReserveBytes +=
        Math.min(tenantBytes, tenantReserveBytes)
            - Math.min(tenantBytes - deltaBytes, tenantReserveBytes);
    usedBytes.addAndGet(deltaBytes);
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}
