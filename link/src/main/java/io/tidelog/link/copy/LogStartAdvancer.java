package io.tidelog.link.copy;

import io.tidelog.common.Scheduler;
import io.tidelog.log.api.ReadablePartition;
import io.tidelog.metadata.protocol.ControllerClient;
import io.tidelog.metadata.protocol.TopicCommand;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Moves each log's start past the offsets that the source had deleted before their copy, which
 * reveals the later records. Confined to the log's thread.
 */
final class LogStartAdvancer {
  private final ControllerClient controller;
  private final Scheduler scheduler;
  private final Set<LinkedPartition> waitingPartitions = new LinkedHashSet<>();
  private boolean submitting;

  LogStartAdvancer(ControllerClient controller, Scheduler scheduler) {
    this.controller = controller;
    this.scheduler = scheduler;
  }

  /** The caller repeats this periodically until the log's start has moved. */
  void addPartition(LinkedPartition linked) {
    waitingPartitions.add(linked);
  }

  /** Submits the ranges that are confirmed, because a log must not start beyond its end. */
  void submitStarts() {
    if (submitting || waitingPartitions.isEmpty()) {
      return;
    }
    Map<Long, Long> startsById = new TreeMap<>();
    waitingPartitions.removeIf(
        linked -> {
          if (linked.partition.getStatus() != ReadablePartition.Status.ACTIVE) {
            return true;
          }
          long offset = linked.mirror.getDeletedEndOffset();
          if (offset > linked.partition.getLogStartOffset()) {
            startsById.put(linked.partition.getPartitionId(), offset);
          }
          return offset > 0;
        });
    if (!startsById.isEmpty()) {
      submitting = true;
      scheduler.onCompletion(
          controller.submitCommand(new TopicCommand.AdvanceLogStartOffsets(startsById)),
          _ -> {
            submitting = false;
            submitStarts();
          },
          _ -> submitting = false);
    }
  }
}
