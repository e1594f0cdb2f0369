import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;

/** Prints from how many brokers the consumers of a cluster fetch. The argument is its address. */
final class ConsumerBrokers {
  private ConsumerBrokers() {}

  public static void main(String[] arguments) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      Map<String, TopicDescription> topics =
          admin.describeTopics(admin.listTopics().names().get()).allTopicNames().get();
      List<String> groupIds =
          admin.listGroups().all().get().stream().map(GroupListing::groupId).toList();
      var brokerCounts =
          admin.describeConsumerGroups(groupIds).all().get().values().stream()
              .flatMap(group -> group.members().stream())
              .mapToLong(member -> countLeaders(member, topics))
              .summaryStatistics();
      System.out.printf(
          "%d consumers, brokers for each: mean %.1f, maximum %d%n",
          brokerCounts.getCount(), brokerCounts.getAverage(), brokerCounts.getMax());
    }
  }

  private static long countLeaders(MemberDescription member, Map<String, TopicDescription> topics) {
    return member.assignment().topicPartitions().stream()
        .map(partition -> topics.get(partition.topic()).partitions().get(partition.partition()).leader())
        .map(Node::id)
        .distinct()
        .count();
  }
}
