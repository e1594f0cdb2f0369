package io.tidelog.broker.fetch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.tidelog.broker.limits.HeapAccount;
import io.tidelog.broker.protocol.MalformedRequestException;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap memory of fetch sessions. A tenant may hold no more than remains free, so it
 * never takes the last of it from the others. Thread-safe.
 */
public final class FetchEntryBudget {
  /** Sessions reserve entries in blocks, of which the first is free. */
  public static final int BLOCK_ENTRY_COUNT = 16;

  private static final int BLOCK_SIZE_BYTES = 256 * BLOCK_ENTRY_COUNT;

  @GuardedBy("this")
  private final Map<Object, Integer> blockCountsByTenant = new HashMap<>();

  @GuardedBy("this")
  private long freeBlockCount;

  private final HeapAccount account;

  FetchEntryBudget(long limitBytes, HeapAccount account) {
    this.account = account;
    freeBlockCount = limitBytes / BLOCK_SIZE_BYTES;
  }

  /** Throws {@link MalformedRequestException} if the tenant has its share. */
  public synchronized void reserveBlock(Object tenant) {
    int blockCount = blockCountsByTenant.getOrDefault(tenant, 0);
    if (blockCount >= freeBlockCount || !account.admitsGrowth(tenant)) {
      throw new MalformedRequestException(
          "The fetch sessions of %s already have partitionCount=%d, which is their share of this broker's memory"
              .formatted(tenant, blockCount * BLOCK_ENTRY_COUNT));
    }
    blockCountsByTenant.put(tenant, blockCount + 1);
    freeBlockCount--;
    account.addUsage(tenant, BLOCK_SIZE_BYTES);
  }

  public synchronized void releaseBlock(Object tenant) {
    blockCountsByTenant.computeIfPresent(tenant, (_, count) -> count == 1 ? null : count - 1);
    freeBlockCount++;
    account.addUsage(tenant, -BLOCK_SIZE_BYTES);
  }

  synchronized long getUsedBytes() {
    return blockCountsByTenant.values().stream().mapToLong(Integer::longValue).sum()
        * BLOCK_SIZE_BYTES;
  }
}
