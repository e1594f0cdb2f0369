package io.tidelog.broker.limits;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Shares threads and memory among tenants. A tenant runs one task at a time, so it cannot occupy
 * all threads, and the tenant that has used the least thread time runs next. A tenant's new work
 * waits while its earlier work holds its share of the memory. Thread-safe.
 */
public final class FairExecutor implements AutoCloseable {
  /** All tenants together may hold this many shares, so that one tenant cannot block the others. */
  private static final double TOTAL_SHARE_COUNT = 1.5;

  private static final long IDLE_THREAD_TIMEOUT_S = 60;

  private static final class Tenant {
    final Object key;
    final LinkedHashMap<Runnable, Long> sizeBytesByNewTask = new LinkedHashMap<>();
    final ArrayDeque<Runnable> continuations = new ArrayDeque<>();
    long queuedBytes;
    long usedBytes;
    long virtualTimeNs;

    /** Whether the tenant is in {@code runnableTenants} or has a running task. */
    boolean scheduled;

    Tenant(Object key) {
      this.key = key;
    }
  }

  private final ThreadPoolExecutor threads;
  private final StallDetector stallDetector = new StallDetector();
  private final Executor monitoredThreads;
  private final long memoryShareBytes;
  private final long queueShareBytes;
  private final HeapAccount account;

  @GuardedBy("this")
  private final Map<Object, Tenant> tenantsByKey = new HashMap<>();

  @GuardedBy("this")
  private final PriorityQueue<Tenant> runnableTenants =
      new PriorityQueue<>(Comparator.comparingLong(tenant -> tenant.virtualTimeNs));

  @GuardedBy("this")
  private final Set<Tenant> blockedTenants = new LinkedHashSet<>();

  @GuardedBy("this")
  private long virtualTimeNs;

  @GuardedBy("this")
  private long totalQueuedBytes;

  /** Counts at most one share for each tenant. */
  @GuardedBy("this")
  private long totalUsedBytes;

  /** Whether the account has blocked a tenant since the last release. */
  @GuardedBy("this")
  private boolean accountRefused;

  /**
   * Creates an executor whose threads start on demand.
   *
   * @param memoryShareBytes the usage at which a tenant's new tasks wait
   * @param queueShareBytes the size of a tenant's waiting tasks at which further ones are refused
   */
  public FairExecutor(String name, int threadCount, long memoryShareBytes, long queueShareBytes) {
    this(name, threadCount, memoryShareBytes, queueShareBytes, HeapAccount.createUnlimited());
  }

  /** New tasks also wait while {@code account} does not admit their tenant. */
  public FairExecutor(
      String name,
      int threadCount,
      long memoryShareBytes,
      long queueShareBytes,
      HeapAccount account) {
    this.account = account;
    this.memoryShareBytes = memoryShareBytes;
    this.queueShareBytes = queueShareBytes;
    // The pool's queue has at most one element for each tenant.
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_S,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    threads.allowCoreThreadTimeOut(true);
    monitoredThreads = stallDetector.monitorExecutor(threads);
  }

  /** Queues new work that retains {@code sizeBytes}, or returns false if the queue is full. */
  public synchronized boolean trySubmitTask(Object tenantKey, long sizeBytes, Runnable task) {
    Tenant tenant = tenantsByKey.computeIfAbsent(tenantKey, Tenant::new);
    boolean accepted =
        tenant.queuedBytes < queueShareBytes
            && totalQueuedBytes < TOTAL_SHARE_COUNT * queueShareBytes;
    if (accepted) {
      tenant.sizeBytesByNewTask.put(task, sizeBytes);
      addQueuedBytes(tenant, sizeBytes);
    }
    scheduleTenant(tenant);
    return accepted;
  }

  /** Removes a task of {@link #trySubmitTask}, and returns whether it had not started. */
  @CanIgnoreReturnValue
  public synchronized boolean cancelTask(Object tenantKey, Runnable task) {
    Tenant tenant = tenantsByKey.get(tenantKey);
    Long sizeBytes = tenant == null ? null : tenant.sizeBytesByNewTask.remove(task);
    if (tenant == null || sizeBytes == null) {
      return false;
    }
    addQueuedBytes(tenant, -sizeBytes);
    scheduleTenant(tenant);
    return true;
  }

  /** Queues a step of work that has started. It precedes new work, and never waits for memory. */
  public synchronized void submitContinuation(Object tenantKey, Runnable task) {
    Tenant tenant = tenantsByKey.computeIfAbsent(tenantKey, Tenant::new);
    tenant.continuations.add(task);
    scheduleTenant(tenant);
  }

  /** Records an allocation, or with a negative {@code deltaBytes} a release. */
  public synchronized void addUsage(Object tenantKey, long deltaBytes) {
    Tenant tenant = tenantsByKey.computeIfAbsent(tenantKey, Tenant::new);
    boolean wasExhausted = isMemoryExhausted();
    totalUsedBytes -= Math.min(tenant.usedBytes, memoryShareBytes);
    tenant.usedBytes += deltaBytes;
    totalUsedBytes += Math.min(tenant.usedBytes, memoryShareBytes);
    account.addUsage(tenantKey, deltaBytes);
    scheduleTenant(tenant);
    if ((wasExhausted || (accountRefused && deltaBytes < 0)) && !isMemoryExhausted()) {
      accountRefused = false;
      for (Tenant blocked : List.copyOf(blockedTenants)) {
        scheduleTenant(blocked);
      }
    }
  }

  /** Returns whether a task waits for memory that the tenant could release. */
  public synchronized boolean isBlockingTasks(Object tenantKey) {
    return blockedTenants.contains(tenantsByKey.get(tenantKey))
        || (isMemoryExhausted() && !blockedTenants.isEmpty());
  }

  /** Returns the memory of all queued and started work. */
  public synchronized long getUsedBytes() {
    return totalQueuedBytes
        + tenantsByKey.values().stream().mapToLong(tenant -> tenant.usedBytes).sum();
  }

  public long getMemoryShareBytes() {
    return memoryShareBytes;
  }

  public boolean isStalled(long nowNs) {
    return stallDetector.isStalled(nowNs);
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  @GuardedBy("this")
  private void scheduleTenant(Tenant tenant) {
    if (tenant.scheduled) {
      return;
    }
    blockedTenants.remove(tenant);
    if (!tenant.continuations.isEmpty() || canStartNewTask(tenant)) {
      tenant.scheduled = true;
      tenant.virtualTimeNs = Math.max(tenant.virtualTimeNs, virtualTimeNs);
      runnableTenants.add(tenant);
      monitoredThreads.execute(this::runNextTask);
    } else if (!tenant.sizeBytesByNewTask.isEmpty()) {
      blockedTenants.add(tenant);
    } else if (tenant.usedBytes == 0) {
      tenantsByKey.remove(tenant.key);
    }
  }

  private void runNextTask() {
    Tenant tenant;
    Runnable task;
    synchronized (this) {
      tenant = runnableTenants.remove();
      virtualTimeNs = tenant.virtualTimeNs;
      task = tenant.continuations.poll();
      if (task == null && canStartNewTask(tenant)) {
        Map.Entry<Runnable, Long> oldest = tenant.sizeBytesByNewTask.pollFirstEntry();
        task = oldest.getKey();
        addQueuedBytes(tenant, -oldest.getValue());
      }
    }
    long startTimeNs = System.nanoTime();
    try {
      if (task != null) {
        task.run();
      }
    } finally {
      synchronized (this) {
        tenant.virtualTimeNs += System.nanoTime() - startTimeNs;
        tenant.scheduled = false;
        scheduleTenant(tenant);
      }
    }
  }

  @GuardedBy("this")
  private boolean canStartNewTask(Tenant tenant) {
    if (tenant.sizeBytesByNewTask.isEmpty()
        || tenant.usedBytes >= memoryShareBytes
        || isMemoryExhausted()) {
      return false;
    }
    // A refusal implies that work of this executor holds memory, whose release repeats the check.
    boolean admitted = account.admitsGrowth(tenant.key);
    accountRefused |= !admitted;
    return admitted;
  }

  @GuardedBy("this")
  private boolean isMemoryExhausted() {
    return totalUsedBytes >= TOTAL_SHARE_COUNT * memoryShareBytes;
  }

  @GuardedBy("this")
  private void addQueuedBytes(Tenant tenant, long deltaBytes) {
    tenant.queuedBytes += deltaBytes;
    totalQueuedBytes += deltaBytes;
  }
}
