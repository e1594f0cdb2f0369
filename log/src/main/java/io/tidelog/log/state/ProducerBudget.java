package io.tidelog.log.state;

import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Bounds the producer and transaction state of one WAL's partitions in age and in bytes. Near a
 * limit it evicts the producers that have been idle longest, but none within the retry window. They
 * remain {@link EvictedProducers} until they expire. At the limit, {@link
 * PartitionState#checkBatch} refuses new producers and transactions.
 *
 * <p>Sizes are those of {@link PartitionState#getProducerSizeBytes}. Not thread-safe.
 */
public final class ProducerBudget {
  /** The sums over some partitions, of the sizes that the budget limits. */
  public record Usage(long producerBytes, long transactionBytes, long excessHandoffBytes) {
    public static final Usage NONE = new Usage(0, 0, 0);
  }

  /**
   * A partition's limit. {@link BatchDetails} can double it, which a handoff still transfers and
   * stores well within its timeout.
   */
  public static final long MAX_PARTITION_BYTES = 16 << 20;

  /** The memory of producer and transaction state is at most this multiple of its size. */
  public static final int MAX_MEMORY_FACTOR = 2;

  /** Limits the scans of one second to a few milliseconds. The rest waits for the next second. */
  private static final long MAX_SCAN_BYTES = 16 << 20;

  private static final long MAX_HANDOFF_BYTES = 16 << 20;

  /**
   * Transactions are on the heap, and a takeover adds two copies of another WAL's. An aborted one
   * takes about half of its size, so the WALs of several failed brokers fit.
   */
  private static final int TRANSACTION_HEAP_DIVISOR = 16;

  /** Exceeds the aborted transactions that a partition keeps for its hot cache after an upload. */
  private static final long EXEMPT_TRANSACTION_BYTES = 64 * TransactionIndex.TRANSACTION_SIZE_BYTES;

  private static final int MAX_EXPIRY_DELAY_SECONDS = 600;

  private final int expirationSeconds;
  private final int retryWindowSeconds;
  private final long maxLimitBytes;
  private final long maxTransactionBytes;
  private long limitBytes;
  private long usedBytes;

  /** The transactions as of the last second, and those that known producers have begun since. */
  private long transactionBytes;

  private long remainingScanBytes;

  public ProducerBudget(long limitBytes, int expirationMs, int retryWindowMs) {
    this(limitBytes, expirationMs, retryWindowMs, Runtime.getRuntime().maxMemory());
  }

  ProducerBudget(long limitBytes, int expirationMs, int retryWindowMs, long heapBytes) {
    maxTransactionBytes = heapBytes / TRANSACTION_HEAP_DIVISOR;
    maxLimitBytes = limitBytes;
    this.limitBytes = limitBytes;
    // An entry's first second may be almost over when it is written.
    expirationSeconds = Math.ceilDiv(expirationMs, 1000) + 1;
    retryWindowSeconds = Math.ceilDiv(retryWindowMs, 1000) + 1;
  }

  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns whether half of the WAL's limit is used, or of a partition's. */
  public boolean isHalfUsed(long partitionBytes) {
    return usedBytes > limitBytes / 2 || partitionBytes > MAX_PARTITION_BYTES / 2;
  }

  /** Returns whether a limit of the WAL requires {@link #advanceSecond} to get every partition. */
  public boolean needsAllPartitions(Usage total) {
    return isNearLimit(total.producerBytes(), limitBytes)
        || total.excessHandoffBytes() > getMaxHandoffBytes();
  }

  /**
   * Counts one second on {@code states}. Returns whether producers were evicted.
   *
   * @param otherUsage that of the WAL's other partitions
   */
  public boolean advanceSecond(Collection<PartitionState> states, Usage otherUsage) {
    remainingScanBytes = MAX_SCAN_BYTES;
    usedBytes = otherUsage.producerBytes();
    transactionBytes = otherUsage.transactionBytes();
    boolean evicted = false;
    // The delay lets one scan remove many producers.
    int scanSeconds = expirationSeconds + Math.min(MAX_EXPIRY_DELAY_SECONDS, expirationSeconds / 8);
    for (PartitionState state : states) {
      state.advanceTime(1, retryWindowSeconds);
      if (state.hasDeferredBatches() && remainingScanBytes > 0) {
        state.recordDeferredBatches();
        remainingScanBytes -= state.getProducerSizeBytes();
      }
      if (state.getMaxProducerIdleSeconds() >= scanSeconds && remainingScanBytes > 0) {
        remainingScanBytes -= state.getProducerSizeBytes();
        state.expireProducers(expirationSeconds);
      }
      state.expireEvictedProducers(expirationSeconds);
      while (isNearLimit(state.getProducerBytesWithoutDetails(), MAX_PARTITION_BYTES)
          && canEvict(state)) {
        evicted |= evictOldestProducers(state) > 0;
      }
      usedBytes += state.getProducerSizeBytes();
      transactionBytes += state.getTransactionSizeBytes();
    }
    long previousBytes = usedBytes;
    if (isNearLimit(usedBytes, limitBytes)) {
      evictAcrossPartitions(states);
    }
    // These are on the heap, and never displace a producer.
    long handoffBytes = getMaxHandoffBytes() - otherUsage.excessHandoffBytes();
    for (PartitionState state : states) {
      handoffBytes -= state.limitHandoffBatches(handoffBytes);
    }
    return evicted || usedBytes < previousBytes;
  }

  /**
   * Charges {@code addedBytes} to a partition that has {@code partitionBytes}, if they fit. The
   * last 1/32 of each limit is reserved for the transactions of known producers. They keep 1/32 of
   * the initial limit after {@link #setLimitBytes} has lowered it.
   */
  boolean tryReserve(long partitionBytes, int addedBytes, boolean newProducer) {
    int usableCount = newProducer ? 31 : 32;
    boolean fitsReserve = !newProducer && transactionBytes + addedBytes <= maxLimitBytes / 32;
    if (usedBytes + addedBytes > (fitsReserve ? maxLimitBytes : limitBytes) / 32 * usableCount
        || partitionBytes + addedBytes > MAX_PARTITION_BYTES / 32 * usableCount) {
      return false;
    }
    usedBytes += addedBytes;
    transactionBytes += newProducer ? 0 : addedBytes;
    return true;
  }

  /** Returns whether the heap has room for another transaction of a partition. */
  boolean mayBeginTransaction(long partitionTransactionBytes) {
    return transactionBytes < maxTransactionBytes
        || partitionTransactionBytes < EXEMPT_TRANSACTION_BYTES;
  }

  private long getMaxHandoffBytes() {
    return Math.min(MAX_HANDOFF_BYTES, limitBytes / 8);
  }

  private void evictAcrossPartitions(Collection<PartitionState> states) {
    var oldestFirst =
        new PriorityQueue<>(
            Comparator.comparingInt(PartitionState::getMaxProducerIdleSeconds).reversed());
    states.stream().filter(this::canEvict).forEach(oldestFirst::add);
    while (isNearLimit(usedBytes, limitBytes)
        && !oldestFirst.isEmpty()
        && canEvict(oldestFirst.element())) {
      PartitionState state = oldestFirst.remove();
      usedBytes -= evictOldestProducers(state);
      oldestFirst.add(state);
    }
  }

  private boolean canEvict(PartitionState state) {
    return remainingScanBytes > 0 && state.getMaxProducerIdleSeconds() >= retryWindowSeconds;
  }

  /**
   * Evicts the producers whose idle time is within an eighth of the longest. Returns the freed
   * bytes.
   */
  private long evictOldestProducers(PartitionState state) {
    int maxIdleSeconds = state.getMaxProducerIdleSeconds();

    long previousBytes = state.getProducerSizeBytes();
    remainingScanBytes -= previousBytes;
    state.evictProducers(Math.max(retryWindowSeconds, maxIdleSeconds - maxIdleSeconds / 8));
    return previousBytes - state.getProducerSizeBytes();
  }

  /** The last eighth admits the producers that arrive before the next eviction. */
  private static boolean isNearLimit(long sizeBytes, long maxBytes) {
    return sizeBytes > maxBytes - maxBytes / 8;
  }
}
