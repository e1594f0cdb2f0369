package io.tidelog.broker.group;

import io.tidelog.metadata.model.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberAssignment;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;

/**
 * The default assignor of KIP-848 groups. Each member gets as many partitions as from Kafka's
 * uniform assignor, but on few brokers, and in its own zone if it names a rack. Only a rebalance
 * runs it, so a move changes no assignment. See journal/decisions/racks-and-assignment.md.
 * Thread-safe.
 */
final class LocalityAssignor implements ConsumerGroupPartitionAssignor {
  static final String NAME = "locality";

  private final UniformAssignor uniform = new UniformAssignor();
  private final Supplier<ClusterView> viewSupplier;

  LocalityAssignor(Supplier<ClusterView> viewSupplier) {
    this.viewSupplier = viewSupplier;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public GroupAssignment assign(GroupSpec group, SubscribedTopicDescriber topics) {
    ClusterView view = viewSupplier.get();
    Map<String, MemberAssignment> assignments =
        new HashMap<>(uniform.assign(group, topics).members());
    // Members with the same subscription can exchange any partitions.
    for (List<String> memberIds :
        assignments.keySet().stream()
            .sorted()
            .collect(
                Collectors.groupingBy(
                    id -> Set.copyOf(group.memberSubscription(id).subscribedTopicIds())))
            .values()) {
      if (memberIds.size() > 1) {
        // An exchange among the latest joiners alone revokes nothing from the other members.
        List<String> scatteredIds =
            new PartitionExchange(view, group, assignments, memberIds).listScatteredMemberIds();
        for (List<String> ids : List.of(scatteredIds, memberIds)) {
          assignments.putAll(
              new PartitionExchange(view, group, assignments, ids).planAssignments());
        }
      }
    }
    return new GroupAssignment(assignments);
  }
}
