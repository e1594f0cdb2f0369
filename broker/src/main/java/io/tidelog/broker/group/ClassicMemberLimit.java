package io.tidelog.broker.group;

import io.tidelog.broker.control.CoordinatorTopic;
import io.tidelog.broker.limits.HeapAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap memory of classic groups' members for each tenant, and for each partition so that
 * its state stays movable. Kafka's coordinator retains a member's metadata before it stores any,
 * and after the member has disconnected, so this class keeps its own table and compares it with the
 * coordinator's. Thread-safe.
 */
final class ClassicMemberLimit {
  private static final int MEMBER_OVERHEAD_BYTES = 1024;
  private static final int ELEMENT_OVERHEAD_BYTES = 128;
  private static final int SMALL_MEMBER_BYTES = 8 << 10;

  /** The coordinator copies identifiers into member ids and timer keys. */
  private static final int IDENTIFIER_COPY_COUNT = 3;

  private static final double TOTAL_SHARE_COUNT = 1.5;
  private static final long MAX_PARTITION_BYTES = 48 << 20;
  private static final Object ASSIGNMENTS_KEY = new Object();

  /** The memory of one member, or of one group's assignments. Compared by identity. */
  static final class Allocation {
    private final Object tenant;
    private final int partitionIndex;
    private final long sizeBytes;
    private boolean inProgress = true;
    private long retentionEndNs;

    private Allocation(Object tenant, int partitionIndex, long sizeBytes) {
      this.partitionIndex = partitionIndex;
      this.tenant = tenant;
      this.sizeBytes = sizeBytes;
    }
  }

  /** Small members have a pool of their own, so that large ones cannot exclude them. */
  private static final class Pool {
    final long shareBytes;
    final long maxPartitionBytes;
    final Map<Object, Long> usedBytesByTenant = new HashMap<>();
    final long[] usedBytesByPartition = new long[CoordinatorTopic.PARTITION_COUNT];
    long totalBytes;

    Pool(long shareBytes, long maxPartitionBytes) {
      this.maxPartitionBytes = maxPartitionBytes;
      this.shareBytes = shareBytes;
    }
  }

  private final Pool smallMembers;
  private final Pool largeMembers;

  /**
   * The inner key is a member id, {@link #ASSIGNMENTS_KEY}, or the allocation of a member without
   * an id.
   */
  private final Map<String, Map<Object, Allocation>> allocationsByGroup = new HashMap<>();

  private final HeapAccount account;

  /** {@code shareBytes} is one tenant's limit for large members. */
  ClassicMemberLimit(long shareBytes, HeapAccount account) {
    this.account = account;
    smallMembers = new Pool(shareBytes / 4, MAX_PARTITION_BYTES / 4);
    largeMembers = new Pool(shareBytes, MAX_PARTITION_BYTES);
  }

  /** Returns null if the tenant's limit is reached. */
  @Nullable Allocation beginJoin(Object tenant, String clientId, JoinGroupRequestData request) {
    long sizeBytes =
        MEMBER_OVERHEAD_BYTES
            + IDENTIFIER_COPY_COUNT
                * Stream.of(
                        clientId,
                        request.groupId(),
                        request.memberId(),
                        request.groupInstanceId(),
                        request.protocolType())
                    .filter(Objects::nonNull)
                    .mapToLong(String::length)
                    .sum()
            + request.protocols().stream()
                .mapToLong(
                    protocol ->
                        (long) ELEMENT_OVERHEAD_BYTES
                            + protocol.name().length()
                            + protocol.metadata().length)
                .sum();
    return allocateMemory(
        tenant,
        request.groupId(),
        request.memberId().isEmpty() ? null : request.memberId(),
        sizeBytes);
  }

  /** {@code memberId} is that of the response, or empty. */
  synchronized void endJoin(
      Allocation allocation,
      JoinGroupRequestData request,
      String memberId,
      Errors error,
      long nowNs) {
    // The coordinator does not list a member that has only been given its id.
    endAllocation(
        allocation,
        nowNs
            + (error == Errors.MEMBER_ID_REQUIRED
                ? TimeUnit.MILLISECONDS.toNanos(request.sessionTimeoutMs())
                : 0));
    Map<Object, Allocation> allocations = allocationsByGroup.get(request.groupId());
    if (allocations != null && !memberId.isEmpty() && allocations.remove(allocation) != null) {
      addUsage(allocations.put(memberId, allocation), -1);
    }
  }

  /** Returns null if the tenant's limit is reached. */
  @Nullable Allocation beginSync(Object tenant, SyncGroupRequestData request) {
    return allocateMemory(
        tenant,
        request.groupId(),
        ASSIGNMENTS_KEY,
        (long) ELEMENT_OVERHEAD_BYTES
            + request.groupId().length()
            + request.assignments().stream().mapToLong(member -> member.assignment().length).sum());
  }

  /** Lets {@link #releaseAbsentMembers} release {@code allocation} after {@code retentionEndNs}. */
  synchronized void endAllocation(Allocation allocation, long retentionEndNs) {
    allocation.inProgress = false;
    allocation.retentionEndNs = retentionEndNs;
  }

  synchronized List<String> listGroupIds() {
    return List.copyOf(allocationsByGroup.keySet());
  }

  /** {@code memberIds} are the members that the group had at some time after {@code readTimeNs}. */
  synchronized void releaseAbsentMembers(String groupId, Set<String> memberIds, long readTimeNs) {
    allocationsByGroup.computeIfPresent(
        groupId,
        (_, allocations) -> {
          allocations
              .entrySet()
              .removeIf(
                  entry -> {
                    Allocation allocation = entry.getValue();
                    boolean present =
                        entry.getKey() instanceof String memberId
                            ? memberIds.contains(memberId)
                            : entry.getKey().equals(ASSIGNMENTS_KEY) && !memberIds.isEmpty();
                    if (present
                        || allocation.inProgress
                        || allocation.retentionEndNs - readTimeNs > 0) {
                      return false;
                    }
                    addUsage(allocation, -1);
                    return true;
                  });
          return allocations.isEmpty() ? null : allocations;
        });
  }

  private synchronized @Nullable Allocation allocateMemory(
      Object tenant, String groupId, @Nullable Object key, long sizeBytes) {
    Map<Object, Allocation> allocations = allocationsByGroup.getOrDefault(groupId, new HashMap<>());
    Allocation previous = allocations.get(key);
    // The coordinator keeps the previous value if it refuses the request.
    var allocation =
        new Allocation(
            tenant,
            CoordinatorTopic.getPartitionIndex(groupId),
            Math.max(sizeBytes, previous == null ? 0 : previous.sizeBytes));
    addUsage(previous, -1);
    Pool pool = getPool(allocation);
    if (pool.usedBytesByTenant.getOrDefault(tenant, 0L) + allocation.sizeBytes > pool.shareBytes
        || pool.usedBytesByPartition[allocation.partitionIndex] + allocation.sizeBytes
            > pool.maxPartitionBytes
        || pool.totalBytes + allocation.sizeBytes > TOTAL_SHARE_COUNT * pool.shareBytes
        || ((previous == null || sizeBytes > previous.sizeBytes)
            && !account.admitsGrowth(tenant))) {
      addUsage(previous, 1);
      return null;
    }
    addUsage(allocation, 1);
    allocations.put(key == null ? allocation : key, allocation);
    allocationsByGroup.put(groupId, allocations);
    return allocation;
  }

  private void addUsage(@Nullable Allocation allocation, int sign) {
    if (allocation != null) {
      Pool pool = getPool(allocation);
      pool.totalBytes += sign * allocation.sizeBytes;
      pool.usedBytesByPartition[allocation.partitionIndex] += sign * allocation.sizeBytes;
      pool.usedBytesByTenant.merge(allocation.tenant, sign * allocation.sizeBytes, Long::sum);
      pool.usedBytesByTenant.remove(allocation.tenant, 0L);
      account.addUsage(allocation.tenant, sign * allocation.sizeBytes);
    }
  }

  private Pool getPool(Allocation allocation) {
    return allocation.sizeBytes <= SMALL_MEMBER_BYTES ? smallMembers : largeMembers;
  }
}
