package io.tidelog.broker.limits;

import static io.tidelog.common.Invariants.checkState;

import io.tidelog.common.settings.ConfigurationException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Limits the total of the uses in {@link HeapShare}. The heap consists of the fixed shares, the key
 * map of one compaction, a reserve for each elastic use, and a pool. State and elastic uses share
 * the pool, and once it is full, the latter grow only within their reserves. Thread-safe.
 */
public final class HeapPlan {
  private static final int RESERVE_DIVISOR = 8;

  /** A smaller heap has no room for the smallest partition capacity and the fixed buffers. */
  private static final long MIN_POOL_BYTES = 32L << 20;

  private final long heapBytes;
  private final long poolBytes;
  private final List<LongSupplier> states = new CopyOnWriteArrayList<>();
  private final List<HeapAccount> accounts = new CopyOnWriteArrayList<>();

  /** Throws ConfigurationException if too little remains for the pool. */
  public HeapPlan(long heapBytes, long keyMapBytes) {
    this.heapBytes = heapBytes;
    poolBytes =
        heapBytes
            - keyMapBytes
            - Arrays.stream(HeapShare.values()).mapToLong(this::getSetAsideBytes).sum();
    if (poolBytes < MIN_POOL_BYTES) {
      throw new ConfigurationException(
          ("A heap of %d bytes leaves %d bytes for partitions, groups and requests, which need %d."
                  + " Raise -Xmx in jvm.options, or remove it.")
              .formatted(heapBytes, poolBytes, MIN_POOL_BYTES));
    }
  }

  /** Returns a plan whose pool is never full, for brokers that share one process. */
  public static HeapPlan createUnlimited() {
    return new HeapPlan(Long.MAX_VALUE, 0);
  }

  /** Counts {@code usedBytes}, which must be quick and take no lock, against the pool. */
  public void addState(LongSupplier usedBytes) {
    states.add(usedBytes);
  }

  /** Call this once for each elastic {@code share}. */
  public HeapAccount openAccount(HeapShare share) {
    checkState(share.kind == HeapShare.Kind.ELASTIC, "share=%s is not elastic", share);
    var account = new HeapAccount(getTenantReserveBytes(share), this::isPoolFull);
    accounts.add(account);
    return account;
  }

  /** Returns whether state may grow. Elastic uses do not count, since they end by themselves. */
  public boolean hasRoomForState() {
    return sumStateBytes() < poolBytes;
  }

  public long getPoolBytes() {
    return poolBytes;
  }

  public long sumUsedBytes() {
    return sumStateBytes() + accounts.stream().mapToLong(HeapAccount::getUsedBytes).sum();
  }

  private boolean isPoolFull() {
    return sumUsedBytes() >= poolBytes;
  }

  private long sumStateBytes() {
    return states.stream().mapToLong(LongSupplier::getAsLong).sum();
  }

  private long getTenantReserveBytes(HeapShare share) {
    return heapBytes / share.divisor / RESERVE_DIVISOR;
  }

  private long getSetAsideBytes(HeapShare share) {
    return switch (share.kind) {
      case ELASTIC -> HeapAccount.getTotalReserveBytes(getTenantReserveBytes(share));
      case FIXED -> heapBytes / share.divisor;
      case STATE, OFF_HEAP -> 0;
    };
  }
}
