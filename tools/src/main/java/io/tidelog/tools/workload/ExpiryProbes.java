package io.tidelog.tools.workload;

import io.tidelog.tools.workload.AgedWorkload.Limit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Leaves idle offsets and transactional ids behind, and reports when they and producers expire. */
final class ExpiryProbes {
  /**
   * With {@link #LARGE_ID_LENGTH}, exceeds transaction.state.max.bytes of every state partition.
   */
  private static final int LARGE_ID_COUNT = 200;

  private static final int PROBED_PARTITION_COUNT = 4;
  private static final int LARGE_ID_LENGTH = 3000;

  /**
   * Large ids are created during one of {@link #SLOTS_PER_PERIOD} slots. In the others, ids expire.
   */
  private static final Duration SLOT_DURATION = Duration.ofSeconds(40);

  private static final int SLOTS_PER_PERIOD = 5;
  private static final int LARGE_ID_SLOT = 2;

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final List<TopicPartition> partitions;
  private final Queue<String> idleGroups = new ArrayDeque<>();
  private final Map<String, Long> creationTimesNsByTransactionalId = new LinkedHashMap<>();
  private final Map<TopicPartition, Set<Long>> producerIdsByPartition = new HashMap<>();

  ExpiryProbes(
      WorkloadContext context, AdminOperations admin, List<TopicPartition> sparsePartitions) {
    this.context = context;
    this.admin = admin;
    partitions = sparsePartitions.subList(0, PROBED_PARTITION_COUNT);
  }

  void runStep() throws InterruptedException {
    String name = context.qualifyName("idle-" + context.allocateValueId());
    probeProducers();
    probeOffsets(name);
    probeTransactionalIds(name);
  }

  private void probeProducers() throws InterruptedException {
    for (TopicPartition partition : partitions) {
      Set<Long> previousIds = producerIdsByPartition.getOrDefault(partition, Set.of());
      Set<Long> currentIds = admin.listProducerIds(partition).orElse(previousIds);
      if (!currentIds.containsAll(previousIds)) {
        context.reportLimit(Limit.PRODUCER_EXPIRY);
      }
      producerIdsByPartition.put(partition, currentIds);
    }
  }

  private void probeOffsets(String newGroup) throws InterruptedException {
    if (admin.commitOffset(newGroup, partitions, 0)) {
      idleGroups.add(newGroup);
    }
    while (!idleGroups.isEmpty()
        && admin.fetchCommittedOffsets(idleGroups.element(), partitions).stream()
            .anyMatch(fetch -> fetch.offset() < 0)) {
      idleGroups.remove();
      context.reportLimit(Limit.OFFSET_EXPIRY);
    }
  }

  private void probeTransactionalIds(String newId) throws InterruptedException {
    long startNs = context.getTimeNs();
    if (admin.createTransactionalIds(List.of(newId))) {
      creationTimesNsByTransactionalId.put(newId, startNs);
    }
    if (startNs / SLOT_DURATION.toNanos() % SLOTS_PER_PERIOD == LARGE_ID_SLOT) {
      // The coordinators refuse the ids for which they cannot evict enough.
      var _ =
          admin.createTransactionalIds(
              IntStream.range(0, LARGE_ID_COUNT)
                  .mapToObj(index -> newId + "x".repeat(LARGE_ID_LENGTH) + index)
                  .toList());
    }
    for (var entries = creationTimesNsByTransactionalId.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<String, Long> entry = entries.next();
      if (admin.isTransactionalIdAbsent(entry.getKey())) {
        boolean expired =
            context.getTimeNs() - entry.getValue()
                >= AgedWorkload.getTransactionalIdExpiry(context.getClients().maxOutage())
                    .toNanos();
        context.reportLimit(
            expired ? Limit.TRANSACTIONAL_ID_EXPIRY : Limit.TRANSACTIONAL_ID_BUDGET);
        entries.remove();
      }
    }
  }
}
