package org.apache.kafka.coordinator.group;

import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.api.streams.assignor.TaskAssignor;
import org.apache.kafka.coordinator.group.api.streams.assignor.TopologyDescriber;

/**
 * Checks each new target assignment against the {@link GroupBudget}. An assignment follows the
 * topics' partition counts, so the size of no request bounds it. Kafka does not tell an assignor
 * its group, so an event binds an instance with {@link #runOperation}.
 */
record AssignmentLimit(GroupBudget budget, GroupSizes sizes, String groupId) {
  private static final ScopedValue<AssignmentLimit> CURRENT = ScopedValue.newInstance();

  <T> T runOperation(Supplier<T> operation) {
    return ScopedValue.where(CURRENT, this).call(operation::get);
  }

  /** Returns the group of the running operation, or an empty string outside of one. */
  static String getCurrentGroupId() {
    return CURRENT.isBound() ? CURRENT.get().groupId : "";
  }

  private void requireCapacity(StateSize assignmentSize) {
    budget.requireCapacity(groupId, assignmentSize.subtractSize(sizes.getAssignmentSize(groupId)));
  }

  /** The cluster's partition count bounds the memory of the computation itself. */
  record LimitedConsumerAssignor(ConsumerGroupPartitionAssignor delegate)
      implements ConsumerGroupPartitionAssignor {
    @Override
    public String name() {
      return delegate.name();
    }

    @Override
    public GroupAssignment assign(GroupSpec group, SubscribedTopicDescriber topics) {
      GroupAssignment assignment = delegate.assign(group, topics);
      CURRENT
          .get()
          .requireCapacity(
              SizeEstimates.estimateAssignments(
                  assignment.members().values().stream()
                      .flatMap(member -> member.partitions().values().stream())));
      return assignment;
    }
  }

  /** Subtopologies may share a topic, so the task count is checked before the computation too. */
  record LimitedTaskAssignor(TaskAssignor delegate) implements TaskAssignor {
    @Override
    public String name() {
      return delegate.name();
    }

    @Override
    public org.apache.kafka.coordinator.group.api.streams.assignor.GroupAssignment assign(
        org.apache.kafka.coordinator.group.api.streams.assignor.GroupSpec group,
        TopologyDescriber topology) {
      AssignmentLimit limit = CURRENT.get();
      long replicaCount =
          Math.min(group.memberIds().size(), 1L + group.configs().numStandbyReplicas());
      StateSize minSize =
          topology.subtopologies().stream()
              .map(
                  id ->
                      SizeEstimates.estimateAssignment(
                          topology.maxNumInputPartitions(id)
                              * (topology.isStateful(id) ? replicaCount : 1)))
              .reduce(StateSize.ZERO, StateSize::addSize);
      if (minSize.heapBytes()
          > limit.budget.getMaxHeapBytes()
              + limit.sizes.getAssignmentSize(limit.groupId).heapBytes()) {
        throw Errors.STREAMS_INVALID_TOPOLOGY.exception(
            "The topology's tasks need heapBytes=%d, above the coordinator's maxHeapBytes=%d"
                .formatted(minSize.heapBytes(), limit.budget.getMaxHeapBytes()));
      }
      limit.requireCapacity(minSize);
      var assignment = delegate.assign(group, topology);
      limit.requireCapacity(
          SizeEstimates.estimateAssignments(
              assignment.members().values().stream()
                  .flatMap(member -> Stream.of(member.activeTasks(), member.standbyTasks()))
                  .flatMap(tasks -> tasks.values().stream())));
      return assignment;
    }
  }
}
