import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Prints one line when a copy gets its first records, and another once it has all of the source's.
 * Arguments: the bootstrap addresses of the source and the copy. See link-backfill.sh.
 */
public final class CopyProgress {
  private static final long POLL_INTERVAL_MS = 100;

  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    try (Admin source = Admin.create(Map.of("bootstrap.servers", arguments[0]));
        Admin copy = Admin.create(Map.of("bootstrap.servers", arguments[1]))) {
      Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
      var names = source.listTopics().names().get();
      names.removeIf(name -> !name.startsWith("backfill"));
      for (var topic : source.describeTopics(names).allTopicNames().get().values()) {
        topic
            .partitions()
            .forEach(
                info ->
                    specs.put(new TopicPartition(topic.name(), info.partition()), OffsetSpec.latest()));
      }
      long recordCount = sumOffsets(source, specs);
      System.out.println("ready");
      for (long minCount : new long[] {1, recordCount}) {
        while (sumOffsets(copy, specs) < minCount) {
          Thread.sleep(POLL_INTERVAL_MS);
        }
        System.out.println(minCount);
      }
    }
  }

  /** Returns 0 while a topic is missing. */
  private static long sumOffsets(Admin admin, Map<TopicPartition, OffsetSpec> specs)
      throws InterruptedException {
    try {
      return admin.listOffsets(specs).all().get().values().stream()
          .mapToLong(result -> result.offset())
          .sum();
    } catch (ExecutionException e) {
      return 0;
    }
  }
}
