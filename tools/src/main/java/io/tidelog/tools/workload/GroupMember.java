package io.tidelog.tools.workload;

import io.tidelog.tools.client.ClientLibrary;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Consumes as a member of a group, and commits what it has received a few times per second. */
final class GroupMember implements Actor {
  static final long COMMIT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final WorkloadContext context;
  private final String group;
  private final RecordingConsumer consumer;
  private long nextCommitTimeNs;

  GroupMember(
      WorkloadContext context, ClientLibrary library, String group, Map<String, ?> overrides) {
    this.context = context;
    this.group = group;
    var config = new HashMap<String, Object>(overrides);
    config.put("group.id", group);
    consumer = new RecordingConsumer(context, library, group, true, config);
    context.addSubscription(group, context.getRetainedPartitions());
    context.reportProgress(group + " commits", 0);
    consumer.subscribeToTopics(context.getRetainedPartitions());
  }

  @Override
  public void runStep() {
    consumer.pollRecords();
    if (context.getTimeNs() >= nextCommitTimeNs) {
      long progressId = context.allocateValueId();
      if (consumer.commitPositions()) {
        context.reportProgress(group + " commits", progressId);
      }
      nextCommitTimeNs = context.getTimeNs() + COMMIT_INTERVAL_NS;
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
