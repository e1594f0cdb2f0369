package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Anomaly;
import io.tidelog.tools.workload.AgedWorkload.Limit;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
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

  /** During a clock fault, the cluster's time may gain a tenth of the expiry on the clients'. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(15);

  private final WorkloadContext context;
  private final AdminOperations admin;
  private final List<TopicPartition> partitions;
  private final Set<String> idsWithFilledPartition = new HashSet<>();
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
      if (admin.isTransactionalIdAbsent(entry.getKey())) {
        Duration age = Duration.ofNanos(context.getTimeNs() - entry.getValue());
        Duration expiry = AgedWorkload.getTransactionalIdExpiry(context.getClients().maxOutage());
        if (age.plus(CLOCK_TOLERANCE).compareTo(expiry) < 0) {
          context
              .getTrace()
              .addFailure(
                  Anomaly.CLIENT_ERROR,
                  "transactionalId=%s is absent at age=%s, before expiry=%s"
                      .formatted(entry.getKey(), age, expiry));
        }
        context.reportLimit(Limit.TRANSACTIONAL_ID_EXPIRY);
        idsWithFilledPartition.remove(entry.getKey());
        entries.remove();
      } else if (entry.getKey().hashCode() % 2 == 0
          && context.getTimeNs() - entry.getValue() > context.getClients().maxOutage().toNanos()
          && idsWithFilledPartition.add(entry.getKey())) {
        fillStatePartition(entry.getKey());
      }
    }
  }

  /** Creates large ids in the partition of __transaction_state that has {@code idleId}. */
  private void fillStatePartition(String idleId) throws InterruptedException {
    String prefix = idleId + "x".repeat(LARGE_ID_LENGTH);
    List<String> largeIds =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> prefix + index)
            .filter(id -> getStatePartition(id) == getStatePartition(idleId))
            .limit(LARGE_ID_COUNT)
            .toList();
    if (admin.createTransactionalIds(largeIds.subList(0, 1))
        && !admin.createTransactionalIds(largeIds)) {
      // The coordinator is available, so it has refused the last id for its size.
      context.reportLimit(Limit.TRANSACTIONAL_ID_BUDGET);
    }
  }

  private static int getStatePartition(String transactionalId) {
    return Utils.abs(transactionalId.hashCode()) % STATE_PARTITION_COUNT;
  }
}
