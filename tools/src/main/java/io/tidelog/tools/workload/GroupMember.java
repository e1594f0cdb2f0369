package io.tidelog.tools.workload;

import io.tidelog.tools.checker.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Consumes as a member of a group, and commits what it has received a few times per second. */
final class GroupMember implements Actor {
  private static final long COMMIT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final WorkloadContext context;
  private final String group;
  private final ConsumerClient client;
  private final PollRecorder recorder;
  private long nextCommitTimeNs;

  GroupMember(WorkloadContext context, String group, ConsumerClient client) {
    this.context = context;
    this.group = group;
    this.client = client;
    recorder = new PollRecorder(context, group, true, new HashMap<>());
    context.addSubscription(group, context.getRetainedPartitions());
    context.reportProgress(group + " commits", 0);
    client.subscribeToTopics(
        context.getRetainedPartitions().stream()
            .map(TopicPartition::topic)
            .collect(Collectors.toSet()),
        recorder.positions()::clear);
  }

  @Override
  public void runStep() {
    recorder.recordPoll(client);
    long startNs = context.getTimeNs();
    if (startNs >= nextCommitTimeNs && !recorder.positions().isEmpty()) {
      long progressId = context.allocateValueId();
      Map<TopicPartition, Long> offsets = Map.copyOf(recorder.positions());
      // A failure proves nothing, since the client may have retried an attempt that took effect.
      Event.Outcome outcome = Event.Outcome.UNKNOWN;
      try {
        if (client.commitOffsets(offsets)) {
          outcome = Event.Outcome.SUCCEEDED;
          context.reportProgress(group + " commits", progressId);
        }
      } finally {
        context.addOffsetCommit(group, offsets, Event.NO_TRANSACTION, startNs, outcome);
      }
      nextCommitTimeNs = context.getTimeNs() + COMMIT_INTERVAL_NS;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
