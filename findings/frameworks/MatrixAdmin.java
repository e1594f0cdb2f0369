import java.io.FileReader;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.TopicPartition;

/** Reassigns a random part of all partitions, coordinators included, every 2 s. Arguments: PROPERTIES_FILE. */
public class MatrixAdmin {
  public static void main(String[] arguments) throws Exception {
    var random = new Random();
    var config = new Properties();
    config.load(new FileReader(arguments[0]));
    config.putAll(Map.of("default.api.timeout.ms", 8000, "request.timeout.ms", 8000));
    for (var admin = Admin.create(config); ; Thread.sleep(2000)) {
      try {
        var nodes = List.copyOf(admin.describeCluster().nodes().get());
        var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
        var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
        admin.describeTopics(names).allTopicNames().get().forEach((name, topic) -> topic.partitions().forEach(partition -> {
          if (random.nextInt(name.equals("__consumer_offsets") ? 8 : 3) == 0)
            moves.put(new TopicPartition(name, partition.partition()),
                Optional.of(new NewPartitionReassignment(List.of(nodes.get(random.nextInt(nodes.size())).id()))));
        }));
        admin.alterPartitionReassignments(moves).all().get();
        System.out.println("Reassigned partition_count=" + moves.size());
      } catch (java.util.concurrent.ExecutionException error) {
        System.out.println(error);
      }
    }
  }
}
