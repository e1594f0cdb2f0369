package io.tidelog.tools.workload;

import io.tidelog.tools.workload.AgedWorkload.Limit;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;

/** Leaves idle offsets and transactional ids behind, and reports when they and producers expire. */
final class ExpiryProbes {
  /** With {@link #LARGE_ID_LENGTH}, exceeds transaction.state.max.bytes of one state partition. */
  private static final int LARGE_ID_COUNT = 4;

  private static final int PROBED_PARTITION_COUNT = 4;
  private static final int LARGE_ID_LENGTH = 3000;

  private static final int STATE_PARTITION_COUNT = 50;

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
    for (var entries = creationTimesNsByTransactionalId.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<String, Long> entry = entries.next();
      // Half of the ids are evicted once their retry window has passed. The others expire.
      if (entry.getKey().hashCode() % 2 == 0
          && context.getTimeNs() - entry.getValue() > context.getClients().maxOutage().toNanos()) {
        fillStatePartition(entry.getKey());
      }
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

  /** Creates large ids in the partition of __transaction_state that has {@code idleId}. */
  private void fillStatePartition(String idleId) throws InterruptedException {
    String prefix = idleId + "x".repeat(LARGE_ID_LENGTH);
    // The coordinator refuses the last id, after it has evicted what it can.
    var _ =
        admin.createTransactionalIds(
            IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + index)
                .filter(id -> getStatePartition(id) == getStatePartition(idleId))
                .limit(LARGE_ID_COUNT)
                .toList());
  }

  private static int getStatePartition(String transactionalId) {
    return Utils.abs(transactionalId.hashCode()) % STATE_PARTITION_COUNT;
  }
}
